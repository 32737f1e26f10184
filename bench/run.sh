#!/usr/bin/env bash
# Benchmarks one profile on a fresh twindisk pair, verifies the copies, and prints the headline
# figure last. `make bench` calls it. bench/README.md lists the environment variables.
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

profile=${PROFILE:-peak} storage=${STORAGE:-tmpfs} protocol=${PROTOCOL:-vhost-user}
require_storage "$storage"
require_value PROTOCOL "$protocol" 'vhost-user|nbd'
require_value PLAINTEXT "${PLAINTEXT:-0}" '0|1'
cluster_flags=()
[[ ${PLAINTEXT:-0} == 0 ]] || cluster_flags+=(--plaintext)

start_system twindisk "$storage" "${cluster_flags[@]}"
if ! report=$(run_load "$profile" "$protocol"); then
  echo "$report"
  exit 1
fi
head --lines=-1 <<<"$report"
verify_copies
stop_system
tail --lines=1 <<<"$report"
