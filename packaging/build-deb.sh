#!/bin/bash
# Builds OUTPUT_DIRECTORY/twindisk_VERSION_ARCHITECTURE.deb, and prints its path.
#
# Usage: build-deb.sh VERSION BINARY_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail
umask 022

version=$1
binary_directory=$(realpath "$2")
output_directory=$(realpath -m "$3")
architecture=$(dpkg --print-architecture)
root=$(mktemp -d)
trap 'rm -r "$root"' EXIT
chmod 755 "$root"
cd "$(dirname "$0")"

install -D -t "$root/usr/bin" "$binary_directory"/{twindisk,twindisk-guest}
install -D -t "$root/usr/lib/twindisk/hooks" hooks/{qemu-vms,libvirt-domains}
install -D -m 644 -t "$root/lib/systemd/system" systemd/*.{service,socket,timer}
install -D -m 644 systemd/sysusers.conf "$root/usr/lib/sysusers.d/twindisk.conf"
install -D -m 644 systemd/tmpfiles.conf "$root/usr/lib/tmpfiles.d/twindisk.conf"
install -D -m 644 -t "$root/usr/share/twindisk" monitoring/{alerts.yml,dashboard.json} hooks/example.args
(cd ../docs && find . \( -name '*.md' -o -name '*.yaml' \) -exec install -D -m 644 {} "$root/usr/share/doc/twindisk/{}" \;)
install -m 644 ../README.md "$root/usr/share/doc/twindisk" # It lists the known issues.
install -d "$root/etc/twindisk"
install -D -m 644 -t "$root/etc/apparmor.d/abstractions/libvirt-qemu.d" apparmor/twindisk
for completion in bash:bash-completion/completions/twindisk zsh:zsh/vendor-completions/_twindisk fish:fish/vendor_completions.d/twindisk.fish; do
	"$binary_directory/twindisk" completion "${completion%%:*}" | install -D -m 644 /dev/stdin "$root/usr/share/${completion#*:}"
done

install -D -t "$root/DEBIAN" debian/{preinst,postinst,prerm,postrm}
echo /etc/apparmor.d/abstractions/libvirt-qemu.d/twindisk >"$root/DEBIAN/conffiles"
sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/" debian/control >"$root/DEBIAN/control"
mkdir -p "$output_directory"
package=$output_directory/twindisk_${version}_$architecture.deb
dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$package" >/dev/null
echo "$package"
