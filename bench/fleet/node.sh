#!/bin/bash
# Starts one node of a disposable test machine, or injects a local fault. See bench/fleet/README.md.
# It changes the machine's boot ID and clock, fills its disk, and erases the node's volumes.
set -euo pipefail

if (($# < 4)); then
  echo "usage: $0 BIN_DIRECTORY NODE_DIRECTORY LOG_DIRECTORY ACTION [ROLE [SECONDS]]" >&2
  exit 2
fi
bin_directory=$1 node_directory=$2 log_directory=$3 action=$4 role=${5:-any} seconds=${6:-0}
config=$node_directory/node.toml

start_node() {
  "$bin_directory/twindisk" node --config "$config" >>"$log_directory/node.log" 2>&1 &
  echo $! >"$log_directory/node.pid"
}

signal_node() { kill "-$1" "$(<"$log_directory/node.pid")"; }

stop_node() {
  signal_node "$1"
  tail --sleep-interval=0.05 --pid="$(<"$log_directory/node.pid")" --follow /dev/null
}

# has_status FILTER evaluates a jq filter on the node's status.
has_status() { "$bin_directory/twindisk" status --json --config "$config" | jq --exit-status "$1" >/dev/null; }

log_fault() { echo "$(date +%s.%N) $1" >>"$log_directory/faults.log"; }

# A node learns from the boot ID that the page cache was lost. A simulated power loss does not change it.
change_boot_id() {
  local path=/proc/sys/kernel/random/boot_id
  cat /proc/sys/kernel/random/uuid >/run/test-boot-id
  mountpoint --quiet "$path" || mount --bind /run/test-boot-id "$path"
}

shift_clock() { date --set="$1 seconds" >/dev/null; }

fill_disk() {
  fallocate --length "$(df --block-size=1 --output=avail "$node_directory" | tail -n 1)" "$node_directory/filler0" || true
  cat /dev/zero >"$node_directory/filler1" || true # It ends with ENOSPC.
}

free_disk() { rm -- "$node_directory"/filler[01]; }

erase_disk() { rm -r -- "$node_directory/volumes" "$node_directory/metadata"; }

case $action in
  start) start_node && exit ;;
  change-boot-id) change_boot_id && exit ;;
esac

condition=".role == \"$role\" or \"$role\" == \"any\""
# Erasing the only current copy would lose data by design.
[[ $action != empty-* ]] || condition="($condition) and .state == \"in-sync\" and .would_take_over"
has_status "$condition" || exit 0
sleep 0.5 # The peer evaluates its condition before this fault changes its status.
log_fault "$action-$role"

case $action in
  kill) stop_node KILL && sleep "$seconds" && start_node ;;
  stop) stop_node TERM && sleep "$seconds" && start_node ;;
  pause) signal_node STOP && sleep "$seconds" && signal_node CONT ;;
  clock-forward) shift_clock +86400 && sleep "$seconds" && shift_clock -86400 ;;
  clock-back) shift_clock -86400 && sleep "$seconds" && shift_clock +86400 ;;
  full-disk) fill_disk && sleep "$seconds" && free_disk ;;
  empty-disk) stop_node KILL && erase_disk && sleep "$seconds" && start_node ;;
  empty-full-disk) stop_node KILL && erase_disk && start_node && sleep 0.5 && fill_disk && sleep "$seconds" && free_disk ;;
  kill-during-resync)
    stop_node KILL && sleep "$seconds" && start_node
    for _ in {1..100}; do
      has_status '.state == "resyncing"' && break
      sleep 0.05
    done
    stop_node KILL && start_node
    ;;
  *)
    echo "$0: unknown ACTION '$action'" >&2
    exit 2
    ;;
esac
