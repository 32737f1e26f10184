#!/usr/bin/env bash
# Usage: scripts/fuzz.sh [DURATION [NAME_REGEXP]]
# Runs every native fuzz target, or those whose name matches, for DURATION (10m) each. JOBS targets
# (one per CPU) run at once, with WORKERS (1) each. go test saves a failing input in the package's
# testdata/fuzz, where it becomes a regression test. Each result has the largest process's peak RSS.
set -euo pipefail
cd -- "$(dirname -- "$0")/.."
export DURATION=${1:-10m} WORKERS=${WORKERS:-1}

# run_target PACKAGE_DIRECTORY NAME
run_target() {
  local output
  if output=$(command time --format='peak RSS %M KiB' go test "$1" -run '^$' -fuzz "^$2\$" \
    -fuzztime "$DURATION" -fuzzminimizetime 1x -parallel "$WORKERS" 2>&1); then
    echo "ok $1 $2: $(grep '^fuzz: elapsed' <<<"$output" | tail --lines=1), $(tail --lines=1 <<<"$output")"
  else
    echo "FAILED $1 $2: $(tail --lines=60 <<<"$output")"
    return 1
  fi
}
export -f run_target

targets=$(grep --recursive --include='*_test.go' --only-matching '^func Fuzz[A-Za-z0-9_]*' ./cmd ./internal ./test |
  sed 's|/[^/]*:func | |' | awk -v pattern="${2:-.}" '$2 ~ pattern')
if [[ -z $targets ]]; then
  echo "$0: no fuzz target matches '${2:-.}'" >&2
  exit 2
fi
xargs --max-args=2 --max-procs="${JOBS:-$(nproc)}" bash -c 'run_target "$@"' run_target <<<"$targets"
