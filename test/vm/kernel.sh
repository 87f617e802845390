#!/usr/bin/env bash
# Usage: kernel.sh DIR
# Puts Debian's kernel in DIR, with the modules that the virtual machine needs. It installs nothing.
set -euo pipefail
out=$(realpath -m "$1")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

apt-get update -qq
package=$(apt-cache depends linux-image-amd64 | awk '/Depends: linux-image-/ {print $2}')
apt-get -qq -o APT::Sandbox::User=root download "$package"
dpkg-deb -x ./*.deb tree
[ -e tree/lib ] || ln -s usr/lib tree/lib
version=$(ls tree/lib/modules)
depmod -b tree "$version"

rm -rf "$out" && mkdir -p "$out/modules"
# Numbered, so that they load in order.
modprobe -d tree -S "$version" --show-depends -a virtio_pci virtio_blk 9pnet_virtio 9p crc32c_generic ext4 loop fuse veth bridge |
	awk '$1 == "insmod" && !seen[$2]++ {printf "%02d %s\n", ++n, $2}' |
	while read -r n module; do cp "$module" "$out/modules/$n-$(basename "$module")"; done
cp "tree/boot/vmlinuz-$version" "$out/vmlinuz"
