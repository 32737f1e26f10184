#!/usr/bin/env bash
# Runs each hostile guest in turn beside 39 guests of `peak-4k`, and prints one line of JSON for each: the quiet guests' write
# p99 before and beside it in each of ROUNDS (3), the ratio of the medians, and whether the pair stayed connected.
# It exits with 1 after an exclusion or a failover.
#
# Usage: hostile.sh [GUEST_FLAG...]
#   The flags apply to the quiet guests. SECONDS is the length of each phase, and BEHAVIORS selects the hostile guests.
#   DISK_IOPS limits the reads and the writes of each node's disk. It needs STORAGE=loop, and the blkio controller of cgroup v1.
#   HOSTILE_SIZE (4GiB) is that of the hostile guest's volume. A slow disk needs minutes to zero each GiB.
set -euo pipefail
shopt -s inherit_errexit
export VOLUMES=39
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

readonly ROUNDS=${ROUNDS:-3} HOSTILE_SIZE=${HOSTILE_SIZE:-4GiB}
guest_flags=("$@") quiet_pid='' hostile_pid=''

clean_up() {
  set +e
  kill -KILL "$quiet_pid" "$hostile_pid" 2>/dev/null
  limit_disks 0
  stop_system
}
trap clean_up EXIT

# run_hostile_guest BEHAVIOR replaces its shell.
run_hostile_guest() {
  local node_directory=$run_directory/pair0/a
  local load=("$GUEST_PROGRAM" --socket "$node_directory/vhost/hostile.sock" --volumes 1 --profile saturate --touched 256MiB
    --duration 1h --warmup 0s --stall-timeout 1h --any-initial-data --threads 1 --wait sleep --quiet)
  case $1 in
    large-writes) exec "${load[@]}" --block-size 256KiB --depth 32 ;;
    deep-queue) exec "${load[@]}" --depth 10000 --queues 16 --queue-size 1024 ;;
    *) exec "$BENCH_DIRECTORY/hostile_client.py" "$node_directory/nbd.sock" hostile "$1" ;;
  esac
}

get_connection_state() { get_status a '[.role, .state, .term, .counters.reconnects] | tojson'; }
is_hostile_volume_idle() {
  "$BIN_DIRECTORY/twindisk" top --json --interval 200ms --config "$run_directory/pair0/a/node.toml" |
    jq --exit-status '.volumes[] | select(.name == "hostile") | .in_flight_count == 0'
}

# run_round BEHAVIOR adds three segments to the quiet guests' result: alone, beside the hostile guest, and while its requests drain.
run_round() {
  sleep "$MEASURED_SECONDS"
  kill -USR2 "$quiet_pid"
  run_hostile_guest "$1" >&2 &
  hostile_pid=$!
  disown
  sleep "$MEASURED_SECONDS"
  kill -USR2 "$quiet_pid"
  kill -KILL "$hostile_pid"
  TIMEOUT_SECONDS=600 wait_until is_hostile_volume_idle
  kill -USR2 "$quiet_pid"
}

# measure_behavior BEHAVIOR
measure_behavior() {
  local state_before state_after round
  state_before=$(get_connection_state)
  : >"$run_directory/progress.log"
  set_load_command peak-4k vhost-user --json --touched 256MiB --warmup 1s --duration 1h --read-back=false --stall-timeout 10m "${guest_flags[@]}"
  "${load_command[@]}" --prefill=false >"$run_directory/result.json" 2>"$run_directory/progress.log" &
  quiet_pid=$!
  wait_until is_measuring "$run_directory/progress.log"
  for ((round = 0; round < ROUNDS; round++)); do run_round "$1"; done
  kill -USR1 "$quiet_pid"
  wait "$quiet_pid"
  state_after=$(get_connection_state)
  jq --compact-output --arg behavior "$1" --argjson round_count "$ROUNDS" \
    --argjson is_connected "$([[ $state_after == "$state_before" ]] && echo true || echo false)" '
    def list_phase($phase): [.segments[range($round_count) * 3 + $phase].write.p99_us | round] | sort;
    def get_median: .[length / 2 | floor];
    {$behavior, $is_connected, alone: list_phase(0), beside: list_phase(1), steal: (.steal_cores * 100 | round / 100)}
    | .ratio = ((.beside | get_median) / (.alone | get_median) * 100 | round / 100)' "$run_directory/result.json"
  [[ $state_after == "$state_before" ]] || { echo "the pair went from $state_before to $state_after" >&2 && exit 1; }
}

require_value ROUNDS "$ROUNDS" '[1-9][0-9]*'
start_system twindisk "${STORAGE:-tmpfs}"
"$BIN_DIRECTORY/twindisk" volume create hostile --size "$HOSTILE_SIZE" --sparse --config "$run_directory/pair0/a/node.toml" >&2
run_load peak-4k vhost-user --touched 256MiB --warmup 0s --duration 1s --quiet >&2
limit_disks "${DISK_IOPS:-0}"
for behavior in ${BEHAVIORS:-large-writes flushes trims zeroings deep-queue unread-replies}; do measure_behavior "$behavior"; done
