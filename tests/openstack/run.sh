#!/usr/bin/env bash
# Runs pytest with the arguments $@ in tests/openstack, on a disposable copy of a Debian 12 that has OpenStack and
# this build's packages. Its namespaces have only loopback, and end with it. Needs root. See docs/testing.md.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/../.."
readonly ROOT=${SIDEWINDER_OPENSTACK_ROOT:-$PWD/build/openstack-root}
readonly OUTPUT_DIRECTORY=${SIDEWINDER_OPENSTACK_OUTPUT:-$PWD/build/openstack} # /output in the sandbox.

create_packages() {
  rm -rf "$OUTPUT_DIRECTORY"/{packages,logs,*.xml}
  mkdir -p "$OUTPUT_DIRECTORY"/{packages,logs,mount}
  cpack --config build/release/CPackConfig.cmake -B "$OUTPUT_DIRECTORY/packages"
  packaging/openstack/create_package.sh build/release/bin/sidewinder "$OUTPUT_DIRECTORY/packages"
}

list_required_packages() {
  local package
  for package in "$OUTPUT_DIRECTORY"/packages/*.deb; do
    dpkg-deb --field "$package" Depends | tr , '\n' | awk '$1 != "sidewinder" { print $1 }'
  done | sort -u - tests/openstack/packages.txt
}

# Makes the root directory an overlay of $ROOT whose changes stay in memory.
enter_root() {
  local device
  local -r scratch=$OUTPUT_DIRECTORY/mount root=$OUTPUT_DIRECTORY/mount/root
  mount -t tmpfs tmpfs "$scratch"
  mkdir "$scratch"/{upper,work,root}
  mount -t overlay -o "lowerdir=$ROOT,upperdir=$scratch/upper,workdir=$scratch/work" overlay "$root"
  mount -t proc proc "$root/proc"
  mount -t sysfs -o ro sysfs "$root/sys"
  mount -t tmpfs -o mode=755 tmpfs "$root/dev"
  for device in full null random tty urandom zero; do
    touch "$root/dev/$device"
    mount --bind "/dev/$device" "$root/dev/$device"
  done
  mount --mkdir -t devpts -o newinstance,ptmxmode=666 devpts "$root/dev/pts"
  ln -s pts/ptmx /proc/self/fd "$root/dev"
  mount --mkdir -t tmpfs tmpfs "$root/dev/shm"
  mount -t tmpfs tmpfs "$root/var/tmp"
  mount --mkdir --bind -o ro "$PWD" "$root/source"
  mount --mkdir --bind "$OUTPUT_DIRECTORY" "$root/output"
  cd "$root"
  pivot_root . mnt
  umount --lazy /mnt
}

run_in_sandbox() {
  umask 022
  ip link set lo up
  hostname localhost
  enter_root
  : >/etc/resolv.conf
  dpkg --install /output/packages/*.deb >/output/logs/dpkg.log
  cd /source/tests/openstack
  SIDEWINDER_BUILD_DIRECTORY=/usr TMPDIR=/var/tmp python3 -m pytest --junitxml /output/report.xml "$@"
}

if ((BASHPID == 1)) && [[ ${1-} == --in-sandbox ]]; then
  run_in_sandbox "${@:2}"
  exit
fi
create_packages >/dev/null
PYTHONPATH=bench /usr/bin/python3 -B -c 'from harness import guest_image; guest_image.build_guest_image()'
mapfile -t packages < <(list_required_packages)
tests/openstack/install.sh "$ROOT" "${packages[@]}" &>"$OUTPUT_DIRECTORY/logs/install.log" || {
  tail -n 40 "$OUTPUT_DIRECTORY/logs/install.log"
  exit 1
}
exec env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin LC_ALL=C.UTF-8 HOME=/root \
  SIDEWINDER_OPENSTACK_ROOT="$ROOT" SIDEWINDER_OPENSTACK_OUTPUT="$OUTPUT_DIRECTORY" \
  unshare --net --mount --pid --uts --ipc --fork --kill-child tests/openstack/run.sh --in-sandbox "$@"
