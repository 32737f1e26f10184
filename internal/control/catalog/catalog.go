// Package catalog keeps a pair's list of volumes, and makes a node's volumes and their files match it.
//
// It has three layers, each of which embeds the previous one:
//
//	imageSet   finds each image by its identity (image.go), and refuses one that is foreign (ownership.go, acceptance.go),
//	           shares bytes with another (overlap.go), does not fit (space.go) or has lost its adoption (origin.go)
//	volumeSet  opens (open.go, unfinished.go), creates and resizes (converge.go, growth.go) and deletes (deletion.go)
//	           local volumes, and stores the catalog (volumes.go)
//	Catalog    loads it (load.go), runs the operator's commands (change.go), and merges it with the peer's at each
//	           connection (protocol.go, merge.go, rejoin.go)
//
// Three invariants protect data. Only a tombstone deletes a volume. A volume's files exist before the stored
// catalog lists it, and are removed after its tombstone is durable. Guests see a new range only in a second
// change, after every replica that the witness lists has stored the first.
package catalog

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
	"twindisk/internal/platform/store"
	replicas "twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

// Entry describes one volume.
type Entry = metadata.CatalogEntry

// Creation describes a new replica.
type Creation struct {
	Condition volumestate.Condition
	// ErasesImage makes the volume read as zeros. Otherwise the image keeps its bytes.
	ErasesImage bool
	// HasForeignContent means that an operator has accepted the image. The resync keeps and reports its differing bytes.
	HasForeignContent bool
}

// Volume is a local volume whose files are open. Its methods run on the control loop.
type Volume interface {
	// CreateReplica initializes the metadata of a volume of size bytes.
	CreateReplica(t *task.Task, size int64, creation Creation) error
	// AllocateImage fills the image of a volume that was just created with written zeros.
	AllocateImage(t *task.Task) error
	// OpenReplica loads the metadata of a volume of size bytes. It never writes the image.
	OpenReplica(t *task.Task, size int64) error
	// GetHistory follows OpenReplica.
	GetHistory(t *task.Task) replicas.History
	// RunOnImage runs op, which must not change the image.
	RunOnImage(t *task.Task, op *store.Op) error
	// IsOffline reports that the image could not be opened, and that the node runs without it.
	IsOffline() bool
	// ReopenImage ends IsOffline. isReplaced is that of RecoverReplica.
	ReopenImage(t *task.Task, isReplaced bool) error
	// IsIncomplete reports that the node has not finished its first copy of the volume.
	IsIncomplete() bool
	// RecoverReplica follows OpenReplica once the image is accepted. isReplaced means that it is not the one that the metadata describes.
	RecoverReplica(t *task.Task, isReplaced bool) error
	// ResizeReplica sets the size. With isZeroed, an added range reads as zeros.
	ResizeReplica(t *task.Task, size int64, isZeroed bool) error
	// MarkIncomplete durably records that every block must be copied from the peer.
	MarkIncomplete(t *task.Task) error
	// Publish makes the node use the volume, and is repeated for each change of entry.
	Publish(entry Entry)
	// CloseReplica makes the node stop using the volume, and closes its files.
	CloseReplica(t *task.Task) error
}

// Owner is the node that uses a Catalog. Its methods run on the control loop.
type Owner interface {
	// OpenFiles opens the files of entry, and returns the size of its image. It creates those that are missing, except a named image.
	// It treats image.LookupErr as an error of opening the image.
	OpenFiles(t *task.Task, entry Entry, image Image) (volume Volume, imageSize int64, err error)
	// ListMetadataPaths returns every metadata file that the volume with id can have.
	ListMetadataPaths(id uint64) []string
	// ReadImageFile returns the image and the size for which the metadata of the closed volume with id was created.
	ReadImageFile(t *task.Task, id uint64) (_ volumestate.ImageFile, sizeBytes int64, err error)
	// StoreSuperblock returns once the result of GetReference is durable.
	StoreSuperblock(t *task.Task) error
	GetTerm() uint64
	// GetRecord returns the node's membership record. holdsLease means that the witness has confirmed it, and that it lists only this node.
	GetRecord() (record membership.Record, holdsLease bool)
	// GetConnection returns the connection to the peer, or nil.
	GetConnection() *peer.Connection
	// FinishChange follows a command's change on this node and on a connected peer.
	FinishChange(t *task.Task) error
	// CheckVolumeHealth follows the opening or creation of volumes that guests may have used, before the catalog becomes trusted.
	CheckVolumeHealth()
	// HandleSlowRead is repeated while the opening of a volume waits for the read of a whole image.
	HandleSlowRead()
	// CompleteDeletedImage precedes the deletion of a volume whose image stays, and gives that the writes that only the log has.
	// path leads to the image of a closed volume, or is empty. isKept is Tombstone.KeepsImage. An error prevents the deletion.
	CompleteDeletedImage(t *task.Task, entry Entry, path string, isKept bool) error
	// HandleDeletion precedes the removal of a deleted volume's files.
	HandleDeletion(entry Entry)
	// EraseLoggedPayloads durably removes the data of the closed volumes from the log.
	EraseLoggedPayloads(t *task.Task) error
	// RemoveFromQuarantine durably removes the saved bytes of the volumes that have had name.
	RemoveFromQuarantine(t *task.Task, name string) error
}

// Options gives a Catalog its environment.
type Options struct {
	Self                               block.NodeID
	MetadataDirectory, VolumeDirectory string
	Owner                              Owner
	// Lock is held while the list of volumes changes. The caller of a method holds it; a call from the peer takes it.
	Lock      *task.Mutex
	Scheduler *task.Scheduler
	Registry  *peer.Registry
	Files     store.FileSystem
	// Stall measures the writes of the catalog file.
	Stall  *store.StallMeter
	Logger *slog.Logger
	Random *rand.Rand
}

// Catalog is one node's catalog and open volumes. It adds the commands and the protocol to a volumeSet.
// Only the control loop may use it.
type Catalog struct {
	volumeSet
	// mergeErr is why the latest merge could not give this node its volumes, such as a refused image.
	mergeErr error
	// peerRemovals holds the names of the deleted volumes whose files the peer could not remove.
	peerRemovals []string
}

// New returns a catalog that is usable after Load.
func New(options Options) *Catalog {
	c := &Catalog{}
	c.Options, c.volumes, c.abandoned = options, map[uint64]Volume{}, map[uint64]Entry{}
	c.registerHandlers()
	return c
}

// Find returns the entry of the volume with name.
func (c *imageSet) Find(name string) (Entry, bool) { return c.file.Find(name) }

// HasVolume reports whether the catalog lists the volume with id.
func (c *imageSet) HasVolume(id uint64) bool {
	_, found := c.file.FindByID(id)
	return found
}

// GetSerial returns the serial number of the volume of entry.
func (c *imageSet) GetSerial(entry Entry) string { return c.file.GetSerial(entry) }

// GetReference returns what the superblock must hold.
func (c *Catalog) GetReference() metadata.CatalogReference { return c.reference }

// ListProblems returns what keeps the node from serving.
func (c *Catalog) ListProblems() (problems []string) {
	if c.mergeErr != nil {
		problems = strings.Split(c.mergeErr.Error(), "\n")
	}
	for _, read := range c.reads {
		problems = append(problems, read.describe())
	}
	if c.IsTrusted() {
		return problems
	}
	if c.hasMissingImage {
		return append(problems, fmt.Sprintf("this node has opened no volume (%v): it rejoins once the image is back or accepted, or the primary has deleted that volume", c.distrust))
	}
	return append(problems, fmt.Sprintf("the volume catalog is unusable (%v): start the peer, which supplies it, or restore %s and restart; "+
		"`twindisk promote --force` accepts it as it is", c.distrust, c.getFilePath()))
}
