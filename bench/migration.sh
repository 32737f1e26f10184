#!/bin/bash
# Runs the long forms of the migration tests, as root, and prints their measurements.
#
# Usage: migration.sh pause|faults|reboots
#
#   pause    two Linux guests, one on each protocol, migrate MIGRATIONS (40) times beside the load PROFILE (peak)
#   faults   each fault at each step of a migration, in both directions
#   reboots  both servers are rebooted in turn under VMS (40) Linux guests
#
# HOOK selects libvirt-domains or qemu-vms. The default is both, in turn. The volumes are in TMPDIR.
set -euo pipefail
cd "$(dirname "$0")/.."

case ${1:-} in
pause) arguments=(-parallel 1 -run "BackAndForth/${HOOK:-}" -load "--touched 256MiB --threads 2 --profile ${PROFILE:-peak}" -migrations "${MIGRATIONS:-40}") ;;
faults) arguments=(-parallel 4 -run AfterAFaultInAMigration -long) ;;
reboots) arguments=(-parallel 1 -run "RebootedInTurn/${HOOK:-}" -vms "$((${VMS:-40} - 3))") ;;
*) echo "usage: migration.sh pause|faults|reboots" >&2 && exit 2 ;;
esac
make --silent build
TWINDISK_TEST_PROGRAMS=$PWD/bin go test ./test/servers -count 1 -timeout 2h -v "${arguments[@]}" | grep -v '^=== '
