#!/bin/bash
# Installs what the tests and the linters need, and skips what is present.
#
# Usage: install-test-tools.sh [packages] [promtool] [kernel] [linter]     (default: all)
set -euo pipefail
cd "$(dirname "$0")/.."

readonly linter_version=2.15.0

run_as_root() {
	if [[ $EUID -eq 0 ]]; then "$@"; else sudo "$@"; fi
}

install_packages() {
	local package missing=()
	while read -r package _; do
		[[ -z $package || $package == \#* ]] && continue
		[[ $(dpkg-query -W -f '${db:Status-Status}\n' "$package" 2>/dev/null) =~ ^installed ]] || missing+=("$package")
	done < <(sort -u scripts/test-packages.txt)
	((${#missing[@]})) || return 0
	echo "Installing Debian packages: ${missing[*]}" >&2
	run_as_root apt-get update -qq
	run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing[@]}"
}

# Installing Debian's prometheus package would start a server, so extract only promtool.
# From Debian 13 on, it has a package of its own.
install_promtool() {
	[[ -x .cache/bin/promtool ]] || command -v promtool >/dev/null && return 0
	local directory package=promtool
	directory=$(mktemp -d)
	run_as_root apt-get update -qq
	[[ $(apt-cache madison promtool) ]] || package=prometheus
	echo "Extracting promtool from Debian's $package package" >&2
	(cd "$directory" && apt-get download -qq "$package" && dpkg-deb -x ./*.deb .)
	install -D "$directory/usr/bin/promtool" .cache/bin/promtool
	rm -r "$directory"
}

install_linter() {
	[[ -x .cache/bin/golangci-lint && $(.cache/bin/golangci-lint version --short) == "$linter_version" ]] && return 0
	echo "Building golangci-lint $linter_version" >&2
	GOBIN=$PWD/.cache/bin CGO_ENABLED=0 go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$linter_version"
}

(($#)) || set -- packages promtool kernel linter
for tool; do
	case $tool in
	packages) install_packages ;;
	promtool) install_promtool ;;
	kernel) scripts/fetch-test-kernel.sh ;;
	linter) install_linter ;;
	*)
		echo "unknown tool '$tool': expected packages, promtool, kernel or linter" >&2
		exit 2
		;;
	esac
done
