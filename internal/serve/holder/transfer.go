package holder

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/token"
)

const (
	savedStateVersion = 1
	// maxSavedVolumeCount keeps a savedState below 8 KiB.
	maxSavedVolumeCount = 64
)

// ErrNotLoaded refuses an incoming VM that uses a disk without a Load.
var ErrNotLoaded = errors.New("the VM's saved state has no save IDs, so its volumes may have changed: boot it instead, " +
	"or if none was written since the save, run `twindisk volume allow-restore` and restore it again")

// ErrQueueNotStopped refuses a save that would have a wrong queue position, and so repeat one request and miss another.
var ErrQueueNotStopped = errors.New("the VM was paused while a vhost-user disk was disconnected: " +
	"let it run until that has reconnected, and try again")

// savedState is the node's part of a migration stream or a save file. It holds no token.
type savedState struct {
	Version int           `json:"version"`
	Volumes []savedVolume `json:"volumes"`
}

type savedVolume struct {
	ID     uint64       `json:"id"`
	SaveID token.SaveID `json:"save_id"`
	// Size is the capacity in bytes that the guest knows.
	Size int64 `json:"size"`
}

// PrepareTransfer precedes both Save and Load, while the VM is stopped. For a VM that awaits no Load, it flushes the
// volumes, stores their save IDs and offers the attachments. Save does none of that, because QEMU ignores its error.
func (r *Registry) PrepareTransfer(t *task.Task, process Process) error {
	c := r.findClient(process)
	if c == nil || c.IsIncoming {
		return nil
	}
	c.callLock.Lock(t)
	defer c.callLock.Unlock()
	if err := r.claimVolumes(t, c); err != nil {
		return err
	}
	grants := c.listGrants(held)
	if c.Kind != VM || len(grants) == 0 {
		return nil
	}
	if len(grants) > maxSavedVolumeCount {
		return fmt.Errorf("the VM has %d volumes, and at most %d can be saved", len(grants), maxSavedVolumeCount)
	}
	if slices.ContainsFunc(grants, func(g *grant) bool { return g.HasRunningQueue }) {
		return ErrQueueNotStopped
	}
	startTime := r.options.Scheduler.Now()
	var proposals []token.Grant
	for _, g := range grants {
		g.SaveID = token.SaveID{}
		proposals = append(proposals, token.Grant{VolumeID: g.VolumeID, Token: g.Token, SaveID: r.drawID()})
	}
	// From here on the VM must claim before it continues, even if the reply never arrives.
	setStates(grants, saved)
	r.storeRecord()
	stored, err := r.callPrimary(t, c, token.Save, proposals)
	if isRefusal(err) {
		r.loseGrant(c, grants[0], err)
	}
	for index, result := range stored {
		grants[index].SaveID, grants[index].Size = result.SaveID, cmp.Or(grants[index].GuestSize, result.Size)
	}
	r.storeRecord()
	if err == nil {
		r.logStep(c, "offered", startTime)
	}
	return err
}

// logStep shows what the node adds to the pause of a migration.
func (r *Registry) logStep(c *client, step string, startTime time.Duration) {
	r.options.Logger.Info("a VM has "+step+" its volumes", "vm", c.VMName, "duration", r.options.Scheduler.Now()-startTime)
}

// Save returns the state for Load. It needs a successful PrepareTransfer, and no request of the VM since.
func (r *Registry) Save(process Process) ([]byte, error) {
	state := savedState{Version: savedStateVersion}
	if c := r.findClient(process); c != nil {
		for _, g := range c.listUsedGrants() {
			if g.State != saved || g.SaveID.IsZero() {
				return nil, fmt.Errorf("volume %016x of process %d has no save ID", g.VolumeID, process.PID)
			}
			state.Volumes = append(state.Volumes, savedVolume{ID: g.VolumeID, SaveID: g.SaveID, Size: g.Size})
		}
	}
	return json.Marshal(state)
}

// Load fails unless the VM's volumes are those of data, unchanged and free for a claim. It does not claim them, so the
// source of a migration can still resume.
func (r *Registry) Load(t *task.Task, identity Identity, data []byte) error {
	if identity.Kind != VM {
		return fmt.Errorf("process %d is a client of kind %q, expected a VM", identity.Process.PID, identity.Kind)
	}
	c, err := r.admitClient(identity)
	if err != nil {
		return err
	}
	c.callLock.Lock(t)
	defer c.callLock.Unlock()
	grants, startTime := c.listUsedGrants(), r.options.Scheduler.Now()
	proofs, err := parseSavedState(data, grants)
	if err == nil && len(proofs) > 0 {
		_, err = r.callPrimary(t, c, token.Load, proofs)
	}
	switch {
	case c.isLostVM():
		return block.ErrFenced
	case err != nil && !c.IsIncoming && len(grants) > 0: // Its memory has been replaced, and it does not exit.
		r.loseGrant(c, grants[0], err)
	case err == nil:
		setStates(grants, refused)
		for _, proof := range proofs {
			g := c.findGrant(proof.VolumeID)
			g.Grant, g.GuestSize, g.AcceptsAnyIndex = proof, proof.Size, true
			g.setState(loaded)
		}
		c.IsIncoming = false
		r.storeRecord()
		r.logStep(c, "loaded", startTime)
	}
	return err
}

// listUsedGrants omits the volumes that the client only reads, or has closed.
func (c *client) listUsedGrants() []*grant {
	return c.listGrants(opening, held, lost, standby, loaded, saved, imported)
}

// parseSavedState returns grants with their save IDs and sizes. It omits an NBD disk that a restored VM had not owned.
func parseSavedState(data []byte, grants []*grant) ([]token.Grant, error) {
	var state savedState
	if err := json.Unmarshal(data, &state); err != nil {
		return nil, fmt.Errorf("parse the VM's saved state: %w", err)
	}
	if state.Version != savedStateVersion {
		return nil, fmt.Errorf("the VM's saved state has version %d, expected %d", state.Version, savedStateVersion)
	}
	var proofs []token.Grant
	for _, g := range grants {
		index := slices.IndexFunc(state.Volumes, func(volume savedVolume) bool { return volume.ID == g.VolumeID })
		if index < 0 && g.UsesNBD && !g.NeedsToken && g.State == standby {
			continue
		}
		if index < 0 {
			return nil, fmt.Errorf("the VM was not saved with volume %016x", g.VolumeID)
		}
		proof := g.Grant
		proof.SaveID, proof.Size = state.Volumes[index].SaveID, state.Volumes[index].Size
		proofs = append(proofs, proof)
	}
	if len(proofs) != len(state.Volumes) {
		return nil, fmt.Errorf("the VM was saved with %d volumes, and now has %d of them", len(state.Volumes), len(proofs))
	}
	return proofs, nil
}

// Claim precedes the start of a VM's queues. It takes the volumes of a saved or loaded VM, and waits for a primary
// without a timeout. A VM that is refused is killed. A Device claims by itself, at the first request.
func (r *Registry) Claim(t *task.Task, process Process) error {
	c := r.findClient(process)
	if c == nil {
		return errExited
	}
	c.callLock.Lock(t)
	defer c.callLock.Unlock()
	return r.claimVolumes(t, c)
}

// claimVolumes needs the client's callLock.
func (r *Registry) claimVolumes(t *task.Task, c *client) error {
	if err := r.loadAllowedGrants(c); err != nil {
		return err
	}
	for !c.isLostVM() {
		grants := c.listGrants(loaded, saved)
		if len(grants) == 0 {
			return nil
		}
		if faultpoint.IsActive("claim-each-volume-alone") {
			grants = grants[:1]
		}
		var proofs []token.Grant
		for _, g := range grants {
			proofs = append(proofs, g.Grant)
		}
		op, startTime := token.Claim, r.options.Scheduler.Now()
		if faultpoint.IsActive("token-at-first-request") {
			op = token.OpenVM
		}
		if _, err := r.callPrimary(t, c, op, proofs); err != nil {
			if isRefusal(err) {
				r.loseGrant(c, grants[0], err)
			}
			return err
		}
		r.holdGrants(c, grants...)
		r.storeRecord()
		r.logStep(c, "claimed", startTime)
	}
	return block.ErrFenced
}

// loadAllowedGrants serves an incoming VM that starts without a Load, if an operator has allowed that for all its volumes.
func (r *Registry) loadAllowedGrants(c *client) error {
	unloaded := c.listGrants(standby)
	if len(unloaded) == 0 {
		return nil
	}
	c.IsIncoming = false
	if slices.ContainsFunc(unloaded, func(g *grant) bool { return !g.IsRestoreAllowed }) {
		r.loseGrant(c, unloaded[0], ErrNotLoaded)
		return ErrNotLoaded
	}
	setStates(unloaded, loaded)
	r.storeRecord()
	return nil
}

// AllowRestore returns the save ID of the present content of a volume that no VM holds. Any write ends that ID.
func (r *Registry) AllowRestore(t *task.Task, volumeID uint64) (token.SaveID, error) {
	proposal := token.Grant{VolumeID: volumeID, Token: r.drawID(), SaveID: r.drawID()}
	stored, err := r.callPrimary(t, &client{}, token.AllowRestore, []token.Grant{proposal})
	if err != nil {
		return token.SaveID{}, err
	}
	return stored[0].SaveID, nil
}

// CheckRestore fails unless a VM without a Load could now claim the volume of target.
func (r *Registry) CheckRestore(t *task.Task, target Target) error {
	if target.RestoreSaveID.IsZero() {
		return ErrNotLoaded
	}
	proof := token.Grant{VolumeID: target.VolumeID, Token: r.drawID(), SaveID: target.RestoreSaveID}
	_, err := r.callPrimary(t, &client{}, token.Load, []token.Grant{proof})
	return err
}
