#!/usr/bin/env bash
# Runs one load on a fresh system and prints one line. It suits sweeps and the alternate timing of two versions.
#
# Usage: measure.sh qemu|plaintext|tls nbd|vhost-user tmpfs|disk PROFILE [GUEST_FLAG...]
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

require_value PROTOCOL "${2:-}" 'nbd|vhost-user'
require_profile "${4:-}"
start_named_system "$1" "$3"
run_load "$4" "$2" --json --quiet --read-back=false "${@:5}" | jq --raw-output --arg name "${*:1:4}" '
  def format: [.p50_us, .p99_us, .p999_us | . // 0 | round | tostring] | join("/");
  [ $name + ":", "w", (if .quiet_write.count > 0 then .quiet_write else .write end | format), "f", (.write_flush.p99_us // 0 | round), "r", (.read.p99_us // 0 | round),
    "lag", (.generator_lag.p99_us // 0 | round), "iops", (.writes_per_second | round), "MB/s", (.write_bytes_per_second / 1e6 | round),
    "cores", ([.servers[].cores * 100 | round / 100 | tostring] | join("+")), "errors", .errors + .mismatches
  ] | map(tostring) | join(" ")'
stop_system 2>/dev/null
