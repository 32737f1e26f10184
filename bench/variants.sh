#!/usr/bin/env bash
# Measures what single mechanisms cost, against builds that lack them. Those builds are unsafe, and serve only this purpose.
#
# Usage: variants.sh build
#        variants.sh VARIANT tmpfs|disk PROFILE [GUEST_FLAG...]
#   VARIANT is default, no-checksums, small-cache or no-receipt.
set -euo pipefail
variants_directory=$(dirname -- "$(realpath -- "$0")")/../bin/variants
BIN_DIRECTORY=$variants_directory/${1:-}
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

# build_variant NAME [FILE SED_SCRIPT]... builds with each FILE edited.
build_variant() {
  local output=$variants_directory/$1 overlay='{}'
  mkdir -p -- "$output"
  for ((edit_index = 1; $# > 2; edit_index++)); do
    sed -- "$3" "$2" >"$output/$edit_index.txt"
    ! cmp -s -- "$2" "$output/$edit_index.txt" || exit_with_error "the edit '$3' no longer matches $2"
    overlay=$(jq --arg file "$2" --arg edited "$output/$edit_index.txt" '.Replace[$file] = $edited' <<<"$overlay")
    shift 2
  done
  echo "$overlay" >"$output/overlay.json"
  CGO_ENABLED=0 go build -overlay "$output/overlay.json" -o "$output/" ./cmd/...
}

if [[ ${1:-} == build ]]; then
  cd -- "$BENCH_DIRECTORY/.."
  build_variant default
  build_variant no-checksums internal/replication/apply.go '/v.table.Set(/d' \
    internal/replication/read.go 's/if v.table.Lookup(&op.lookup)/if true/; s/isGood = isGood && /isGood = isGood || /'
  # With the smallest cache, nearly every lookup reads the table and every update soon writes it, as from a cold start.
  build_variant small-cache internal/config/node.go 's/ChecksumCacheSize: 128/ChecksumCacheSize: 1/'
  # A primary that writes without a receipt may hold writes that its peer never heard of, so a rejoin compares its intent regions.
  build_variant no-receipt internal/replication/primary.go 's/ && (op.received || !op.changesData())//' \
    internal/pair/establish.go 's/isSource && p.knowsDifferences/false/'
  exit
fi

require_value VARIANT "${1:-}" 'default|no-checksums|small-cache|no-receipt'
require_profile "${3:-}"
start_named_system tls "$2"
result=$(run_load "$3" vhost-user --json --quiet --read-back=false --touched 1GiB --warmup 1s "${@:4}")
written_bytes=$(sed -n 's/^write_bytes: //p' "/proc/$(<"$run_directory/pair0/a/node.pid")/io")
jq --raw-output --arg name "${*:1:3}" --argjson written "$written_bytes" '
  "\($name): w \(.write.p50_us | round)/\(.write.p99_us | round) r \(.read.p99_us | round) iops \(.writes_per_second | round)"
  + " MiB \(.servers[0].private_rss_bytes / 1048576 | round) disk MB \($written / 1e6 | round)"' <<<"$result"
stop_system 2>/dev/null
