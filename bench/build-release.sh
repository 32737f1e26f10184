#!/usr/bin/env bash
# Builds the daemon of an earlier commit once, and prints the directory that holds it.
#
# Usage: build-release.sh COMMIT
set -euo pipefail
cd "$(dirname -- "$0")/.."
commit=$(git rev-parse --verify --end-of-options "${1:?usage: $0 COMMIT}^{commit}")
output_directory=$PWD/.cache/bench-releases/$commit
if [[ ! -x $output_directory/twindisk ]]; then
  source_directory=$(mktemp --directory)
  trap 'rm -rf -- "$source_directory"' EXIT
  git archive "$commit" | tar -x -C "$source_directory"
  CGO_ENABLED=0 go -C "$source_directory" build -trimpath -buildvcs=false -o "$output_directory/" ./cmd/twindisk
fi
echo "$output_directory"
