#!/usr/bin/env bash
# Restarts the primary's daemon under load, by SIGTERM and SIGKILL in turn, and prints the times until it serves as JSON.
# Before each restart, as many further guests each use MEMORY_GIB (2) of memory for I/O. It fails at a failover, an I/O error or a wrong read.
#
# Usage: restarts.sh vhost-user|nbd [GUEST_FLAG...]
#   RESTARTS is 20 by default. DISK_IOPS limits the reads and the writes of each node's disk, except while the further
#   guests use their memory. The script needs root, and with DISK_IOPS the blkio controller of cgroup v1.
set -euo pipefail
shopt -s inherit_errexit
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"
# shellcheck source=bench/failures.sh
source "$BENCH_DIRECTORY/failures.sh"

readonly RESTARTS=${RESTARTS:-20} TIMEOUT_SECONDS=300
protocol=${1:-} guest_pid='' memory_pid='' serving_times=()
require_value PROTOCOL "$protocol" 'vhost-user|nbd'
require_value RESTARTS "$RESTARTS" '[1-9][0-9]*'

clean_up() {
  set +e
  kill -KILL "$guest_pid" "$memory_pid" 2>/dev/null
  limit_disks 0
  stop_system
}
trap clean_up EXIT

has_used_memory() {
  kill -0 "$memory_pid" || exit_with_error "memory_client.py has failed"
  [[ -s $run_directory/memory.log ]]
}

has_resumed() {
  ! grep --quiet "$SERVING_MESSAGE" "$run_directory/pair0/b/node.log" ||
    exit_with_error "node b has taken over: $(tail --lines=20 -- "$run_directory"/pair0/[ab]/node.log)"
  find_message "$SERVING_MESSAGE"
}

# restart_primary SIGNAL
restart_primary() {
  local start_ms
  : >"$run_directory/memory.log"
  "$BENCH_DIRECTORY/memory_client.py" "${MEMORY_GIB:-2}" "${memory_sockets[@]}" >"$run_directory/memory.log" &
  memory_pid=$!
  wait_until has_used_memory
  wait_for_status .would_take_over
  limit_disks "${DISK_IOPS:-0}"
  sleep 1
  follow_logs
  start_ms=$(get_time_ms)
  kill_node a "$1"
  start_node a
  wait_until has_resumed
  serving_times+=($(($(get_time_ms) - start_ms)))
  sleep 1
  limit_disks 0
  kill -TERM "$memory_pid"
  wait "$memory_pid" || true
}

start_system twindisk loop
memory_sockets=()
for ((index = 0; index < VOLUMES; index++)); do
  "$BIN_DIRECTORY/twindisk" volume create "memory$index" --size 16MiB --sparse --config "$run_directory/pair0/a/node.toml" &>/dev/null
  memory_sockets+=("$run_directory/pair0/a/vhost/memory$index.sock")
done
target_flags=("${target_flags[@]:0:2}" --reconnect)
set_load_command peak "$protocol" --json --touched 256MiB --warmup 1s --duration 24h "${@:2}"
"${load_command[@]}" >"$run_directory/result.json" 2>"$run_directory/progress.log" &
guest_pid=$!
wait_until is_measuring "$run_directory/progress.log"
signals=(TERM KILL)
for ((index = 0; index < RESTARTS; index++)); do restart_primary "${signals[index % 2]}"; done
wait_for_status .would_take_over
kill -USR1 "$guest_pid"
wait "$guest_pid" || exit_with_error "the guests failed: $(jq --compact-output '.problems[:2]' "$run_directory/result.json")"
verify_copies >&2
jq --compact-output '{serving_ms: $ARGS.positional, reconnects, errors, mismatches}' "$run_directory/result.json" --jsonargs "${serving_times[@]}"
