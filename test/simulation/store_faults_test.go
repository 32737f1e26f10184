package simulation

import (
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// This file has the faults that change a node's metadata or its whole store.

// backup is a snapshot of one node's disk.
type backup struct {
	snapshot world.DiskSnapshot
	time     time.Duration
	// isComplete means that the node was in sync, and so had missed no write.
	isComplete bool
	// openBlocks holds the blocks whose records may have been open.
	openBlocks []*blockState
}

func (r *checkedRun) takeBackup(id block.NodeID) backup {
	b := backup{snapshot: r.Hosts[id].Disk.TakeSnapshot(), time: r.Now(), isComplete: r.isInSync()}
	b.openBlocks = slices.DeleteFunc(slices.Clone(r.oracle.allBlocks), func(b *blockState) bool {
		return len(b.open) == 0 && !b.copies[id].isStale && !b.copies[id].isReopened
	})
	if n := &r.oracle.nodes[id]; n.hasLostStore || n.rolledBackTo > 0 {
		b.time, b.isComplete = n.rolledBackTo, false
	}
	r.backups[id] = append(r.backups[id], b)
	return b
}

// restoreStore returns every file of the stopped node id to the state of b.
func (r *checkedRun) restoreStore(id block.NodeID, b backup) {
	if b.time == 0 {
		r.wipeStore(id, true) // Its named images may have other identities, which only an operator can accept.
		return
	}
	r.replaceStore(id, b, func() { r.Hosts[id].Disk.Restore(b.snapshot) })
}

// restoreMetadata is like restoreStore for images on other disks, which keep their content.
func (r *checkedRun) restoreMetadata(id block.NodeID, b backup) {
	r.replaceStore(id, b, func() {
		for _, path := range slices.Concat(r.listMetadataPaths(id), b.snapshot.ListPaths()) {
			if strings.HasPrefix(path, metadataDirectory) && !r.Hosts[id].Disk.RestoreFile(b.snapshot, path) {
				r.Hosts[id].Disk.RemoveFile(path)
			}
		}
	})
}

// wipeStore gives the stopped node id an empty data directory. Its named images are zeroed, or keep their content.
func (r *checkedRun) wipeStore(id block.NodeID, zeroesNamedImages bool) {
	disk := r.Hosts[id].Disk
	r.replaceStore(id, backup{}, func() {
		for _, path := range disk.ListPaths() {
			if !slices.Contains(r.namedVolumes, r.getVolume(id, path)) {
				disk.RemoveFile(path)
			} else if zeroesNamedImages {
				disk.ZeroFile(path)
			}
		}
	})
}

func (r *checkedRun) replaceStore(id block.NodeID, b backup, replace func()) {
	r.Tracef("%s: the store returns to the state of %v", id, b.time)
	hadLostMetadata := r.oracle.nodes[id].hasLostMetadata()
	replace()
	r.oracle.noteStoreLoss(id, b)
	for _, d := range r.oracle.recordDamage(id) {
		d.isReplacement, d.isExcused = true, !b.isComplete || d.wasOpen || hadLostMetadata || r.oracle.mayNeedOperator
	}
}

// fileDamage is a kind of damage to a metadata file.
type fileDamage string

const (
	flippedFile   fileDamage = "flipped"
	truncatedFile fileDamage = "truncated"
	zeroedFile    fileDamage = "zeroed"
	missingFile   fileDamage = "missing"
	staleFile     fileDamage = "stale"
	// exchangedFile exchanges two metadata files.
	exchangedFile fileDamage = "exchanged"
)

var fileDamages = []fileDamage{flippedFile, truncatedFile, zeroedFile, missingFile, staleFile, exchangedFile}

// damageFiles damages the metadata files at paths on node id. Only flippedFile is possible while it runs.
func (r *checkedRun) damageFiles(id block.NodeID, kind fileDamage, paths ...string) {
	disk, b := r.Hosts[id].Disk, drawElement(r.simulation, r.backups[id])
	r.Tracef("%s: the files %q are %s, with a backup of %v", id, paths, kind, b.time)
	for _, path := range paths {
		switch kind {
		case flippedFile:
			r.flipFileBit(disk, path)
		case truncatedFile:
			disk.TruncateFile(path, drawElement(r.simulation, []int64{0, r.Random.Int64N(disk.GetSize(path) + 1)}))
		case zeroedFile:
			disk.ZeroFile(path)
		case missingFile:
			disk.RemoveFile(path)
		case staleFile:
			disk.RestoreFile(b.snapshot, path)
		}
	}
	if kind == exchangedFile {
		disk.ExchangeFiles(paths[0], paths[1])
	}
	if kind != staleFile {
		b.time = 0
	}
	r.oracle.noteMetadataDamage(id, b.time, paths...)
}

// flipFileBit inverts a bit among the bytes of a file that are in use.
func (r *checkedRun) flipFileBit(disk *world.Disk, path string) {
	indexes := disk.ListDataBlocks(path)
	if len(indexes) == 0 {
		return
	}
	index, size := drawElement(r.simulation, indexes), disk.GetSize(path)
	content := slices.Clone(disk.GetCurrentBlock(path, index))
	offset := r.Random.IntN(block.Size)
	for content[offset] == 0 {
		offset = r.Random.IntN(block.Size)
	}
	content[offset] ^= 1 << r.Random.IntN(8)
	r.Tracef("byte %d of block %d of %s is flipped", offset, index, path)
	disk.SetBlock(path, index, content)
	disk.TruncateFile(path, size)
}

// runClone runs a copy of the running node id beside it while during runs. The guests require that it answers no request.
func (r *checkedRun) runClone(id block.NodeID, during func()) {
	clone := r.Hosts[id].Clone()
	r.startOn(clone)
	during()
	clone.PowerOff()
}
