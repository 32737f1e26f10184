#!/bin/bash
# Runs the tests of PACKAGES (default: ./...), and passes its arguments to `go test`.
#
# Most tests wait for real timeouts, and suffer from a busy machine. So the simulator, the models
# and the fault points, which need only CPU time, run before them.
# The tests start hundreds of pairs, whose syncs would saturate one disk, so most keep their files in
# TMPFS_DIRECTORY (default: /dev/shm). Those in disk_packages and exclusive_packages use TMPDIR.
# Two packages run last, one at a time: test/servers emulates dozens of guests, and some expected
# failures fill a disk's queue or a CPU on purpose.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly go=${GO:-go}
read -ra patterns <<<"${PACKAGES:-./...}"
cpu_count=$(nproc)
packages=$("$go" list "${patterns[@]}")
simulator_packages=() batch_packages=() disk_packages=() system_packages=() unit_packages=() exclusive_packages=()
for package in $packages; do
	case $package in
	*/test/simulation) simulator_packages+=("$package") ;;
	*/spec | */spec/* | */test/simulation/* | */test/faultpoint) batch_packages+=("$package") ;;
	*/test/servers | */test/knownbugs) exclusive_packages+=("$package") ;;
	*/test/campaign | */test/race | */platform/store | */storage/wal) disk_packages+=("$package") ;;
	*/test/*) system_packages+=("$package") ;;
	*) unit_packages+=("$package") ;;
	esac
done
memory_packages=("${system_packages[@]}" "${unit_packages[@]}")

# Otherwise both commands would compile the dependencies. `make lint` runs go vet.
"$go" list -export "${patterns[@]}" >/dev/null
readonly command=("$go" test -count 1 -vet off -timeout 40m)
exit_status=0 exec_flag=()
if ((${#batch_packages[@]})); then
	# A background command would otherwise ignore Ctrl-C.
	env --default-signal=INT "${command[@]}" "${batch_packages[@]}" "$@" &
fi
if ((${#simulator_packages[@]})); then
	# Its tests run one after another, and most use one CPU. The arguments may hold a -run of their own.
	(($#)) || exec_flag=(-exec "$PWD/scripts/run-each-test.sh")
	"${command[@]}" "${exec_flag[@]}" "${simulator_packages[@]}" "$@" || exit_status=1
fi
if ((${#batch_packages[@]})); then
	wait $! || exit_status=1
fi
# Each package runs one test per CPU, so more packages at once would only overload the machine.
readonly in_memory=(env "TMPDIR=${TMPFS_DIRECTORY:-/dev/shm}")
if ((${#disk_packages[@]})); then
	env --default-signal=INT "${command[@]}" -p 1 "${disk_packages[@]}" "$@" &
fi
if ((${#memory_packages[@]})); then
	"${in_memory[@]}" "${command[@]}" -p $((cpu_count < 8 ? 1 : 2)) "${memory_packages[@]}" "$@" || exit_status=1
fi
if ((${#disk_packages[@]})); then
	wait $! || exit_status=1
fi
if ((${#exclusive_packages[@]})); then
	"${command[@]}" -p 1 "${exclusive_packages[@]}" "$@" || exit_status=1
fi
exit $exit_status
