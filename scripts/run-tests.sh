#!/bin/bash
# Runs the tests of PACKAGES (default: ./...), and passes its arguments to `go test`.
#
# Most tests wait for real timeouts, and suffer from a busy machine. So the simulator, the models
# and the fault points, which need only CPU time, run before them. So do the compiler, test/pairtest,
# which builds the programs, and CONCURRENT_COMMAND, if that is set.
# The tests start hundreds of pairs, whose syncs would saturate one disk, so most keep their files in
# TMPFS_DIRECTORY (default: /dev/shm). Those in disk_packages and test/knownbugs use TMPDIR.
# Two packages run last, one at a time: test/servers emulates dozens of guests, and some expected
# failures fill a disk's queue or a CPU on purpose.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly go=${GO:-go}
read -ra patterns <<<"${PACKAGES:-./...}"
cpu_count=$(nproc)
packages=$("$go" list "${patterns[@]}")
simulator_packages=() batch_packages=() disk_packages=() system_packages=() slow_unit_packages=() unit_packages=() exclusive_packages=()
for package in $packages; do
	case $package in
	*/test/simulation) simulator_packages+=("$package") ;;
	*/spec | */spec/* | */test/simulation/* | */test/faultpoint | */test/pairtest) batch_packages+=("$package") ;;
	*/test/servers | */test/knownbugs) exclusive_packages+=("$package") ;;
	*/test/campaign | */test/race | */platform/store | */storage/wal) disk_packages+=("$package") ;;
	*/test/*) system_packages+=("$package") ;;
	*/witness/server | */packaging/hooks) slow_unit_packages+=("$package") ;;
	*) unit_packages+=("$package") ;;
	esac
done

readonly command=("$go" test -count 1 -vet off -timeout 40m) in_memory=(env "TMPDIR=${TMPFS_DIRECTORY:-/dev/shm}")
exit_status=0 exec_flag=() job_pids=()

start_job() {
	# A background command would otherwise ignore Ctrl-C.
	env --default-signal=INT "$@" &
	job_pids+=($!)
}

# Usage: finish_phase DESCRIPTION
finish_phase() {
	local pid
	for pid in "${job_pids[@]}"; do
		wait "$pid" || exit_status=1
	done
	job_pids=()
	echo "$1 ended after $SECONDS s"
}

# Otherwise each command would compile the dependencies. `make lint` runs go vet.
"$go" list -export "${patterns[@]}" >/dev/null
start_job nice "$go" list -export -test -f '{{/* No output. */}}' "${patterns[@]}"
if [[ ${CONCURRENT_COMMAND:-} ]]; then
	start_job nice sh -c "$CONCURRENT_COMMAND"
fi
if ((${#batch_packages[@]})); then
	start_job "${command[@]}" "${batch_packages[@]}" "$@"
fi
if ((${#simulator_packages[@]})); then
	# Its tests run one after another, and most use one CPU. The arguments may hold a -run of their own.
	(($#)) || exec_flag=(-exec "$PWD/scripts/run-each-test.sh")
	"${command[@]}" "${exec_flag[@]}" "${simulator_packages[@]}" "$@" || exit_status=1
fi
finish_phase "The CPU-bound phase"

if ((${#disk_packages[@]})); then
	start_job "${command[@]}" -p 1 "${disk_packages[@]}" "$@"
fi
# Each of these packages runs one pair per CPU, so more of them at once would only overload the machine.
if ((${#system_packages[@]})); then
	"${in_memory[@]}" "${command[@]}" -p $((cpu_count < 8 ? 1 : 2)) "${system_packages[@]}" "$@" || exit_status=1
fi
# These mostly wait, and few start a pair. The slowest come first.
unit_packages=("${slow_unit_packages[@]}" "${unit_packages[@]}")
if ((${#unit_packages[@]})); then
	"${in_memory[@]}" "${command[@]}" -p $((cpu_count < 8 ? 1 : cpu_count < 16 ? 2 : 4)) "${unit_packages[@]}" "$@" || exit_status=1
fi
finish_phase "The real-time phase"

for package in "${exclusive_packages[@]}"; do
	case $package in
	*/test/servers) "${in_memory[@]}" "${command[@]}" "$package" "$@" ;;
	*) "${command[@]}" "$package" "$@" ;;
	esac || exit_status=1
done
finish_phase "The last phase"
exit $exit_status
