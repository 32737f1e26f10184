#!/usr/bin/env bash
# Times each stage of a write by itself: first the floors, and then the product's code. bench/README.md relates them.
#
# Usage: stages.sh [GO_TEST_FLAG...]
set -euo pipefail
cd "$(dirname -- "$0")/.."

# run_benchmarks PACKAGE REGEX
run_benchmarks() {
  echo "$1"
  go test "./$1" -run '^$' -bench "$2" -benchtime 300ms "${flags[@]}" | sed -n 's/^Benchmark/  /p'
}

flags=("$@")
run_benchmarks bench/floors .
run_benchmarks internal/serve/vhostuser 'WriteBatchOf128'
run_benchmarks internal/mirror/replication 'MirroredWrite'
run_benchmarks internal/storage/replica '^BenchmarkWrite$'
run_benchmarks internal/storage/wal 'Append'
run_benchmarks internal/platform/transport 'Stream/plaintext=false'
