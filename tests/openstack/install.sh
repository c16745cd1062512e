#!/usr/bin/env bash
# Installs Debian 12 with the packages $2... in the directory $1, unless it already has them. Needs root.
# shellcheck disable=SC2016 # Other programs expand the single-quoted variables.
set -euo pipefail
readonly ROOT=$1 PACKAGES=("${@:2}")

# Runs the bash script $2 with $ROOT as $0 and the packages as $@, in the additional namespaces $1.
run_in_namespaces() {
  unshare "$1" --mount --pid --fork --kill-child --mount-proc="$ROOT/proc" \
    bash -ec "mount --rbind /dev \"\$0/dev\"; $2" "$ROOT" "${PACKAGES[@]}"
}

install_base_system() {
  local mirrors
  mapfile -t mirrors < <(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Codename: bookworm')
  unshare --mount --pid --fork --kill-child mmdebstrap --quiet --variant=apt \
    --dpkgopt=force-unsafe-io --dpkgopt='path-exclude=/usr/share/'{doc,man,locale}'/*' \
    --aptopt="$(apt-config dump Acquire::http Acquire::https Acquire::Check-Date Acquire::Check-Valid-Until)" \
    --aptopt='Acquire::Retries "5";' bookworm "$ROOT" "deb ${mirrors[0]:?apt has no bookworm mirror} bookworm main"
  install /dev/stdin "$ROOT/usr/sbin/policy-rc.d" <<<$'#!/bin/sh\nexit 101'
  touch "$ROOT/installed-packages.txt"
}

install_packages() {
  export DEBIAN_FRONTEND=noninteractive LC_ALL=C.UTF-8
  cp /etc/hosts /etc/resolv.conf "$ROOT/etc"
  run_in_namespaces --uts 'chroot "$0" apt-get -q update
    chroot "$0" apt-get -qy --no-install-recommends --download-only install "$@"'
  # The packages' scripts get no network, and leave no process behind.
  echo "127.0.0.1 localhost" >"$ROOT/etc/hosts"
  run_in_namespaces -nu 'hostname localhost
    chroot "$0" apt-get -qy --no-install-recommends install "$@"
    chroot "$0" apt-get clean'
  echo "${PACKAGES[*]}" >"$ROOT/installed-packages.txt"
}

if [[ ! -e $ROOT/installed-packages.txt ]]; then
  # mmdebstrap refuses a directory that is not empty, so only the remains of an interrupted run are deleted.
  [[ ! -e $ROOT.incomplete ]] || rm -rf --one-file-system "$ROOT"
  mkdir -p "$ROOT"
  [[ -n $(ls -A "$ROOT") ]] || touch "$ROOT.incomplete"
  install_base_system
  rm -f "$ROOT.incomplete"
fi
[[ $(<"$ROOT/installed-packages.txt") == "${PACKAGES[*]}" ]] || install_packages
