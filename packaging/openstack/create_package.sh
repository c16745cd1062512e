#!/usr/bin/env bash
# Makes sidewinder-openstack_VERSION_all.deb in the directory $2. $1 is the program whose version it gets.
set -euo pipefail
umask 022
source_directory=$(dirname "$(readlink -f "$0")")/../..
version=$("$1" --version)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

modules=$root/usr/lib/python3/dist-packages
install -Dm644 -t "$modules/sidewinder_cinder" "$source_directory"/integrations/openstack/sidewinder_cinder/*.py
protoc -I"$source_directory" --include_imports --descriptor_set_out="$modules/sidewinder_cinder/admin.descriptors" \
  proto/admin.proto proto/snapshot_admin.proto
# Nova loads compute drivers only from below nova.virt.
install -Dm644 -t "$modules/nova/virt/sidewinder" "$source_directory"/integrations/openstack/sidewinder_nova/*.py
install -Dm644 "$source_directory/LICENSE" "$root/usr/share/doc/sidewinder-openstack/copyright"
install -Dm644 /dev/stdin "$root/DEBIAN/control" <<END
Package: sidewinder-openstack
Version: ${version#sidewinder }
Architecture: all
Maintainer: Sidewinder maintainers
Section: admin
Priority: optional
Depends: sidewinder, python3 (>= 3.11), python3-grpcio, python3-protobuf, qemu-utils
Enhances: python3-cinder, python3-nova
Description: Cinder and Nova drivers for Sidewinder volumes
 See /usr/share/doc/sidewinder/openstack.md.
END
install -m755 /dev/stdin "$root/DEBIAN/postinst" <<<$'#!/bin/sh\nexec py3compile --package sidewinder-openstack'
install -m755 /dev/stdin "$root/DEBIAN/prerm" <<<$'#!/bin/sh\nexec py3clean --package sidewinder-openstack'
dpkg-deb --root-owner-group --build "$root" "$2"
