#!/usr/bin/env bash
# Makes sidewinder-kernel-nbd_VERSION_all.deb in the directory $2. $1 is the program whose version it gets.
set -euo pipefail
umask 022
directory=$(dirname "$(readlink -f "$0")")
version=$("$1" --version)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

install -Dm644 "$directory/capabilities.conf" "$root/usr/lib/systemd/system/sidewinder-host.service.d/kernel-nbd.conf"
install -Dm644 "$directory/modules-load.conf" "$root/usr/lib/modules-load.d/sidewinder-kernel-nbd.conf"
install -Dm644 -t "$root/usr/lib/udev/rules.d" "$directory/59-sidewinder.rules"
install -Dm644 "$directory/../../LICENSE" "$root/usr/share/doc/sidewinder-kernel-nbd/copyright"
install -Dm644 /dev/stdin "$root/DEBIAN/control" <<END
Package: sidewinder-kernel-nbd
Version: ${version#sidewinder }
Architecture: all
Maintainer: Sidewinder maintainers
Section: admin
Priority: optional
Depends: sidewinder, kmod
Description: Lets Sidewinder's host daemon map volumes to block devices
 Gives that daemon capabilities that are equivalent to root, from its next start.
 See /usr/share/doc/sidewinder/block-devices.md.
END
install -m755 /dev/stdin "$root/DEBIAN/postinst" <<'END'
#!/bin/sh
set -e
if [ "$1" = configure ] && [ -d "$DPKG_ROOT/run/systemd/system" ]; then
  systemctl daemon-reload
  # modules-load.d takes effect at the next boot. An attach reports a missing module.
  modprobe nbd || true
fi
END
install -m755 /dev/stdin "$root/DEBIAN/postrm" <<'END'
#!/bin/sh
[ ! -d "$DPKG_ROOT/run/systemd/system" ] || systemctl daemon-reload
END
dpkg-deb --root-owner-group --build "$root" "$2"
