package e2e_test

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

// writerScript writes, syncs and checks files on ext4 until it receives a line. It then
// prints the longest interval between two files, in hundredths of a second.
const writerScript = `
	mount -t ext4 /dev/vda /mnt
	(
		index=0 longest=0 previous=
		until [ -e /tmp/stop ]; do
			index=$((index + 1))
			echo $index | dd of=/mnt/$((index % 50)) bs=16k conv=sync,fsync oflag=direct status=none
			[ "$(dd if=/mnt/$((index % 50)) bs=16k iflag=direct status=none | head -n 1)" = $index ]
			read now idle </proc/uptime
			now=${now%.*}${now#*.}
			[ $((now - ${previous:-$now})) -le $longest ] || longest=$((now - previous))
			previous=$now
			echo "wrote $index"
		done
		echo "longest interval $longest"
	) &
	read line
	touch /tmp/stop
	wait $!
	umount /mnt`

// waitForWrite waits for a file that the guest of writerScript begins after this call.
func waitForWrite(t *testing.T, vm *qemuvm.VM) {
	t.Helper()
	countWrites := func() int { return strings.Count(strings.Join(vm.Lines(), "\n"), "wrote ") }
	vm.WaitForLine(fmt.Sprintf("wrote %d", countWrites()+2))
}

func stopWriter(t *testing.T, vm *qemuvm.VM) (longestInterval time.Duration) {
	t.Helper()
	vm.SendLine("")
	hundredths, err := strconv.Atoi(vm.WaitForLine("longest interval "))
	require.NoError(t, err)
	vm.RequireSuccess()
	return time.Duration(hundredths) * 10 * time.Millisecond
}

func TestDaemonCrashesRepeatedlyUnderLinuxGuest(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1})
	p.a.formatExt4("vm00")
	vm := p.a.startVM("vm00", writerScript)
	for range selectSize(5, 20) {
		waitForWrite(t, vm)
		p.a.stop(syscall.SIGKILL)
		p.a.start()
	}
	t.Logf("longest stall: %v", stopWriter(t, vm))
	p.requireIdenticalCopies()
	p.b.checkExt4("vm00")
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	volumeCount := selectSize(4, 40)
	p := startPair(t, cluster.Options{Volumes: volumeCount, VolumeSize: selectSize[int64](64*mib, 100<<30)})
	p.a.runCommand("volume", "create", "linux", "--size", "64MiB")
	p.a.formatExt4("linux")
	vm := p.a.startVM("linux", writerScript)
	waitForWrite(t, vm)
	guests := p.a.startLoad(volumeCount, "--reconnect")
	guests.WaitForSeconds(selectSize(0, 5))
	for _, n := range []*node{p.b, p.a} {
		signalTime := time.Now()
		n.stop(syscall.SIGTERM)
		exitDelay := time.Since(signalTime)
		n.start()
		startDelay := time.Since(signalTime)
		p.a.waitUntilServing()
		serveDelay := time.Since(signalTime)
		require.Same(t, p.a, p.waitForSync(), "the VMs' node changed")
		t.Logf("node %s, after SIGTERM: exit %v, started %v, primary serves %v, in sync %v", n.settings.Node, exitDelay, startDelay, serveDelay, time.Since(signalTime))
		waitForWrite(t, vm)
		guests.WaitForSeconds(selectSize(1, 3))
	}
	result := guests.Finish()
	require.GreaterOrEqual(t, result.Reconnects, int64(volumeCount))
	t.Logf("longest stall: %.0f ms for the simulated guests, %v for Linux in QEMU", result.LongestStallMs, stopWriter(t, vm))
	p.requireIdenticalCopies()
	p.b.checkExt4("linux")
}

// crashWithPendingWrites kills node a while the writes of data, one for each 4 KiB, wait for
// the paused secondary, and later reads have overtaken the first of them. It returns their results.
func crashWithPendingWrites(p *pair, d disk, data []byte) (results []chan error) {
	p.b.sendSignal(syscall.SIGSTOP)
	defer p.b.sendSignal(syscall.SIGCONT)
	pairtest.WaitUntil(p.t, "node b is paused", func() bool {
		return strings.Contains(pairtest.ReadText(fmt.Sprintf("/proc/%d/stat", p.b.getPID())), ") T ")
	})
	const admittedBytes = 96 * kib // A later request may wait for the volume's admission window.
	var readResults []chan error
	for offset := 0; offset < len(data); offset += 4 * kib {
		results = append(results, d.submit(client.Request{Op: client.OpWrite, Offset: int64(offset), Data: data[offset:][:4*kib]}))
		if offset%(32*kib) == 0 && offset < admittedBytes {
			readResults = append(readResults, d.submit(client.Request{Op: client.OpRead, Offset: 32 * mib, Data: make([]byte, 512)}))
		}
	}
	for _, result := range readResults {
		require.NoError(p.t, d.waitForResult(result))
	}
	p.a.stop(syscall.SIGKILL)
	for _, result := range results {
		require.Empty(p.t, result, "a write completed without the secondary")
	}
	return results
}

func TestDaemonCrashesWithPendingRequests(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 1, Configure: setLongTimeouts})
	d := p.a.openDisk(client.VhostUser, "vm00", client.Options{ReconnectTimeout: pairtest.WaitTimeout})
	data := pairtest.GenerateData(1, 128*4*kib)
	results := crashWithPendingWrites(p, d, data)
	time.Sleep(time.Second)
	p.a.start()
	for _, result := range results {
		require.NoError(t, d.waitForResult(result))
	}
	d.requireContent(0, data) // The client fails after a second completion of any request.
	p.requireIdenticalCopies()
}

func TestStaleGuestsOutliveTakeoverAndFailback(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 2, Configure: func(settings *config.Node) {
		settings.PeerTimeout, settings.TakeoverTimeout = 4*time.Second, 8*time.Second
	}})
	vm := p.a.startVM("vm01", `while dd if=/dev/urandom of=/dev/vda bs=4k count=128 oflag=direct status=none; do echo written; done`)
	vm.WaitForLine("written")
	staleDisk := p.a.openDisk(client.VhostUser, "vm00", client.Options{ReconnectTimeout: time.Hour})
	p.waitForSync()
	results := crashWithPendingWrites(p, staleDisk, pairtest.GenerateData(1, 128*4*kib))
	restartTime := time.Now().Add(selectSize(0, 90*time.Second))
	p.b.waitUntilServing()
	newData, volumes := pairtest.GenerateData(2, 128*4*kib), []string{"vm00", "vm01"}
	for _, volume := range volumes {
		d := p.b.openNBD(volume)
		d.writeAndFlush(0, newData)
		d.Abort()
	}
	time.Sleep(time.Until(restartTime))
	p.a.start()
	require.Same(t, p.b, p.waitForSync())
	p.a.runCommand("switchover")
	require.Same(t, p.a, p.waitForSync())

	for _, volume := range volumes {
		pairtest.WaitUntil(t, "the stale guest of "+volume+" is refused", func() bool {
			for line := range strings.Lines(p.a.readLog()) {
				if strings.Contains(line, "volume="+volume) && strings.Contains(line, "attached before the last failover") {
					return true
				}
			}
			return false
		})
		p.a.openNBD(volume).requireContent(0, newData)
	}
	for _, result := range results {
		require.Empty(t, result, "a stale write was answered")
	}
	// A restarted VM attaches although the stale one keeps reconnecting.
	pairtest.WaitUntil(t, "a new guest attaches", func() bool {
		d, err := client.Open(client.NodeTarget(client.VhostUser, p.a.directory, "vm01"), client.Options{})
		if err == nil {
			defer d.Close()
			disk{d, t}.requireContent(0, newData)
		}
		return err == nil
	})
	p.requireIdenticalCopies()
}
