#!/bin/bash
# Extracts Debian's current amd64 kernel and the modules that test/qemuvm needs
# into .cache/test-kernel, unless they are already there. Nothing is installed.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly target=$PWD/.cache/test-kernel
# In load order. A module that this kernel has built in is left out.
readonly modules=(virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk
	crc16 mbcache jbd2 crc32c_generic ext4)

mkdir -p .cache
exec 9>.cache/test-kernel.lock
flock 9
[[ -f $target/vmlinux ]] && exit 0

work_directory=$(mktemp -d "$PWD/.cache/test-kernel.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

package=$(apt-cache depends linux-image-amd64 | awk '$1 == "Depends:" && $2 ~ /^linux-image-/ { print $2 }')
if [[ -z $package ]]; then
	echo "apt does not know the package linux-image-amd64: run 'apt-get update'" >&2
	exit 1
fi
echo "Extracting the guest kernel from $package" >&2
apt-get download -qq -o APT::Sandbox::User="$(id -un)" "$package"
dpkg-deb -x ./*.deb root

mkdir -p output/modules
for index in "${!modules[@]}"; do
	file=$(find root -name "${modules[index]}.ko*" -print -quit)
	[[ -z $file ]] || xz -dcf "$file" >"output/modules/$(printf %02d "$index")-${modules[index]}.ko"
done

# Emulation boots the uncompressed kernel twice as fast. The boot header gives the
# number of setup sectors, and the offset and length of the compressed payload.
image=$(echo root/boot/vmlinuz-*)
read_header_field() { od -An -t "u$2" -j "$1" -N "$2" "$image"; }
payload_offset=$((($(read_header_field 497 1) + 1) * 512 + $(read_header_field 584 4)))
payload_length=$(($(read_header_field 588 4) - 4)) # The last four bytes hold the uncompressed length.
dd if="$image" of=payload iflag=skip_bytes,count_bytes skip="$payload_offset" count="$payload_length" status=none
if xz -tq payload 2>/dev/null; then xz -dc payload; else zstd -dcq payload; fi >output/vmlinux

rm -rf "$target"
mv output "$target"
