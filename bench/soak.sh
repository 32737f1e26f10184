#!/usr/bin/env bash
# Saturates a fresh pair on tmpfs while busy loops compete for the same CPUs, and samples both nodes.
# Fails if the term changes, the nodes reconnect or leave in-sync, or memory, goroutines or file
# descriptors grow. Run it under taskset to choose the CPUs. See test/README.md.
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

minutes=${MINUTES:-30} busy_loop_count=${BUSY_LOOPS:-$(nproc)}
require_value MINUTES "$minutes" '[2-9]|[1-9][0-9]+'
require_value BUSY_LOOPS "$busy_loop_count" '[0-9]+'
samples_file=${SAMPLES_FILE:-$(mktemp --tmpdir twindisk-soak.XXXXXX.tsv)}
MEASURED_SECONDS=$((minutes * 60))
VERIFY_RATE=0 # the default: one cycle per day
declare -A metrics_addresses
busy_loop_pids=()

stop_soak() {
  jobs -pr | xargs --no-run-if-empty kill
  stop_system
}
trap stop_soak EXIT

# enable_metrics restarts the pair with a metrics endpoint on the cluster's own loopback address.
enable_metrics() {
  local node config host port=9420
  "$BIN_DIRECTORY/twindisk" cluster down --dir "$run_directory" >&2
  for node in a b; do
    config=$run_directory/pair0/$node/node.toml
    host=$(grep --only-matching --max-count=1 '127\.[0-9]*\.[0-9]*\.[0-9]*' -- "$config" | sed -n 1p)
    metrics_addresses[$node]=$host:$((port++))
    sed -i "1i metrics_address = \"${metrics_addresses[$node]}\"" -- "$config"
  done
  "$BIN_DIRECTORY/twindisk" cluster up --dir "$run_directory" >&2
}

# print_sample NODE ELAPSED_SECONDS prints one row. The RSS is anonymous memory only, because the
# node also maps its guests' memory.
print_sample() {
  local rss_kib
  rss_kib=$(awk '$1 == "RssAnon:" { print $2 }' "/proc/$(<"$run_directory/pair0/$1/node.pid")/status")
  curl --silent --show-error --fail --noproxy '*' --max-time 20 "http://${metrics_addresses[$1]}/metrics" |
    awk -v OFS='\t' -v node="$1" -v elapsed="$2" -v rss_kib="$rss_kib" '
      { name = $1; sub(/\{.*/, "", name); value[name] = $NF }
      /^twindisk_state\{.*state="in-sync"/ { is_in_sync = $NF }
      END {
        print elapsed, node, value["twindisk_term"], value["twindisk_reconnects_total"], is_in_sync,
          rss_kib, value["go_goroutines"], value["process_open_fds"]
      }'
}

# judge_samples compares the maximum of each resource in the last third of the load with that in the
# middle third, which allows 10% more; the first third is warm-up.
judge_samples() {
  awk -F '\t' -v duration="$MEASURED_SECONDS" '
    function report_failure(text) { print "FAILED: " text; has_failed = 1 }
    NR == 1 { split($0, names); next }
    !($2 in terms) { terms[$2] = $3; reconnects[$2] = $4 }
    $3 != terms[$2] || $4 != reconnects[$2] || $5 != 1 { report_failure("node " $2 " changed state: " $0) }
    {
      third = $1 < duration / 3 ? 1 : $1 < duration * 2 / 3 ? 2 : 3
      for (column = 6; column <= 8; column++)
        if ($column > peak[$2, column, third]) peak[$2, column, third] = $column
    }
    END {
      for (node in terms) for (column = 6; column <= 8; column++) {
        middle = peak[node, column, 2]; last = peak[node, column, 3]
        print "node " node ", maximum " names[column] " in each third:", peak[node, column, 1], middle, last
        if (!last || last > middle * 1.1) report_failure("node " node ": " names[column] " is missing or grew")
      }
      exit has_failed
    }' "$samples_file"
}

start_system twindisk tmpfs
enable_metrics
target_flags=(--node-dir "$run_directory/pair0/a")
echo "samples: $samples_file" >&2
printf 'seconds\tnode\tterm\treconnects\tin_sync\trss_kib\tgoroutines\tfile_descriptors\n' >"$samples_file"
print_sample a 0 >>"$samples_file"
print_sample b 0 >>"$samples_file"

for ((index = 0; index < busy_loop_count; index++)); do
  while :; do :; done &
  busy_loop_pids+=($!)
done
"$BIN_DIRECTORY/twindisk-guest" "${target_flags[@]}" --volumes "$VOLUMES" --profile saturate --touched 2GiB \
  --duration "${MEASURED_SECONDS}s" "${EXTRA_GUEST_FLAGS[@]}" &
guest_pid=$! start_time=$EPOCHSECONDS
while kill -0 "$guest_pid" 2>/dev/null; do
  sleep 1
  elapsed=$((EPOCHSECONDS - start_time))
  if ((elapsed >= ${next_sample:=30})); then
    next_sample=$((next_sample + 30))
    for node in a b; do print_sample "$node" "$elapsed" >>"$samples_file"; done
  fi
done

exit_status=0
wait "$guest_pid" || exit_status=1
((busy_loop_count == 0)) || kill "${busy_loop_pids[@]}"
for node in a b; do print_sample "$node" "$elapsed" >>"$samples_file"; done
judge_samples || exit_status=1
verify_copies || exit_status=1
if ((exit_status != 0)); then
  tail --lines=30 -- "$run_directory"/pair0/[ab]/node.log
  exit 1
fi
