#!/usr/bin/env bash
# Runs a pair with 40 x 100 GB of non-zero, checksummed data. It needs root, and memory for twice TOUCHED
# and for 20 GB of checksum tables and logs, which each node has on a loop device of its own. Every image consists of reflinks to one random
# seed file, on XFS on loop devices in memory, so only the blocks that guests write take space.
#
# Usage: full-size.sh up|alias|load|cycle|down DIRECTORY
#   up     Creates the images, and adopts them. That reads all of them, and takes half an hour or more.
#          With DATA_VOLUMES, only that many (4 or more) have data, and the others are sparse files in memory. Verify then reads at VERIFY_RATE.
#   alias  Follows up, and is optional. It makes XFS overwrite the shared blocks in place, and guests then write only the bytes
#          that a block already holds. So PROFILE=full can write all over the 4 TB, but the data is not fresh.
#   load   Runs PROFILE (peak) for MINUTES (60) beside verify at its default pace, and writes DIRECTORY/load.tsv.
#          `gnuplot -c bench/full-size.gnuplot DIRECTORY/load.tsv >load.svg` plots it (package gnuplot-nox).
#   cycle  Runs a whole verify cycle beside the same load, and prints its time and the guests' result.
#          It uses `verify run`, which yields to them, or with CYCLE_RATE (such as 1200MB) continuous verify, which then does not.
#   down   Stops the pair, and removes DIRECTORY.
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

readonly SEED_BYTES=$((16 << 20)) SAMPLE_SECONDS=${SAMPLE_SECONDS:-30}
# One thread serves a loop device, so each node has several.
readonly FILE_SYSTEM_COUNT=4
mode=${1:-} minutes=${MINUTES:-60} data_volume_count=${DATA_VOLUMES:-$VOLUMES} guest_pid=
require_value MODE "$mode" 'up|alias|load|cycle|down'
require_value DIRECTORY "${2:-}" '.+'
require_value MINUTES "$minutes" '[1-9][0-9]*'
require_value DATA_VOLUMES "$data_volume_count" '[4-9]|[1-9][0-9]+'
run_directory=$(realpath --canonicalize-missing -- "$2")
twindisk=$BIN_DIRECTORY/twindisk config=$run_directory/pair0/a/node.toml
trap '[[ -z $guest_pid ]] || kill "$guest_pid"' EXIT

list_volumes() { seq --format 'vm%02g' 0 $((VOLUMES - 1)); }

# set_write_cache MODE sets the cache mode of the pair's loop devices. It outlasts their attachment.
set_write_cache() {
  local mount_point
  for mount_point in "$run_directory"/{images,data}-*; do
    echo "$1" >"/sys/dev/block/$(stat --format %Hd:%Ld "$mount_point")/queue/write_cache"
  done
}

# create_data_directory NODE
create_data_directory() {
  local data_directory=$run_directory/data-$1 backing_file=$run_directory/memory/data-$1.img
  truncate --size 32G "$backing_file"
  mkfs.ext4 -q -T largefile -E lazy_itable_init=0,lazy_journal_init=0 "$backing_file"
  mount --mkdir -o loop "$backing_file" "$data_directory"
  sed -i "s|^data_directory.*|data_directory = '$data_directory'|" "$run_directory/pair0/$1/node.toml"
  ln --symbolic "$(mktemp --directory --tmpdir="$run_directory/memory")" "$data_directory/volumes"
}

# create_file_system NAME mounts images-NAME, with a template image in it.
create_file_system() {
  local images=$run_directory/images-$1 backing_file=$run_directory/memory/$1.img offset
  truncate --size 32G "$backing_file"
  mkfs.xfs -q -m reflink=1 "$backing_file"
  mount --mkdir -o loop "$backing_file" "$images"
  cp "$run_directory/memory/seed" "$images/seed"
  for ((offset = 0; offset < VOLUME_BYTES; offset += SEED_BYTES)); do
    echo "reflink -q $images/seed 0 $offset $SEED_BYTES"
  done | xfs_io -f "$images/template" >/dev/null
  truncate --size "$VOLUME_BYTES" "$images/template"
}

run_up() {
  local index volume node images paths pid adoption_pids=()
  [[ ! -e $run_directory ]] || exit_with_error "DIRECTORY $run_directory exists"
  "$twindisk" cluster up --dir "$run_directory" --volumes 0
  "$twindisk" cluster down --dir "$run_directory"
  mount --mkdir -t tmpfs -o size=90% tmpfs "$run_directory/memory"
  head --bytes "$SEED_BYTES" /dev/urandom >"$run_directory/memory/seed"
  configure_nodes "$run_directory/memory"
  for node in a b; do
    create_data_directory "$node"
    for ((index = 0; index < FILE_SYSTEM_COUNT; index++)); do create_file_system "$node$index"; done
  done
  set_write_cache 'write through'
  index=0
  "$twindisk" cluster up --dir "$run_directory" --volumes 0
  for volume in $(list_volumes | sed "${data_volume_count}q"); do
    paths=()
    for node in a b; do
      images=$run_directory/images-$node$((index % FILE_SYSTEM_COUNT))
      cp --reflink=always "$images/template" "$images/$volume.img"
      paths+=("--path-$node" "$images/$volume.img")
    done
    "$twindisk" volume adopt "$volume" "${paths[@]}" --config "$config" &
    adoption_pids+=($!)
    index=$((index + 1))
  done
  for pid in "${adoption_pids[@]}"; do wait "$pid"; done
  for volume in $(list_volumes | sed "1,${data_volume_count}d"); do
    "$twindisk" volume create "$volume" --size "$VOLUME_BYTES" --sparse --config "$config"
  done
  ((data_volume_count == VOLUMES)) || set_verify_rate "$VERIFY_RATE" # The default pace counts holes too.
  until get_status a .would_take_over >/dev/null; do sleep 5; done
}

run_alias() {
  local images backing_file inode commands
  "$twindisk" cluster down --dir "$run_directory"
  set_write_cache 'write back'
  for images in "$run_directory"/images-*; do
    backing_file=$run_directory/memory/${images##*-}.img commands=()
    for inode in $(stat --format %i -- "$images"/*.img); do commands+=(-c "inode $inode" -c 'write v3.reflink 0'); done
    umount "$images"
    xfs_db -x "${commands[@]}" "$backing_file" >/dev/null
    mount -o loop "$backing_file" "$images"
  done
  set_write_cache 'write through'
  ln --symbolic memory/seed "$run_directory/pattern"
  "$twindisk" cluster up --dir "$run_directory" --volumes 0
}

# start_guests DURATION
start_guests() {
  local data_flags=(--prefill --any-initial-data)
  [[ ! -e $run_directory/pattern ]] || data_flags=(--pattern "$run_directory/pattern")
  : >"$run_directory/progress.log"
  "$GUEST_PROGRAM" --node-dir "$run_directory/pair0/a" --volumes "$VOLUMES" --profile "${PROFILE:-peak}" --touched "${TOUCHED:-4GiB}" \
    --server-pid "primary=$(<"$run_directory/pair0/a/node.pid")" --server-pid "secondary=$(<"$run_directory/pair0/b/node.pid")" \
    "${data_flags[@]}" --duration "$1" --json-file "$run_directory/result.json" "${EXTRA_GUEST_FLAGS[@]}" 2>"$run_directory/progress.log" &
  guest_pid=$!
  TIMEOUT_SECONDS=600 wait_until is_measuring "$run_directory/progress.log"
}

wait_for_guests() {
  wait "$guest_pid"
  guest_pid=
}

# print_sample prints, as JSON, each node's anonymous memory, the counters of the disk that holds the primary's metadata, and the CPU time that a hypervisor has withheld.
print_sample() {
  local node fields memory_kib=()
  for node in a b; do
    memory_kib+=("$(awk '$1 == "RssAnon:" { print $2 }' "/proc/$(<"$run_directory/pair0/$node/node.pid")/status")")
  done
  read -ra fields <"/sys/dev/block/$(stat --format %Hd:%Ld "$run_directory/data-a")/stat"
  echo "{\"time\": $EPOCHREALTIME, \"memory_kib\": [${memory_kib[0]}, ${memory_kib[1]}], \"read_sectors\": ${fields[2]},
    \"write_sectors\": ${fields[6]}, \"steal_ticks\": $(awk '$1 == "cpu" { print $9 }' /proc/stat), \"verified_bytes\": $(get_status a .verify.read_bytes)}"
}

run_load() {
  local index
  start_guests 1000h
  print_sample >"$run_directory/samples.json"
  kill -USR2 "$guest_pid"
  for ((index = 0; index < minutes * 60 / SAMPLE_SECONDS; index++)); do
    sleep "$SAMPLE_SECONDS"
    kill -USR2 "$guest_pid"
    print_sample >>"$run_directory/samples.json"
  done
  kill -USR1 "$guest_pid"
  wait_for_guests
  jq --raw-output --slurpfile samples "$run_directory/samples.json" '
    ["minutes", "write_p99", "write_p999", "read_p99", "primary_mib", "secondary_mib", "read_mb_s", "write_mb_s", "verify_mb_s", "steal_cores", "write_p50"],
    ( range(1; $samples | length) as $index | $samples[$index - 1:$index + 1] as [$before, $after]
    | def get_rate($name): ($after[$name] - $before[$name]) / ($after.time - $before.time) / 1e6;
      [($after.time - $samples[0].time) / 60, (.segments[$index] | .write.p99_us, .write.p999_us, .read.p99_us),
        $after.memory_kib[] / 1024, get_rate("read_sectors", "write_sectors") * 512, get_rate("verified_bytes"), get_rate("steal_ticks") * 1e4,
        .segments[$index].write.p50_us]
    | map(. * 100 | round / 100))
    | @tsv' "$run_directory/result.json" >"$run_directory/load.tsv"
}

compare_by_command() {
  # A scan yields to its own volume's guest, so all volumes run at once.
  list_volumes | xargs -P "$VOLUMES" -I VOLUME "$twindisk" verify run VOLUME --json --config "$config" |
    jq --slurp --compact-output '{read_bytes: map(.read_bytes) | add, divergences: map(.divergences) | add}'
}

wait_for_continuous_cycle() {
  local expected_bytes=$(($(get_status a .verify.read_bytes) + VOLUMES * VOLUME_BYTES))
  until get_status a ".verify.read_bytes >= $expected_bytes" >/dev/null; do sleep 5; done
  get_status a '{state, verify, problems} | tojson'
}

# set_verify_rate RATE restarts the pair.
set_verify_rate() {
  "$twindisk" cluster down --dir "$run_directory"
  sed -i -e "1i verify_rate = '$1'" -e '/^verify_rate/d' "$run_directory"/pair0/{a,b}/node.toml
  "$twindisk" cluster up --dir "$run_directory" --volumes 0
}

run_cycle() {
  [[ -z ${CYCLE_RATE:-} ]] || set_verify_rate "$CYCLE_RATE"
  start_guests 1000h
  sleep "$SAMPLE_SECONDS"
  kill -USR2 "$guest_pid"
  local start_time=$EPOCHSECONDS
  if [[ -n ${CYCLE_RATE:-} ]]; then wait_for_continuous_cycle; else compare_by_command; fi
  echo "The cycle took $((EPOCHSECONDS - start_time)) s."
  kill -USR1 "$guest_pid"
  wait_for_guests
  [[ -z ${CYCLE_RATE:-} ]] || set_verify_rate 0
}

run_down() {
  "$twindisk" cluster down --dir "$run_directory"
  set_write_cache 'write back'
  umount "$run_directory"/{images,data}-*
  wait_until umount "$run_directory/memory" 2>/dev/null # The loop devices close their files later.
  rm -rf --one-file-system -- "$run_directory"
}

"run_$mode"
