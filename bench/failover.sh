#!/usr/bin/env bash
# Kills and pauses the nodes of a fresh pair under load, and prints the guests' stalls and
# latency, and the time and size of each resync. It takes about a minute, and 4 GB of storage.
# docs/guest.md lists the environment variables.
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

storage=${STORAGE:-tmpfs}
require_storage "$storage"

count_resyncs() { grep --count 'resync finished' "$pair/$primary/node.log" || true; }
has_more_resyncs() { (($(count_resyncs) > $1)); }

# start_load PROFILE DURATION [GUEST_FLAG...] loads $primary in the background.
start_load() {
  : >"$progress_file"
  "$GUEST_PROGRAM" --node-dir "$pair/$primary" --volumes "$VOLUMES" --profile "$1" --duration "$2" \
    --touched 1GiB --warmup 800ms --read-back=false --json "${@:3}" "${EXTRA_GUEST_FLAGS[@]}" >"$result_file" 2>"$progress_file" &
  guest_pid=$!
}

finish_load() {
  wait "$guest_pid" || exit_with_error "the guests failed: $(jq --compact-output '.problems[:2]' "$result_file") $(tail --lines=1 "$progress_file")"
  guest_pid=
}

run_load() { start_load "$@" && finish_load; }
stop_load() { kill -USR1 "$guest_pid" && finish_load; }

print_latency() {
  jq --raw-output --arg name "$1" \
    '"\($name): write p99 \(.write.p99_us | round) us, worst stall \([.longest_stall_ms, .write.max_us / 1000] | max | round) ms, \(.writes_per_second | round) writes/s"' "$result_file"
}

# rejoin_node NODE restarts NODE, and sets rejoin_ms to the time until $primary could fail over to it.
rejoin_node() {
  local start_ms resync_count
  resync_count=$(count_resyncs)
  start_ms=$(get_time_ms)
  start_node "$1"
  # Polling `status` throughout would take a core from the nodes.
  wait_until has_more_resyncs "$resync_count"
  wait_until get_status "$primary" .can_fail_over
  rejoin_ms=$(($(get_time_ms) - start_ms))
}

get_resync_size() { get_status "$primary" '.resync | "\(.total_bytes / 1e6 | round) MB dirty, \(.copied_bytes / 1e6 | round) MB copied"'; }

# get_log_time_ms MESSAGE prints the time of the last such line in the log of $primary.
get_log_time_ms() {
  date +%s%3N --date "$(jq --raw-input --raw-output --null-input --arg message "$1" \
    'last(inputs | select(contains($message)) | capture("^time=(?<time>[^ ]+)").time)' "$pair/$primary/node.log")"
}

# kill_primary sets takeover_ms to the time until the other node serves, and makes that one $primary.
kill_primary() {
  local start_ms
  start_ms=$(get_time_ms)
  signal_node KILL "$primary"
  primary=$1
  wait_until get_status "$primary" .serving
  takeover_ms=$(($(get_time_ms) - start_ms))
}

guest_pid=
trap '[[ -z $guest_pid ]] || kill -KILL "$guest_pid" 2>/dev/null; stop_system 2>/dev/null' EXIT
start_system twindisk "$storage" 2>/dev/null
pair=$run_directory/pair0 result_file=$run_directory/result.json progress_file=$run_directory/progress.log primary=a
echo "$VOLUMES volumes of $((VOLUME_BYTES / 1000000000)) GB on $storage, peak unless stated"

run_load peak 4s --prefill
print_latency "in sync"
run_load saturate 2s --block-size 128KiB --depth 320
mirror_rate=$(jq '.write_bytes_per_second / 1e6 | round' "$result_file")

start_load peak 3s
wait_until is_measuring "$progress_file"
signal_node KILL b
finish_load
print_latency "secondary crashes (target 50 ms)"
run_load peak 3s
print_latency degraded

start_load peak 1m
wait_until is_measuring "$progress_file"
rejoin_node b
stop_load
print_latency "resync under load (target 1.5x p99)"
echo "  in sync after $rejoin_ms ms; $(get_resync_size)"

start_load peak 3s
wait_until is_measuring "$progress_file"
signal_node STOP b
finish_load
print_latency "secondary is silent (target 500 ms)"

signal_node KILL b
run_load peak 100ms --prefill
sleep 0.3 # Scans yield for up to 200 ms after the last guest request.
rejoin_node b
resync_ms=$(($(get_log_time_ms "resync finished") - $(get_log_time_ms "resync started")))
echo "idle resync (target 80% of the limit): $(($(get_status a .resync.copied_bytes) / 1000 / resync_ms)) MB/s; mirrored 128 KiB writes reach $mirror_rate MB/s"
echo "  in sync after $rejoin_ms ms; $(get_resync_size)"

start_load peak 1m --failover-dir "$pair/b" --read-back=true
wait_until is_measuring "$progress_file"
sleep 1
kill_primary b
sleep 2
rejoin_node a
stop_load
print_latency "primary crashes (target 3500 ms)"
echo "  survivor serves after $takeover_ms ms; old primary in sync $rejoin_ms ms after its restart; $(get_resync_size)"

start_load uniform 1m --touched 512MiB --reconnect
wait_until is_measuring "$progress_file"
sleep 4
kill_primary a
kill -KILL "$guest_pid"
wait "$guest_pid" 2>/dev/null || true # Its VMs die with their node.
in_doubt_mb=$(get_status a '.dirty_bytes / 1e6 | round')
run_load uniform 2s --touched 512MiB --warmup 0s --seed 2
rejoin_node b
echo "primary crashes after 5 s of uniform: $in_doubt_mb MB in doubt, $(jq '.write.count * 4096 / 1e6 | round' "$result_file") MB written since"
echo "  in sync after $rejoin_ms ms; $(get_resync_size)"

echo "divergences: $("$BIN_DIRECTORY/twindisk" verify run --json --config "$pair/a/node.toml" 2>/dev/null | jq '.divergences | length') in a full verify, $(get_status a .divergence_count) reported in all"
