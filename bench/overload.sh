#!/usr/bin/env bash
# Checks that a pair on limited loop devices excludes a node only for a reason. It needs root, and the blkio controller
# of cgroup v1. It prints a line for each round of SECONDS, and ends after MINUTES (60).
#
# Usage: overload.sh equal|in-turn
#
#   equal    Each round has a random load, a random hostile guest, and limits of which neither is under half the other.
#            It exits with 1 if the term has changed.
#   in-turn  The disks take turns at a tenth of the IOPS. It exits with 1 if the role moves more than twice in 10 minutes.
set -euo pipefail
shopt -s inherit_errexit
export STORAGE=loop VOLUMES=${VOLUMES:-12}
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

readonly mode=${1:-} minutes=${MINUTES:-60}
require_value MODE "$mode" 'equal|in-turn'
require_value MINUTES "$minutes" '[1-9][0-9]*'
RANDOM=${SEED:-1}

# draw_element VARIABLE ELEMENT...
draw_element() {
  local elements=("${@:2}")
  printf -v "$1" %s "${elements[RANDOM % ${#elements[@]}]}"
}

# set_limits IOPS_OF_A IOPS_OF_B
set_limits() {
  limit_disk "${loop_devices[0]}" "$1"
  limit_disk "${loop_devices[1]}" "$2"
}

# run_guests PROFILE [GUEST_FLAG...] prints their rate and their write p99.
run_guests() {
  run_load "$1" vhost-user --prefill=false --any-initial-data --read-back=false --touched 256MiB --warmup 0s \
    --stall-timeout 10m --threads 1 --wait sleep --quiet --json "${@:2}" |
    jq --raw-output '"\(.writes_per_second | round) writes/s, p99 \(.write.p99_us / 1000 | round) ms"'
}

describe_node() { get_status a '"\(.role) \(.state) term \(.term)"'; }
is_before_deadline() { (($(get_time_ms) < deadline)); }

run_equal_round() {
  local iops percent load behavior limits result
  draw_element iops 300 1000 3000
  draw_element percent 50 70 90 100 100
  draw_element load "peak --rate $iops" "peak --rate $((2 * iops))" "peak-4k --rate $((3 * iops / 2))" "burst --rate $((iops / 4))" \
    "neighbor --rate $((iops / 4))" 'saturate --depth 2000' 'saturate --block-size 128KiB --depth 320' saturate-read "commit --rate $iops"
  draw_element behavior none none flushes trims zeroings unread-replies
  draw_element limits "$iops $((iops * percent / 100))" "$((iops * percent / 100)) $iops"
  if [[ $behavior != none ]]; then
    timeout "$MEASURED_SECONDS" "$BENCH_DIRECTORY/hostile_client.py" "$run_directory/pair0/a/nbd.sock" hostile "$behavior" &
  fi
  # shellcheck disable=SC2086 # Both are lists of words.
  set_limits $limits && result=$(run_guests $load)
  echo "$behavior beside $load, $limits IOPS: $result, $(describe_node)"
  wait
  [[ $(get_status a .term) == "$initial_term" ]] || { grep -hE 'WARN|ERROR' "$run_directory"/pair0/[ab]/node.log | sort | tail && exit 1; }
}

# run_turns keeps one set of guests, because no new one may start on the secondary.
run_turns() {
  local limits
  run_guests peak --rate 400 --duration "${minutes}m" &
  while is_before_deadline; do
    for limits in '150 1500' '1500 150'; do
      # shellcheck disable=SC2086 # It is a list of words.
      set_limits $limits
      sleep "$MEASURED_SECONDS"
      echo "$limits IOPS: $(describe_node)"
    done
  done
  release_disks
  wait $!
}

count_role_changes() { cat -- "$run_directory"/pair0/[ab]/node.log | grep --count 'this node serves as the primary'; }

start_system twindisk loop
"$BIN_DIRECTORY/twindisk" volume create hostile --size 256MiB --sparse --config "$run_directory/pair0/a/node.toml" >&2
run_load peak-4k vhost-user --rate 1000 --touched 256MiB --warmup 0s --duration 1s --threads 1 --wait sleep --quiet >&2
initial_term=$(get_status a .term) initial_count=$(count_role_changes) deadline=$(($(get_time_ms) + minutes * 60000))
if [[ $mode == equal ]]; then
  while is_before_deadline; do run_equal_round; done
else
  run_turns
fi
release_disks
role_change_count=$(($(count_role_changes) - initial_count))
echo "$role_change_count role changes in $minutes minutes"
((role_change_count <= 2 * ((minutes + 9) / 10)))
