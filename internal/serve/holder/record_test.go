package holder

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/serve/token"
)

// makeRecord returns vmCount running VMs, each with long names and one volume of 16 queues.
func makeRecord(vmCount int) (value record) {
	for index := range vmCount {
		name, id := fmt.Sprintf("%048d", index), block.Token{1}
		fields := grantFields{
			Grant: token.Grant{VolumeID: math.MaxUint64 - uint64(index), Token: id, SaveID: id}, State: held, Name: name,
			IsExclusive: true, Stamp: id, GuestSize: 15 << 40, HasRunningQueue: true,
		}
		value.Clients = append(value.Clients, &client{
			Identity: Identity{Kind: VM, Process: Process{PID: 1<<21 + index, StartTime: 1 << 32}, VMName: name},
			Grants:   []*grant{{grantFields: fields, StopIndexes: slices.Repeat([]uint16{math.MaxUint16}, 16)}},
		})
	}
	return value
}

// BenchmarkStoreRecord stores 1,000 VMs with one volume each, as an attachment does six times.
func BenchmarkStoreRecord(b *testing.B) {
	value, stored := makeRecord(1000), make(region, regionSize)
	b.ReportAllocs()
	for b.Loop() {
		stored.storeRecord(value)
	}
}

func TestStoreEncodesOnlyWhatHasChanged(t *testing.T) {
	value, stored := makeRecord(100), make(region, regionSize)
	listEncodings := func() (encodings []*byte) {
		stored.storeRecord(value)
		for _, c := range value.Clients {
			encodings = append(encodings, &c.encoding.content[0], &c.Grants[0].encoding.content[0])
		}
		return encodings
	}
	previous := listEncodings()
	value.Clients[7].Grants[0].setState(saved)
	for index, encoding := range listEncodings() {
		require.Equal(t, index == 2*7+1, encoding != previous[index], "encoding %d", index)
	}
}

func TestStoredRecordHasEveryChange(t *testing.T) {
	value, stored, random := makeRecord(3), make(region, regionSize), rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		c := value.Clients[random.IntN(len(value.Clients))]
		g := c.Grants[random.IntN(len(c.Grants))]
		changes := []func(){
			func() { c.IsIncoming = !c.IsIncoming },
			func() { c.Snapshots = map[string]string{"a": ""} },
			func() { c.Snapshots = nil },
			func() { c.Grants = append(c.Grants[len(c.Grants)/2:], &grant{}) },
			func() { g.OpenCount++ },
			func() { g.StopIndexes = make([]uint16, random.IntN(2)) },
			func() { g.StopIndexes = nil },
			func() { value.SupersededVMs = []uint64{random.Uint64()} },
			func() { // These change in place.
				for name := range c.Snapshots {
					c.Snapshots[name] += "x"
				}
				for index := range g.StopIndexes {
					g.StopIndexes[index]++
				}
			},
		}
		changes[random.IntN(len(changes))]()
		stored.storeRecord(value)
		loaded, err := stored.loadRecord()
		require.NoError(t, err)
		require.Equal(t, string(encodeJSON(value)), string(encodeJSON(loaded)))
	}
}

func TestEachOf1024VolumesHasRoomForItsOwnVM(t *testing.T) {
	f := newFixture(t)
	f.clients = makeRecord(1024).Clients
	f.storeRecord()
	f.requireAttachment(t, source, 1)
}

func TestClientsOfRelease050KeepTheirRegion(t *testing.T) {
	f := newFixture(t)
	old, err := f.options.Volatile.Map("clients", 16+2<<20)
	require.NoError(t, err)
	const content = `{"clients":[{"kind":"vm","process":{"pid":1}}]}`
	old[0], old[16+1<<20] = 1, byte(copy(old[16+1<<20+4:], content))
	f.restartDaemon(t)
	require.True(t, f.IsKnown(source.Process))
	f.Supersede("web")
	var rewritten record
	require.NoError(t, json.Unmarshal(old[16+4:][:old[16]], &rewritten))
	require.Equal(t, []int{1, 1}, []int{len(rewritten.Clients), len(rewritten.SupersededVMs)})
}

// attachBurst opens connectionCount connections of plain tools at once, and returns the time at which each was admitted.
func (f *fixture) attachBurst(t *testing.T, connectionCount, volumeCount int) (delays []time.Duration) {
	scheduler := f.options.Scheduler
	require.NoError(t, f.runTask(func(running *task.Task) error {
		startTime := scheduler.Now()
		return task.ForEach(running, make([]int, connectionCount), connectionCount, func(running *task.Task, _ int) error {
			connectionCount--
			_, err := f.Attach(running, Identity{Kind: PlainTool}, Target{VolumeID: uint64(connectionCount % volumeCount)})
			delays = append(delays, scheduler.Now()-startTime)
			return err
		})
	}))
	return delays
}

func TestBurstOfToolsStoresNothingAndKeepsReportsShort(t *testing.T) {
	const connectionCount, volumeCount = 4000, 40
	f := newFixture(t)
	var maxGrantCount int
	f.onCall = func(running *task.Task, call token.Call) {
		maxGrantCount = max(maxGrantCount, len(call.Report.Grants))
		call.Grants[0].Token = block.Token{1} // The tools of a volume share it.
		running.Sleep(time.Millisecond)
	}
	require.Len(t, f.attachBurst(t, connectionCount, volumeCount), connectionCount)
	require.LessOrEqual(t, maxGrantCount, 2*volumeCount)
	require.Zero(t, f.region.getWord(0).Load(), "the number of stores")
	require.Len(t, f.clients, volumeCount)
	require.Empty(t, f.lastQueuedTools)
}

func TestQueuedToolsWaitForAPrimaryTogether(t *testing.T) {
	f := newFixture(t)
	f.callErr = block.ErrNotPrimary
	delays := f.attachBurst(t, 100, 1)
	require.Len(t, delays, 100)
	require.InDelta(t, f.options.IOHoldTimeout, delays[0], float64(2*retryInterval))
	require.Less(t, delays[99], 2*f.options.IOHoldTimeout)
}

// fullVolatileStore fails as XFS does, which needs free space even for a region that exists.
type fullVolatileStore struct{ store.VolatileStore }

func (fullVolatileStore) Map(string, int) ([]byte, error) { return nil, unix.ENOSPC }

func TestFailedStartKeepsRegionOfRelease050(t *testing.T) {
	volatile := store.RunDirectory{Path: t.TempDir(), BootID: "boot"}
	old, err := volatile.Map(oldRegionName, oldRegionSize)
	require.NoError(t, err)
	region(old).storeRecord(makeRecord(1))
	require.NoError(t, volatile.Unmap(old))

	_, err = mapRegion(fullVolatileStore{volatile})
	require.ErrorIs(t, err, unix.ENOSPC)
	mapped, err := mapRegion(volatile)
	require.NoError(t, err)
	loaded, err := mapped.loadRecord()
	require.NoError(t, err)
	require.Len(t, loaded.Clients, 1)
	require.NoError(t, volatile.Unmap(mapped))
}
