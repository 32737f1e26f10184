#!/bin/bash
# Times each `backup` command on one sparse volume, and checks every result with qemu-img. See README.md.
#
# Usage: [STORAGE=tmpfs|disk] [TARGET=DIRECTORY] bench/backup.sh [VOLUME_MIB:ALLOCATED_MIB...]
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"
require_storage "${STORAGE:=tmpfs}"
(($#)) || set -- 3072:3072 102400:3072 102400:256
target=$(mktemp --directory --tmpdir="${TARGET:-/var/tmp}" twindisk-backups.XXXXXX)
trap 'stop_system; rm -rf -- "$target"' EXIT

run_twindisk() { "$BIN_DIRECTORY/twindisk" "$@" --config "$run_directory/pair0/a/node.toml"; }
format_uri() { echo "nbd+unix:///$1?socket=$run_directory/pair0/a/nbd.sock"; }
# The counter includes the shell's children that have exited.
count_read_bytes() { awk '/^rchar/ { print $2 }' "/proc/$$/io"; }
count_stored_bytes() { du --summarize --bytes -- "$target" | cut -f1; }
find_newest_image() { find "$target" -name '*.qcow2' | sort | tail -1; }

# write_volume PATTERN BLOCK_SIZE KIB writes KIB within the allocated range.
write_volume() {
  fio --name=write --ioengine=nbd --uri="$(format_uri vm00)" --rw="$1" --bs="$2" --io_size="$3k" \
    --size="${allocated_mib}m" --iodepth=16 --refill_buffers --randseed="$((++seed))" --end_fsync=1 --output=/dev/null >/dev/null
}

# measure NAME COMMAND... prints a row. The command reads from the volume and from the files.
measure() {
  local start read_bytes stored_bytes
  stored_bytes=$(count_stored_bytes) read_bytes=$(count_read_bytes) start=$(get_time_ms)
  run_twindisk backup "${@:2}" --json >/dev/null
  printf '%-46s %7d ms %7d MiB read %7d MiB stored\n' "$1" $(($(get_time_ms) - start)) \
    $((($(count_read_bytes) - read_bytes) >> 20)) $((($(count_stored_bytes) - stored_bytes) >> 20))
}

require_newest_image() { qemu-img compare -q -F raw "$(find_newest_image)" "$(format_uri "$1")"; }

measure_creation() {
  measure "create, $1" create "$target" vm00 --rate 0 "${@:2}"
  require_newest_image vm00
}

for sizes; do
  require_value argument "$sizes" '[0-9]+:[0-9]+'
  VOLUMES=1 VOLUME_BYTES=$((${sizes%:*} << 20)) allocated_mib=${sizes#*:} seed=0
  change_kib=$((allocated_mib * 1024 / 50 / 64 * 64))
  start_system twindisk "$STORAGE" 2>/dev/null
  echo "A volume of ${sizes%:*} MiB, with $allocated_mib MiB allocated. 2% of that are $((change_kib >> 10)) MiB."
  write_volume write 1m $((allocated_mib << 10))
  measure_creation full
  measure_creation 'no change'
  write_volume randwrite 64k "$change_kib"
  measure_creation '2% changed in extents of 64 KiB'
  write_volume randwrite 4k "$change_kib"
  measure_creation '2% changed in blocks of 4 KiB'
  measure list list "$target"
  measure verify verify "$target"
  write_volume randwrite 4k "$change_kib"
  measure 'restore --in-place, 2% in blocks of 4 KiB' restore "$target" --in-place
  require_newest_image vm00
  run_twindisk volume delete vm00 >/dev/null
  measure 'restore --suffix' restore "$target" --suffix ''
  require_newest_image vm00
  write_volume trim 1m $((allocated_mib * 768))
  measure_creation 'full, after a discard of three quarters'
  measure prune prune "$target" --keep 1
  stop_system 2>/dev/null
  rm -rf -- "${target:?}"/*
done
