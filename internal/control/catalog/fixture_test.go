package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
	"twindisk/internal/platform/store"
	replicas "twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
	"twindisk/test/simulation/world"
	"twindisk/test/support/peertest"
)

const (
	catalogPath = "/metadata/catalog"
	volumeSize  = 4 * block.Size
)

var (
	catalogPaths = []string{catalogPath, catalogPath + metadata.MirrorSuffix}
	bothListed   = [2]bool{true, true}
	onlyAListed  = [2]bool{true, false}
	onlyBListed  = [2]bool{false, true}
)

// fixture is a pair of catalogs on simulated disks, whose volumes are fakes.
type fixture struct {
	*testing.T
	world *world.World
	a, b  *node
	term  uint64
}

// node implements Owner.
type node struct {
	*fixture
	*peertest.Node
	self    block.NodeID
	disk    *world.Disk
	catalog *Catalog
	// superblock is the durable reference, or nil if the superblock is blank.
	superblock    *metadata.CatalogReference
	superblockErr error
	isPromoted    bool
	record        membership.Record
	holdsLease    bool
	// volumes holds the published volumes by name.
	volumes map[string]*fakeVolume
	faults  fileFaults
	// history is that of each replica.
	history replicas.History
	// onOpen, if set, runs in each OpenFiles.
	onOpen func(t *task.Task)
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{T: t, world: world.New(seed, world.DefaultConfig()), term: 1}
	f.a = &node{fixture: f, self: block.NodeA, disk: f.world.Hosts[0].Disk}
	f.b = &node{fixture: f, self: block.NodeB, disk: f.world.Hosts[1].Disk}
	require.NoError(t, errors.Join(f.a.start(false), f.b.start(false), f.merge(bothListed)))
	return f
}

// start begins a new process, as after a power loss.
func (n *node) start(isSoleReplica bool) error {
	n.stop()
	n.world.Hosts[n.self].PowerOn()
	registry := &peer.Registry{}
	n.Node, n.volumes = peertest.Start(n.world, n.self, registry), map[string]*fakeVolume{}
	n.Cleanup(n.Scheduler.Abandon)
	n.catalog = New(Options{
		Self: n.self, MetadataDirectory: "/metadata", VolumeDirectory: "/volumes", Owner: n, Lock: &task.Mutex{}, Scheduler: n.Scheduler,
		Registry: registry, Files: faultyFiles{n.Process.FileSystem(), &n.faults}, Stall: &store.StallMeter{}, Logger: slog.New(slog.DiscardHandler), Random: n.world.Random,
	})
	return n.run(func(t *task.Task) error {
		if err := n.catalog.Load(t, n.superblock); err != nil {
			return err
		}
		if err := n.catalog.OpenVolumes(t, isSoleReplica); err != nil {
			return err
		}
		return n.StoreSuperblock(t)
	})
}

// stop cuts the power, and waits until the peer has noticed.
func (n *node) stop() {
	if host := n.world.Hosts[n.self]; host.Process() != nil {
		host.PowerOff()
		n.world.RunFor(2 * peertest.TakeoverTimeout)
	}
}

func (n *node) run(body func(t *task.Task) error) (err error) {
	n.RunTask(n.T, func(t *task.Task) { err = body(t) })
	return err
}

// merge runs on node a.
func (f *fixture) merge(listed [2]bool) error {
	peertest.WaitUntilConnected(f.T, f.a.Node, f.b.Node)
	return f.a.run(func(t *task.Task) error {
		f.a.catalog.Lock.Lock(t)
		defer f.a.catalog.Lock.Unlock()
		return f.a.catalog.Merge(t, f.a.Connection(), listed, listed)
	})
}

func getImagePath(name string) string { return "/volumes/" + name + ".img" }

func newSpec(name string) admin.VolumeSpec {
	return admin.VolumeSpec{Name: name, Size: volumeSize, Provisioning: admin.Sparse}
}

// finishChange runs begin, and shows its result to guests.
func (n *node) finishChange(begin func(t *task.Task) (Entry, error)) error {
	return n.run(func(t *task.Task) error {
		entry, err := begin(t)
		if err != nil {
			return err
		}
		return n.catalog.MarkReady(t, entry)
	})
}

func (n *node) create(spec admin.VolumeSpec) error {
	return n.finishChange(func(t *task.Task) (Entry, error) { return n.catalog.Create(t, spec) })
}

func (n *node) resize(name string, size int64) error {
	return n.finishChange(func(t *task.Task) (Entry, error) { return n.catalog.Resize(t, name, size) })
}

func (n *node) delete(name string) error {
	return n.run(func(t *task.Task) error { return n.catalog.Delete(t, name) })
}

// createWithData creates sparse volumes, and writes each one's name into it on the running nodes.
func (n *node) createWithData(names ...string) {
	for _, name := range names {
		require.NoError(n, n.create(newSpec(name)))
		n.writeData(name)
	}
}

// createNamedWithData is createWithData for the images /dev/NAME.
func (f *fixture) createNamedWithData(names ...string) {
	for _, name := range names {
		path := "/dev/" + name
		f.a.disk.SetBlock(path, 0, nil)
		f.b.disk.SetBlock(path, 0, nil)
		require.NoError(f, f.a.create(admin.VolumeSpec{Name: name, Size: volumeSize, Provisioning: admin.Thick, Paths: [2]string{path, path}}))
		f.writeData(name)
	}
}

func (f *fixture) writeData(name string) {
	for _, n := range []*node{f.a, f.b} {
		if v := n.volumes[name]; v != nil && f.world.Hosts[n.self].IsOn() {
			n.disk.SetBlock(v.image.Path, 0, []byte(name))
			n.disk.SetBlock(getStatePath(v.entry.ID), 0, []byte(name))
		}
	}
}

func (n *node) hasFile(path string) bool { return slices.Contains(n.disk.ListPaths(), path) }

func (n *node) readText(path string) string {
	content := n.disk.GetCurrentBlock(path, 0)
	return string(content[:slices.Index(content, 0)])
}

// requireData requires that the node has exactly the volumes with names, each current and with its data.
func (n *node) requireData(names ...string) {
	n.Helper()
	require.ElementsMatch(n, names, slices.Collect(maps.Keys(n.volumes)))
	for name, v := range n.volumes {
		require.Equal(n, name, n.readText(v.image.Path), "node %s", n.self)
		require.False(n, v.isOutdated, "volume %s on node %s", name, n.self)
	}
}

// replaceFile gives path a new identity, and text as its content.
func (n *node) replaceFile(path, text string) {
	size := n.disk.GetSize(path)
	n.disk.RemoveFile(path)
	n.disk.SetBlock(path, size/block.Size-1, nil)
	n.disk.SetBlock(path, 0, []byte(text))
}

// acceptImage does what AcceptImage does on a real disk.
func (n *node) acceptImage(path string) {
	require.NoError(n, n.run(func(t *task.Task) error {
		info, err := n.catalog.statFile(t, path)
		n.disk.SetBlock(GetAcceptancePath("/metadata", info), 0, nil)
		return err
	}))
}

// readFiles returns the first block of every file.
func (n *node) readFiles() map[string]string {
	files := map[string]string{}
	for _, path := range n.disk.ListPaths() {
		files[path] = string(n.disk.GetCurrentBlock(path, 0))
	}
	return files
}

func (n *node) restoreCatalog(snapshot world.DiskSnapshot) {
	for _, path := range catalogPaths {
		require.True(n, n.disk.RestoreFile(snapshot, path))
	}
}

func getStatePath(id uint64) string { return fmt.Sprintf("/metadata/volumes/%x.state", id) }

func (n *node) ListMetadataPaths(id uint64) []string { return []string{getStatePath(id)} }
func (n *node) GetTerm() uint64                      { return n.term }
func (n *node) GetConnection() *peer.Connection      { return n.Connection() }
func (n *node) FinishChange(t *task.Task) error      { return n.StoreSuperblock(t) }
func (n *node) CheckVolumeHealth()                   {}
func (n *node) HandleSlowRead()                      {}
func (n *node) HandleDeletion(Entry)                 {}

func (n *node) StoreSuperblock(t *task.Task) error {
	reference := n.catalog.GetReference()
	if t.Sleep(time.Millisecond); n.superblockErr == nil {
		n.superblock = &reference
	}
	return n.superblockErr
}

func (n *node) OpenFiles(t *task.Task, entry Entry, image Image) (Volume, int64, error) {
	if n.onOpen != nil {
		n.onOpen(t)
	}
	v := &fakeVolume{node: n, entry: entry, image: image}
	if image.LookupErr != nil {
		return nil, 0, image.LookupErr
	}
	err := t.Offload(func() (err error) {
		v.file, err = n.catalog.Files.Open(image.Path, !image.IsNamed, n.Scheduler.Executor)
		return err
	})
	return v, n.disk.GetSize(image.Path), err
}

// fakeVolume keeps a copy of its image's first block as its metadata.
type fakeVolume struct {
	node         *node
	entry        Entry
	image        Image
	file         store.File
	size         int64
	isOutdated   bool
	isIncomplete bool
}

func (v *fakeVolume) CreateReplica(t *task.Task, size int64, creation Creation) error {
	v.isOutdated = creation.Condition != volumestate.Current
	if err := v.ResizeReplica(t, size, creation.ErasesImage); err != nil {
		return err
	}
	return t.Offload(func() error { return v.node.catalog.Files.WriteFile(getStatePath(v.entry.ID), nil) })
}

func (v *fakeVolume) OpenReplica(t *task.Task, size int64) error {
	v.size = size
	if _, err := v.node.catalog.statFile(t, getStatePath(v.entry.ID)); errors.Is(err, fs.ErrNotExist) {
		v.isOutdated = true
	}
	return nil
}

func (v *fakeVolume) GetHistory(*task.Task) replicas.History { return v.node.history }

func (v *fakeVolume) RunOnImage(t *task.Task, op *store.Op) error {
	return store.RunOp(t, v.file, op)
}

func (v *fakeVolume) IsOffline() bool { return false }

func (v *fakeVolume) ReopenImage(*task.Task, bool) error { return nil }

func (v *fakeVolume) IsIncomplete() bool { return v.isIncomplete }

func (v *fakeVolume) ResizeReplica(t *task.Task, size int64, isZeroed bool) error {
	err := store.RunOp(t, v.file, &store.Op{Kind: store.Extend, Length: size})
	if err == nil && isZeroed && size > v.size {
		err = store.RunOp(t, v.file, &store.Op{Kind: store.Discard, Offset: v.size, Length: size - v.size})
	}
	if err == nil {
		v.size = size
	}
	return err
}

func (v *fakeVolume) AllocateImage(*task.Task) error { return nil }

func (n *node) RemoveFromQuarantine(*task.Task, string) error { return nil }

func (n *node) CompleteDeletedImage(*task.Task, Entry, string, bool) error { return nil }

func (n *node) EraseLoggedPayloads(*task.Task) error { return nil }

func (v *fakeVolume) MarkIncomplete(*task.Task) error {
	v.isOutdated = true
	return nil
}

func (v *fakeVolume) RecoverReplica(_ *task.Task, isReplaced bool) error {
	v.isOutdated = v.isOutdated || isReplaced
	return nil
}

func (v *fakeVolume) Publish(entry Entry) { v.entry, v.node.volumes[entry.Name] = entry, v }

func (v *fakeVolume) CloseReplica(*task.Task) error {
	if v.node.volumes[v.entry.Name] == v {
		delete(v.node.volumes, v.entry.Name)
	}
	return v.file.Close()
}

func (n *node) GetRecord() (record membership.Record, holdsLease bool) {
	record = n.record
	record.Term, record.IsForced = n.term, n.isPromoted
	return record, n.holdsLease
}

// requireKeptImage requires that the image of the former volume with entry is set aside, and holds its name.
func (n *node) requireKeptImage(entry Entry) {
	n.Helper()
	require.Equal(n, entry.Name, n.readText(fmt.Sprintf("%s.%016x.kept", getImagePath(entry.Name), entry.ID)))
}
