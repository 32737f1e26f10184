#!/usr/bin/env bash
# Times systems alternately on rows of rows.txt, each run on a fresh system. It prints medians and
# ranges, and then each build's ratios beside the targets. bench/README.md lists the environment variables.
#
# Usage: compare.sh [qemu] [raw] [[NAME=]BIN_DIRECTORY | NAME=SCRIPT]...
#   The default is qemu, raw, release 0.4.0 as old, and twindisk=bin. The targets are checked for the last system.
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

(($# > 0)) || set -- qemu raw "old=$("$BENCH_DIRECTORY/build-release.sh" e2607a65)" "twindisk=$BIN_DIRECTORY"
systems=("$@")
run_count=${RUNS:-3}
require_value RUNS "$run_count" '[0-9]+'
for tool in qemu-storage-daemon fio jq; do
  command -v "$tool" >/dev/null || exit_with_error "$tool is missing: run 'make test-tools'"
done

# An element of ROWS selects the row with that name, and those that start with it and a hyphen.
read -ra patterns <<<"${ROWS:-T1 T2 T5}"
rows=()
for pattern in "${patterns[@]}"; do
  [[ $pattern != all ]] || pattern='T[0-9]+'
  selection=$(sed 's/ *| */|/g' "${ROWS_FILE:-$BENCH_DIRECTORY/rows.txt}" | grep -E "^$pattern(-[^|]*)?\|") ||
    exit_with_error "ROWS has '$pattern', which selects no row"
  mapfile -t -O "${#rows[@]}" rows <<<"$selection"
done
results_file=${RESULTS_FILE:-$(mktemp --tmpdir twindisk-compare.XXXXXX.jsonl)}
log_file=$results_file.log
touch -- "$results_file"
exit_status=0

get_system_name() { basename -- "${1%%=*}"; }

# measure_row ROW SYSTEM appends one result to results_file. A system's nth run of a row has seed n.
measure_row() {
  local name variables load targets result seed system_name
  system_name=$(get_system_name "$2")
  IFS='|' read -r name variables load targets <<<"$1"
  seed=$(jq --slurp --arg row "$name" --arg system "$system_name" 'map(select(.row == $row and .system == $system)) | length + 1' "$results_file")
  # shellcheck disable=SC2086 # Both columns are lists of words.
  if ! result=$(env SECONDS="$MEASURED_SECONDS" SEED="$seed" $variables "$BENCH_DIRECTORY/measure.sh" "${2#*=}" $load 2>"$log_file"); then
    tail --lines=5 -- "$log_file" >&2
    result='{"has_failed": true}' exit_status=1
  fi
  jq --compact-output --arg row "$name" --arg system "$system_name" --arg targets "$targets" '{$row, $system, $targets} + .' <<<"$result" >>"$results_file"
  [[ -z $result ]] || echo "$name, run $seed: $system_name" >&2
}

for ((run = 0; run < run_count; run++)); do
  for row in "${rows[@]}"; do
    for system in "${systems[@]}"; do
      measure_row "$row" "$system"
    done
  done
done
rm -f -- "$log_file"
echo "Every run's result is in $results_file" >&2
echo "$(sed -n '0,/^model name/s/^model name\s*: //p' /proc/cpuinfo), $(nproc) CPUs"
system_names=$(for system in "${systems[@]}"; do get_system_name "$system"; done)
jq --slurp --raw-output --arg system_names "$system_names" --from-file "$BENCH_DIRECTORY/table.jq" "$results_file" --args "${rows[@]%%|*}"
exit "$exit_status"
