package servers_test

import (
	"flag"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
	"twindisk/test/servers"
)

const nodeA, nodeB = pairtest.A, pairtest.B

// bench/migration.sh sets these.
var (
	isLong         = flag.Bool("long", false, "inject every fault at every step of a migration")
	loadFlags      = flag.String("load", "--volumes 2 --rate 200 --touched 8MiB", "the `flags` of twindisk-guest beside the migrations")
	migrationCount = flag.Int("migrations", 2, "the `number` of migrations of each guest, which must be even")
	idleVMCount    = flag.Int("vms", 0, "the `number` of further Linux guests on the servers that are rebooted")
)

func TestMain(m *testing.M) {
	flag.Parse()
	pairtest.WaitTimeout += time.Duration(*idleVMCount) * 10 * time.Second
	pairtest.RunTests(m)
}

func runForEachHook(t *testing.T, test func(t *testing.T, hook servers.Hook)) {
	t.Parallel()
	for _, hook := range []servers.Hook{servers.Libvirt, servers.QEMU} {
		t.Run(string(hook), func(t *testing.T) {
			t.Parallel()
			test(t, hook)
		})
	}
}

// checkedFilesScript has two processes that each write and sync a file, and then read it and an earlier one again.
const checkedFilesScript = `
	echo booted
	mke2fs /dev/vda >/dev/null
	mount -t ext4 -o errors=remount-ro /dev/vda /mnt
	check() {
		for index in $(seq 0 100000); do
			name=$1-$((index % 16))
			head -c 64k /dev/urandom >/tmp/$name
			dd if=/tmp/$name of=/mnt/$name bs=64k conv=fsync status=none
			for name in $name $1-$((RANDOM % (index < 16 ? index + 1 : 16))); do
				dd if=/mnt/$name bs=64k iflag=direct status=none | cmp - /tmp/$name
			done
			echo checked
		done
	}
	check 0 &
	check 1`

// waitForChecks waits until the guest called name, which runs checkedFilesScript, makes progress on node.
// It requires that the guest has not rebooted, and has seen no error.
func waitForChecks(t *testing.T, p *servers.Pair, node block.NodeID, name string) {
	t.Helper()
	expectedCount := strings.Count(p.ReadConsole(node, name), "checked") + 6
	p.WaitUntil("the guest "+name+" checks its files on node "+node.String(), func() bool {
		requireNoErrors(t, p, name)
		return strings.Count(p.ReadConsole(node, name), "checked") >= expectedCount
	})
}

// requireNoMatchingLine ignores case. Unlike require.NotRegexp, it prints only the first line that matches pattern.
func requireNoMatchingLine(t *testing.T, pattern, consoles string) {
	t.Helper()
	require.Empty(t, regexp.MustCompile("(?i).*(?:"+pattern+").*").FindString(consoles), "a guest has printed an error")
}

func requireNoErrors(t *testing.T, p *servers.Pair, name string) {
	t.Helper()
	consoles := p.ReadConsole(nodeA, name) + p.ReadConsole(nodeB, name)
	requireNoMatchingLine(t, "error|differ|cmp:|dd:|exit status|panic|not a head", consoles)
	require.LessOrEqual(t, strings.Count(consoles, "booted"), 1)
}

// waitUntilHealthy waits until neither node has a problem.
func waitUntilHealthy(p *servers.Pair) {
	p.WaitUntil("the pair is healthy", func() bool {
		_, isInSync := p.IsInSync()
		return isInSync && len(p.GetStatus(nodeA).Problems)+len(p.GetStatus(nodeB).Problems) == 0
	})
}

func waitForProblem(p *servers.Pair, node block.NodeID, phrase string) {
	p.WaitUntil("a problem has the phrase "+phrase, func() bool {
		return strings.Contains(strings.Join(p.GetStatus(node).Problems, "\n"), phrase)
	})
}
