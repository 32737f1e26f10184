#!/usr/bin/env bash
# Measures the latency and throughput targets of docs/performance.md once, each row on a fresh
# system, and prints one line per row. Run the systems alternately, at least three times each.
#
# Usage: targets.sh qemu|twindisk [ROW_PATTERN]
#   ROW_PATTERN is an extended regular expression that selects rows by name.
set -euo pipefail

bench_directory=$(dirname -- "$0")
system=${1:-} row_pattern=${2:-.}
measured_seconds=$(sed -nz 's/^SECONDS=//p' "/proc/$$/environ" | tr -d '\0')
exit_status=0

# run_row NAME SCRIPT [ARGUMENT...] prints the script's result under NAME.
run_row() {
  [[ $1 =~ $row_pattern ]] || return 0
  local result
  result=$(env SECONDS="${measured_seconds:-3}" "$bench_directory/$2" "${@:3}") || { exit_status=1 result+=' FAILED'; }
  echo "$1: ${result#*: }"
}

run_guest_row() { run_row "$1" measure.sh "${@:2}" --touched 1GiB --warmup 1s; }

case $system in
  qemu) nbd_system=qemu ;;
  twindisk) nbd_system=plaintext ;;
  *)
    echo "usage: $0 qemu|twindisk [ROW_PATTERN]" >&2
    exit 2
    ;;
esac

for storage in tmpfs disk; do
  for profile in peak-4k peak commit saturate; do
    run_guest_row "nbd $storage $profile" "$nbd_system" nbd "$storage" "$profile"
  done
  run_row "fio $storage" fio.sh "$nbd_system" "$storage"
done
run_guest_row "nbd tmpfs 128k" "$nbd_system" nbd tmpfs saturate --block-size 128KiB --depth 320

if [[ $system == twindisk ]]; then
  for profile in peak-4k peak neighbor uniform; do
    run_guest_row "tls tmpfs $profile" tls vhost-user tmpfs "$profile"
  done
  run_guest_row "tls tmpfs saturate" tls vhost-user tmpfs saturate
  for profile in peak saturate; do
    VERIFY_RATE=0 run_guest_row "unverified tmpfs $profile" tls vhost-user tmpfs "$profile"
  done
  for profile in peak-4k peak; do
    run_guest_row "tls disk $profile" tls vhost-user disk "$profile"
  done
  run_guest_row "plaintext tmpfs 128k" plaintext vhost-user tmpfs saturate --block-size 128KiB --depth 320
  run_guest_row "tls tmpfs 128k" tls vhost-user tmpfs saturate --block-size 128KiB --depth 320
  run_guest_row "tls tmpfs 2GB/s" tls vhost-user tmpfs uniform --block-size 128KiB --rate 15300
  VOLUMES=1 run_guest_row "tls tmpfs 128k single" tls vhost-user tmpfs saturate --block-size 128KiB --depth 32
fi
exit "$exit_status"
