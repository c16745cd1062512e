#!/usr/bin/env bash
# Builds, demonstrates, tests and packages Sidewinder on Debian 12.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")"

readonly PYTHON=/usr/bin/python3 # The interpreter that sees Debian's packages.
readonly TEST_STAGES=(lint unit integration isolated openstack tidy asan tsan fuzz)
readonly RELEASED_COMMITS=(4ed11a3 da9f91e bb4060c b5a58bc9)
readonly REPORT_DIRECTORY=$PWD/build/test-reports
CORE_COUNT=$(nproc)
readonly CORE_COUNT
readonly MIN_CONCURRENT_CORE_COUNT=24

print_usage() {
  cat <<END
Usage: ./sw COMMAND
  build            Install missing Debian packages and build build/release/bin/sidewinder
  demo             Build, then freeze a server of a local cluster under load
  test [STAGE...]  Build, then run the stages (default: ${TEST_STAGES[*]})
  package          Build, then make the .deb files in build/release
  optimize         Make faster .deb files in build/optimized, from a profile of a local cluster under load
END
}

fail_with_usage() {
  echo "error: $1" >&2
  print_usage >&2
  exit 2
}

# Installs the missing packages of packaging/debian/$1-packages.txt. "[ARCHITECTURE]" restricts a line.
install_packages() {
  local missing_packages apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
  mapfile -t missing_packages < <(grep -vxFf \
    <(dpkg-query -Wf '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p') \
    <(sed "s/ \[$(dpkg --print-architecture)\]//; /\[/d" "packaging/debian/$1-packages.txt"))
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing ${missing_packages[*]}"
  ((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
  "${apt_get[@]}" update || echo "warning: apt-get update failed; using the existing package lists" >&2
  "${apt_get[@]}" install -y --no-install-recommends "${missing_packages[@]}"
}

configure_preset() {
  cmake --preset "$@" --log-level=WARNING >/dev/null
}

# Builds the targets $2... of the CMake preset $1.
build_targets() {
  configure_preset "$1"
  cmake --build --preset "$1" --parallel "$(nproc)" --target "${@:2}"
}

build_product() {
  install_packages build
  build_targets release sidewinder sidewinder-demo sidewinder-load
}

build_with_profile() {
  install_packages build
  install_packages test
  configure_preset optimized -DSIDEWINDER_PROFILE=generate
  build_targets optimized sidewinder sidewinder-demo sidewinder-load
  find build/optimized -name '*.gcda' -delete
  SIDEWINDER_BUILD_DIRECTORY=build/optimized bench/cpu_cost.py --cases host-5000 many-8 read-128 write-128 \
    --data-directory /var/tmp --disk-mib 512 --floor-threads 0 --rounds 1 --seconds 1
  configure_preset optimized -DSIDEWINDER_PROFILE=use
  build_targets optimized sidewinder sidewinder-demo sidewinder-load
}

# Makes the .deb files of the CMake preset $1.
create_packages() {
  rm -f "build/$1"/sidewinder{,-kernel-nbd,-openstack}_*.deb
  cpack --config "build/$1/CPackConfig.cmake" -B "build/$1"
  packaging/kernel_nbd/create_package.sh "build/$1/bin/sidewinder" "build/$1"
  packaging/openstack/create_package.sh "build/$1/bin/sidewinder" "build/$1"
}

# Runs CTest with the arguments $2... in the build of the preset $1.
run_ctest() {
  # The sanitizers of Debian 12 crash under the address space randomization of newer kernels.
  setarch --addr-no-randomize ctest --test-dir "build/$1" --parallel "$(nproc)" --output-on-failure \
    --no-tests=error --timeout 1800 --output-junit "$report_file" "${@:2}"
}

# Prints the NUL-terminated paths of the source files that match the `find` expression $@.
list_sources() {
  find . \( -path ./build -o -name '.?*' \) -prune -o -type f \( "$@" \) -print0
}

run_lint_stage() {
  list_sources -name '*.cc' -o -name '*.h' | xargs -0 -n 32 -P "$(nproc)" clang-format --dry-run --Werror
  "$PYTHON" -m flake8
  list_sources -name '*.py' -not -path './tests/*' | xargs -0 "$PYTHON" -m mypy --strict
  shellcheck sw .ci/run packaging/debian/postinst packaging/{kernel_nbd,openstack}/*.sh tests/openstack/*.sh
  promtool check rules packaging/prometheus/alerts.yml
  promtool test rules tests/prometheus/alerts_test.yml
}

run_unit_stage() {
  build_targets release all
  run_ctest release
}

# Builds the program of the commit $1 below build/releases, for the tests of upgrades.
build_released_program() {
  local -r directory=build/releases/$1
  [[ ! -x $directory/build/release/bin/sidewinder ]] || return 0
  if ! git cat-file -e "$1^{commit}"; then
    echo "warning: the git history lacks commit $1, so the tests of upgrades from it are skipped" >&2
    return 0
  fi
  mkdir -p "$directory"
  git archive "$1" | tar -x -C "$directory"
  (cd "$directory" && build_targets release sidewinder >/dev/null)
}

# Runs the integration tests that match the marker expression $1 on $2 workers.
run_pytest() {
  local commit process_id process_ids=()
  local -r worker_count=$2
  build_targets release all
  for commit in "${RELEASED_COMMITS[@]}"; do
    build_released_program "$commit" &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do
    wait "$process_id"
  done
  # A busy disk can stall for 500 ms, which correctly ejects a replica that a test expects to stay.
  if (($(df --block-size=1G --output=avail /dev/shm | tail -n 1) > 2 * worker_count)); then
    export TMPDIR=${TMPDIR:-/dev/shm}
  fi
  "$PYTHON" -m pytest tests/integration -m "$1" --numprocesses "$worker_count" --durations 10 -ra \
    --junitxml "$report_file"
}

run_integration_stage() {
  run_pytest "not isolated" $((CORE_COUNT / 3 + 2)) # Each worker runs a whole cluster, and mostly waits.
}

run_isolated_stage() {
  run_pytest isolated $(((CORE_COUNT + 4) / 5))
}

run_openstack_stage() {
  local command=(tests/openstack/run.sh) status=0
  ((EUID == 0)) || command=(sudo "${command[@]}")
  "${command[@]}" || status=$?
  cp build/openstack/report.xml "$report_file"
  cp build/openstack/tempest.xml "$REPORT_DIRECTORY"
  return "$status"
}

# Runs clang-tidy with the options $@ on the NUL-terminated paths of its standard input.
run_clang_tidy() {
  xargs -0 -n 1 -P "$(nproc)" clang-tidy --quiet "$@" \
    --extra-arg={-fno-caret-diagnostics,-I"$PWD",-I"$PWD/src",-isystem"$PWD/build/release"}
}

run_tidy_stage() {
  configure_preset fuzz # Only this preset defines every target. The release build has the generated headers.
  # One translation unit per target, largest first, and then the files that belong to no target.
  {
    jq -r '.[].file | select(test("/build/fuzz/(proto|src/version)/") | not)' build/fuzz/compile_commands.json |
      xargs -d '\n' ls --zero -S
    # The two replaced designs compile only at the commit that their README names.
    list_sources -name '*.cc' -path './experiments/*' -not -path '*/device_window/*' -not -path '*/load_evidence/*'
  } | run_clang_tidy -p build/fuzz
  # This check ignores included files, and a unity translation unit includes every source file.
  configure_preset fuzz -B build/per-file -DCMAKE_UNITY_BUILD=OFF
  list_sources -name '*.cc' | xargs -0 grep -lZE '^ *using [[:alnum:]_:]+;' |
    run_clang_tidy -p build/per-file --checks='-*,misc-unused-using-decls'
}

run_asan_stage() {
  build_targets asan unit_tests
  run_ctest asan --label-regex unit
}

run_tsan_stage() {
  # The other components are single-threaded.
  local -r tests=({dashboard,disk,host,load,runtime,server,service,vhost_user}_test)
  build_targets tsan "${tests[@]}"
  # TSan cannot see the synchronization inside Debian's gRPC library, which these suites call.
  GTEST_FILTER='-RpcTest.*:StalledCallTest.*:HostServiceTest.*' run_ctest tsan \
    --tests-regex "^($(IFS='|' && echo "${tests[*]}"))\$"
}

run_fuzz_stage() {
  build_targets fuzz fuzzers
  run_ctest fuzz --label-regex fuzz
}

# Runs the stages $@ in turn, and creates STAGE.passed in $REPORT_DIRECTORY for each that succeeds.
run_stages() {
  local stage
  for stage; do
    echo "== Stage $stage"
    TIMEFORMAT="== Stage $stage took %0R s (CPU time: %0U s user, %0S s system)"
    time (
      set -e
      report_file=$REPORT_DIRECTORY/$stage.xml
      "run_${stage}_stage"
    )
    ((PIPESTATUS[0] != 0)) || touch "$REPORT_DIRECTORY/$stage.passed"
  done
}

# Runs the stages $2... on the cores that the Python slice $1 selects from the available ones.
run_stages_on_cores() (
  "$PYTHON" -c "import os; os.sched_setaffinity(os.getppid(), sorted(os.sched_getaffinity(0))[$1])"
  run_stages "${@:2}"
)

# The integration tests mostly wait, so the CPU-bound stages run beside them, on cores of their own.
run_all_stages_concurrently() {
  run_stages_on_cores "$((CORE_COUNT / 2)):" tidy asan tsan fuzz &>"$REPORT_DIRECTORY/analysis.log" &
  run_stages_on_cores "$((CORE_COUNT / 2)):" openstack &>"$REPORT_DIRECTORY/openstack.log" &
  run_stages_on_cores ":$((CORE_COUNT / 2))" lint unit integration
  wait
  cat "$REPORT_DIRECTORY"/{analysis,openstack}.log
  run_stages isolated
}

run_tests() {
  (($# > 0)) || set -- "${TEST_STAGES[@]}"
  local stage failed_stages=()
  for stage; do
    declare -F "run_${stage}_stage" >/dev/null || fail_with_usage "unknown test stage \"$stage\""
  done
  build_product
  install_packages test
  rm -rf "$REPORT_DIRECTORY"
  mkdir -p "$REPORT_DIRECTORY"
  set +e # A failed stage does not stop the others. `||` would also disable -e inside the stage.
  if [[ $* == "${TEST_STAGES[*]}" ]] && ((CORE_COUNT >= MIN_CONCURRENT_CORE_COUNT)); then
    run_all_stages_concurrently
  else
    run_stages "$@"
  fi
  for stage; do
    [[ -e $REPORT_DIRECTORY/$stage.passed ]] || failed_stages+=("$stage")
  done
  "$PYTHON" tests/summarize_reports.py "$REPORT_DIRECTORY" "${failed_stages[@]}"
}

case "$*" in
  build) build_product ;;
  demo)
    build_product
    exec build/release/bin/sidewinder demo
    ;;
  test | test\ *) run_tests "${@:2}" ;;
  package)
    build_product
    create_packages release
    ;;
  optimize)
    build_with_profile
    create_packages optimized
    ;;
  help | -h | --help) print_usage ;;
  *) fail_with_usage "unknown command \"$*\"" ;;
esac
