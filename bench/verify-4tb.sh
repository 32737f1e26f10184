#!/usr/bin/env bash
# Measures verify. docs/verify.md has the results.
#
# Usage: verify-4tb.sh [cycle|cost]
#   cycle  Compares 40 x 100 GB of non-zero data beside live writes, and prints the time and the memory. It needs
#          root, because the images are reflinks of one random seed file, on XFS on loop devices in memory.
#   cost   On 40 x 128 MiB of written data on the disk: `verify run` against fio, and the guests' figures with
#          and without continuous verify.
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

mode=${1:-cycle}
require_value MODE "$mode" 'cycle|cost'
SEED_BYTES=$((256 << 20))
# One thread serves a loop device, so each node has several.
FILE_SYSTEMS=4
WRITE_RATE=${WRITE_RATE:-2000}
twindisk=$BIN_DIRECTORY/twindisk
run_directory=$(mktemp --directory --tmpdir="${DISK_DIRECTORY:-/var/tmp}" twindisk-4tb.XXXXXX)
backing_directory=$(mktemp --directory --tmpdir="${TMPFS_DIRECTORY:-/dev/shm}" twindisk-4tb.XXXXXX)
config=$run_directory/pair0/a/node.toml
guest_pid=

clean_up() {
  set +e
  [[ -z $guest_pid ]] || kill "$guest_pid"
  "$twindisk" cluster down --dir "$run_directory" >&2
  [[ $mode == cost ]] || umount "$run_directory"/images-*
  rm -rf --one-file-system -- "$run_directory" "$backing_directory"
}
trap clean_up EXIT

list_volumes() { seq --format 'vm%02g' 0 $((VOLUMES - 1)); }

# create_file_system NAME mounts images-NAME, with a template image in it.
create_file_system() {
  local images=$run_directory/images-$1 offset
  truncate --size 16G "$backing_directory/$1"
  mkfs.xfs -q -m reflink=1 "$backing_directory/$1"
  mkdir "$images"
  mount -o loop "$backing_directory/$1" "$images"
  cp "$backing_directory/seed" "$images/seed"
  for ((offset = 0; offset < VOLUME_BYTES; offset += SEED_BYTES)); do
    echo "reflink -q $images/seed 0 $offset $SEED_BYTES"
  done | xfs_io -f "$images/template" >/dev/null
  truncate --size "$VOLUME_BYTES" "$images/template"
}

# adopt_images gives the pair volumes with non-zero images. Their first comparison stores the checksums.
adopt_images() {
  local index=0 volume node images paths
  for volume in $(list_volumes); do
    paths=()
    for node in a b; do
      images=$run_directory/images-$node$((index % FILE_SYSTEMS))
      [[ -d $images ]] || create_file_system "$node$index"
      cp --reflink=always "$images/template" "$images/$volume.img"
      paths+=("--path-$node" "$images/$volume.img")
    done
    "$twindisk" volume adopt "$volume" "${paths[@]}" --config "$config" >&2
    index=$((index + 1))
  done
  until get_status a .can_fail_over >/dev/null; do sleep 5; done
}

start_pair() { "$twindisk" cluster up --dir "$run_directory" --volumes "$VOLUMES" --volume-size "$VOLUME_BYTES" >&2; }

measure_cycle() {
  VOLUMES=0 start_pair
  head --bytes "$SEED_BYTES" /dev/urandom >"$backing_directory/seed"
  adopt_images

  "$BIN_DIRECTORY/twindisk-guest" --node-dir "$run_directory/pair0/a" --volumes "$VOLUMES" --profile peak --rate "$WRITE_RATE" \
    --touched 512MiB --any-initial-data --wait sleep --threads 1 --duration 24h --quiet &
  guest_pid=$!
  local node start=$EPOCHSECONDS
  # A scan yields to its own volume's guest, so all volumes run at once.
  list_volumes | xargs -P "$VOLUMES" -I VOLUME "$twindisk" verify run VOLUME --config "$config" >&2
  echo "Compared $((VOLUMES * VOLUME_BYTES)) bytes in $((EPOCHSECONDS - start)) s."
  for node in a b; do
    echo "Node $node: $(grep -E '^(VmHWM|RssAnon)' "/proc/$(<"$run_directory/pair0/$node/node.pid")/status" | xargs)"
  done
  kill "$guest_pid"
  wait "$guest_pid"
  guest_pid=
  "$twindisk" verify report --config "$config"
}

# run_guests PROFILE [FLAG...] loads all of every volume, and prints the result as JSON.
run_guests() {
  "$BIN_DIRECTORY/twindisk-guest" --node-dir "$run_directory/pair0/a" --volumes "$VOLUMES" --touched $((VOLUMES * VOLUME_BYTES)) \
    --read-back=false --wait sleep --threads 2 --warmup 1s --duration "${MEASURED_SECONDS}s" --json --quiet --profile "$@"
}

get_verified_bytes() { "$twindisk" verify status --config "$config" --json | jq .read_bytes; }

measure_cost() {
  local run rate profile flags read_bytes start
  VOLUME_BYTES=$((128 << 20))
  start_pair
  run_guests peak-4k --prefill --duration 1s >/dev/null
  for run in 1 2 3; do
    # Both figures count the reads of both nodes, which share the disk.
    "$twindisk" verify run --config "$config" --json | jq --raw-output '"verify run: \(2 * .read_bytes / .seconds / 1e6 | round) MB/s"'
    printf '[image]\nfilename=%s\n' "$run_directory"/pair0/[ab]/volumes/*.img |
      fio --readonly --rw=read --direct=1 --ioengine=libaio --bs=128k --iodepth=4 --thread --group_reporting --output-format=json - |
      jq --raw-output '"fio: \(.jobs[0].read.bw_bytes / 1e6 | round) MB/s"'
    for rate in 0 "$VERIFY_RATE"; do
      sed -i -e "1i verify_rate = '$rate'" -e '/^verify_rate/d' "$run_directory"/pair0/[ab]/node.toml
      start_pair 2>/dev/null
      for profile in "peak --rate ${PEAK_RATE:-20000}" saturate; do
        read -ra flags <<<"$profile"
        read_bytes=$(get_verified_bytes) start=$EPOCHREALTIME
        run_guests "${flags[@]}" | jq --join-output --arg name "run $run, verify_rate $rate, $profile" \
          '"\($name): \(.writes_per_second | round) writes/s, p50 \(.write.p50_us | round) us, p99 \(.write.p99_us | round) us"'
        jq --null-input --raw-output "\", verify \(($(get_verified_bytes) - $read_bytes) / ($EPOCHREALTIME - $start) / 1e6 | round) MB/s\""
      done
    done
    sed -i '/^verify_rate/d' "$run_directory"/pair0/[ab]/node.toml
    start_pair 2>/dev/null
  done
}

"measure_$mode"
