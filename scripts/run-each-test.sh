#!/bin/bash
# Usage: go test -exec scripts/run-each-test.sh PACKAGE
#
# Runs each top-level test of a test binary in its own process, several at a time.
set -euo pipefail
"$1" -test.list '^(Test|Fuzz|Example)' | GOMAXPROCS=8 xargs -P $((($(nproc) + 1) / 2)) -I NAME_OF_TEST "$@" -test.run '^NAME_OF_TEST$' | sed '/^PASS$/d'
