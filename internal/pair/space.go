package pair

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/dustin/go-humanize"

	"twindisk/internal/admin"
	"twindisk/internal/metadata"
	"twindisk/internal/peer"
	"twindisk/internal/task"
)

// This file refuses a thick volume that would fill a data directory, where sparse volumes and
// the metadata would then fail to be written. A resync is not checked: it must copy whatever fits.

const (
	// A thick volume must leave 1/reserveDivisor of the free space, up to maxReserveBytes, for the metadata.
	reserveDivisor  = 16
	maxReserveBytes = 1 << 30
	// statBlockSize is the unit of stat's st_blocks.
	statBlockSize = 512
)

// checkSpaceEverywhere checks entry on this node and on a connected peer, before either changes a file.
func (p *Pair) checkSpaceEverywhere(t *task.Task, entry metadata.CatalogEntry) error {
	s := p.session
	if err := p.checkSpace(t, entry); err != nil || s == nil || !s.IsReady() || !needsAllocation(entry) {
		return err
	}
	// The end of the session does not prevent the change.
	var refusal *peer.RemoteError
	if _, err := checkSpaceProcedure.Call(t, s.Connection, entry); errors.As(err, &refusal) {
		return errors.New(refusal.Message)
	}
	return nil
}

// checkSpace refuses entry unless it fits beside the other volumes that are being initialized.
func (p *Pair) checkSpace(t *task.Task, entry metadata.CatalogEntry) error {
	if p.options.GetFreeBytes == nil {
		return nil
	}
	requiredBytes := p.countUnallocated(t, entry)
	if requiredBytes == 0 {
		return nil
	}
	var promisedBytes, freeBytes int64
	for _, other := range p.catalog.Without(entry.Name).Volumes {
		promisedBytes += p.countUnallocated(t, other)
	}
	directory := p.options.VolumeDirectory
	if err := t.Offload(func() (err error) { freeBytes, err = p.options.GetFreeBytes(directory); return err }); err != nil {
		return fmt.Errorf("read the free space of %s on node %s: %w", directory, p.options.Self, err)
	}
	if usableBytes := max(0, freeBytes-min(freeBytes/reserveDivisor, maxReserveBytes)-promisedBytes); requiredBytes > usableBytes {
		return fmt.Errorf("not enough space on node %s: thick volume %s needs %s in %s, which can spare %s: choose a smaller size, or --sparse for a new volume",
			p.options.Self, entry.Name, humanize.IBytes(uint64(requiredBytes)), directory, humanize.IBytes(uint64(usableBytes)))
	}
	return nil
}

func needsAllocation(entry metadata.CatalogEntry) bool {
	return entry.Provisioning == admin.Thick && entry.ReadySize < entry.Size
}

// countUnallocated returns the bytes that the initialization of entry has yet to allocate in this node's data directory.
func (p *Pair) countUnallocated(t *task.Task, entry metadata.CatalogEntry) int64 {
	if !needsAllocation(entry) || entry.Paths[p.options.Self] != "" {
		return 0
	}
	allocatedBytes := entry.ReadySize
	if info, err := p.statImage(t, entry); err == nil { // A new volume has no image yet.
		allocatedBytes = max(allocatedBytes, info.Sys().(*syscall.Stat_t).Blocks*statBlockSize)
	}
	return max(0, entry.Size-allocatedBytes)
}
