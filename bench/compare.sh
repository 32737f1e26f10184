#!/usr/bin/env bash
# Times twindisk and QEMU quorum alternately, each on a fresh system for every run, and prints
# a table of medians, ranges and ratios. docs/guest.md lists the environment variables.
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

read -ra profiles <<<"${PROFILES:-peak peak-4k commit}"
read -ra storages <<<"${STORAGE:-tmpfs}"
read -ra systems <<<"${SYSTEMS:-qemu twindisk}"
run_count=${RUNS:-3}
require_value RUNS "$run_count" '[3-9]|[1-9][0-9]+'
for profile in "${profiles[@]}"; do require_profile "$profile"; done
for storage in "${storages[@]}"; do require_storage "$storage"; done
for system in "${systems[@]}"; do require_value SYSTEMS "$system" 'qemu|twindisk|twindisk-default'; done
for tool in qemu-storage-daemon jq; do
  command -v "$tool" >/dev/null || exit_with_error "$tool is missing: run 'make test-tools'"
done
results_file=${RESULTS_FILE:-$(mktemp --tmpdir twindisk-compare.XXXXXX.jsonl)}
: >"$results_file"

# measure_system SYSTEM STORAGE PROFILE SEED appends one result to results_file.
measure_system() {
  local protocol=nbd result
  case $1 in
    qemu) start_system qemu "$2" ;;
    twindisk) start_system twindisk "$2" --plaintext ;;
    twindisk-default)
      protocol=vhost-user
      start_system twindisk "$2"
      ;;
  esac
  if ! result=$(run_load "$3" "$protocol" --seed "$4" --json --quiet); then
    jq .problems <<<"$result" >&2
    exit 1
  fi
  jq --compact-output --arg system "$1" --arg storage "$2" '{$system, $storage} + del(.guests)' <<<"$result" >>"$results_file"
  [[ $1 == qemu ]] || verify_copies >&2
  stop_system
}

for storage in "${storages[@]}"; do
  for profile in "${profiles[@]}"; do
    for ((run = 1; run <= run_count; run++)); do
      for system in "${systems[@]}"; do
        echo "$profile on $storage, run $run of $run_count: $system" >&2
        measure_system "$system" "$storage" "$profile" "$run"
      done
    done
  done
done
echo "Every run's result is in $results_file" >&2
jq --slurp --raw-output --from-file "$BENCH_DIRECTORY/table.jq" "$results_file" --args "${systems[@]}"
