package attachments

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/holder"
	"twindisk/test/simulation/world"
)

const (
	never = time.Duration(math.MaxInt64)
	// reactionTime is how long a running daemon may take to suspend or kill a VM, or to learn where one runs.
	reactionTime = 2 * peerTimeout
)

// oracle checks what guests and VM managers can see. It knows no token, save ID or attachment.
type oracle struct {
	world   *world.World
	clients []*clientView
	volumes map[*volume]*volumeView
	vms     map[string]*vmView
	// versions is indexed by the number in a sector's content. Element 0 is unused.
	versions []*requestView
	// contactAt is when each node last heard of its peer on the control connection.
	contactAt [2]time.Duration
	// takeoverAt is the latest time at which each node's VMs could be taken over, or at which it lost power.
	takeoverAt [2]time.Duration
	// inactiveAt is the latest time at which each node's daemon did not run.
	inactiveAt [2]time.Duration
	// unhealthyAt is the latest time at which the daemons did not both run and reach each other, or neither served.
	unhealthyAt, promotedAt time.Duration
	// permitsErrors lets a request fail although its client has the volume.
	permitsErrors, isFinished bool
}

type vmView struct {
	// offAt is when the VM was last powered off or saved, on offNode. It is 0 once the VM has run again.
	offAt   time.Duration
	offNode block.NodeID
	// isOffStateKnown means that a node may still take the VM for off.
	isOffStateKnown bool
}

type volumeView struct {
	// sectors holds, for each sector, the writes that a read may still return.
	sectors [guestSize / block.SectorSize][]*sectorVersion
	writes  []*requestView
}

// sectorVersion is one write's content of a sector. No read that starts at supersededAt or later may return it.
type sectorVersion struct {
	write        *requestView
	supersededAt time.Duration
}

// requestView is one request of a guest.
type requestView struct {
	client         *clientView
	volume         *volumeView
	number         uint32
	op             block.Op
	offset, length int64
	// endedAt is the time after which a write can no longer take effect.
	submittedAt, endedAt time.Duration
	isAcknowledged       bool
	// mutationCount is the number of times that the guest has changed its buffer. frozen lists the states that were
	// copied.
	mutationCount uint32
	frozen        []uint32
}

// saveView is what the guest's memory says of its volumes.
type saveView struct{ savedAt time.Duration }

// clientView is one process.
type clientView struct {
	oracle      *oracle
	description string
	node        block.NodeID
	vmName      string
	volumes     []*volumeView

	startedAt, attachedAt, exitedAt time.Duration
	// cachedAt is the time from which a VM may rely on its volumes not to change. It is never until it has memory.
	cachedAt time.Duration
	// usedAt is when the client got its volumes. It is never until then, and again from each save.
	usedAt time.Duration
	// replacedAt is, by volume, when a later client had used it.
	replacedAt map[*volumeView]time.Duration
	// The client may have excluded other VMs until ownedUntil, and may have been claiming until claimedUntil.
	ownedUntil, claimedUntil time.Duration
	// candidateAt is the start of its latest save or load, or never unless it needs a claim.
	candidateAt time.Duration
	// hasLostToClaimant means that only a concurrent claim explains its refusal.
	isRunning, isCalling, hasLostToClaimant bool
	// permitsKill is for a VM that breaks the protocol.
	permitsKill bool
}

func newOracle(w *world.World) *oracle {
	return &oracle{
		world:    w,
		volumes:  map[*volume]*volumeView{},
		vms:      map[string]*vmView{},
		versions: []*requestView{nil},
	}
}

func (o *oracle) getVolume(v *volume) *volumeView {
	if o.volumes[v] == nil {
		view := &volumeView{}
		blank := &requestView{op: block.OpZero, client: &clientView{description: "the creation"}, isAcknowledged: true}
		for index := range view.sectors {
			view.sectors[index] = []*sectorVersion{{blank, never}}
		}
		o.volumes[v] = view
	}
	return o.volumes[v]
}

func (o *oracle) getVM(name string) *vmView {
	if o.vms[name] == nil {
		o.vms[name] = &vmView{}
	}
	return o.vms[name]
}

func (o *oracle) addClient(
	description string,
	node block.NodeID,
	identity holder.Identity,
	volumes []*volume,
) *clientView {
	c := &clientView{
		oracle: o, description: description, node: node, vmName: identity.VMName, startedAt: o.world.Now(),
		attachedAt: never, exitedAt: never, cachedAt: never, usedAt: never, candidateAt: never,
		replacedAt: map[*volumeView]time.Duration{},
	}
	if c.isVM() && !identity.IsIncoming {
		c.ownedUntil = never
	}
	for _, v := range volumes {
		c.volumes = append(c.volumes, o.getVolume(v))
	}
	o.clients = append(o.clients, c)
	return c
}

func (c *clientView) isVM() bool         { return c.vmName != "" }
func (c *clientView) now() time.Duration { return c.oracle.world.Now() }

func (c *clientView) sharesVolume(other *clientView) bool {
	return other != c &&
		slices.ContainsFunc(c.volumes, func(v *volumeView) bool { return slices.Contains(other.volumes, v) })
}

// The nodes.

func (o *oracle) recordContact(listener block.NodeID) {
	o.updateTakeover(listener.Peer())
	o.contactAt[listener] = o.world.Now()
}

func (o *oracle) updateTakeover(node block.NodeID) {
	const driftMargin = 10 * time.Millisecond
	if now := o.world.Now(); now-o.contactAt[node.Peer()] >= takeoverTimeout-driftMargin {
		o.takeoverAt[node] = now
	}
}

// mayHaveLostVMs reports a takeover of node or a forced promotion whose effect may have come after since.
func (o *oracle) mayHaveLostVMs(node block.NodeID, since time.Duration) bool {
	o.updateTakeover(node)
	return o.takeoverAt[node] > since || o.promotedAt > since
}

func (o *oracle) recordReboot(node block.NodeID) { o.takeoverAt[node] = o.world.Now() }

// recordPromotion follows a forced promotion, which may bring back any earlier version.
func (o *oracle) recordPromotion() {
	o.promotedAt = o.world.Now()
	for _, v := range o.volumes {
		for _, versions := range v.sectors {
			for _, version := range versions {
				version.supersededAt = never
			}
		}
	}
}

func (o *oracle) recordTick(isActive [2]bool, isServing bool) {
	now := o.world.Now()
	for node := range isActive {
		if !isActive[node] {
			o.inactiveAt[node] = now
		}
		if !isActive[node] || !isServing || now-o.contactAt[node] > peerTimeout/2 {
			o.unhealthyAt = now
		}
	}
	for _, c := range o.clients {
		if c.isRunning && c.isVM() && c.usedAt != never {
			c.checkOneInstance()
			if vm := o.getVM(c.vmName); now-max(c.usedAt, o.unhealthyAt) > 2*reactionTime {
				vm.isOffStateKnown = false
			}
		}
	}
}

// mayStayOff is false once both nodes have had the time to see the VM run after its latest power-off.
func (o *oracle) mayStayOff(name string) bool { return o.getVM(name).isOffStateKnown }

// checkOneInstance excuses a host whose daemon was not there to suspend its VM.
func (c *clientView) checkOneInstance() {
	o := c.oracle
	for _, other := range o.clients {
		if other != c && other.vmName == c.vmName && other.isRunning && other.usedAt != never {
			older := c
			if other.usedAt < c.usedAt {
				older = other
			}
			require(c.now()-max(o.inactiveAt[older.node], o.promotedAt) < reactionTime,
				"two-instances: %s runs beside %s", c.description, other.description)
		}
	}
}

// checkRestart precedes a start of the VM by node's daemon.
func (o *oracle) checkRestart(node block.NodeID, name string) {
	const hookDelay = 100 * time.Millisecond
	decidedAt := o.world.Now() - hookDelay
	if o.inactiveAt[node] > decidedAt {
		return // The decision may be as old as the daemon's pause.
	}
	for _, c := range o.clients {
		if c.vmName == name && c.attachedAt < decidedAt && c.exitedAt == never {
			require(c.node != node && o.mayHaveLostVMs(c.node, c.startedAt),
				"needless-restart: node %s starts %s beside %s", node, name, c.description)
		}
	}
	if vm := o.getVM(name); vm.offAt != 0 {
		require(o.mayHaveLostVMs(vm.offNode, vm.offAt), "needless-restart: node %s starts %s, which is off", node, name)
	}
}

// A client's life.

func (c *clientView) recordAttachment() { c.attachedAt = min(c.attachedAt, c.now()) }

func (c *clientView) recordBoot() {
	c.cachedAt = c.now()
	c.recordOwnership()
}

// recordOwnership ends the unanswered writes of the clients that a VM follows.
func (c *clientView) recordOwnership() {
	c.usedAt = c.now()
	if !c.isVM() {
		return
	}
	c.candidateAt, c.ownedUntil, c.claimedUntil = never, never, 0
	c.oracle.getVM(c.vmName).offAt = 0
	for _, v := range c.volumes {
		for _, write := range v.writes {
			if write.client != c && write.submittedAt < c.cachedAt && write.client.startedAt < c.now() {
				write.endedAt = min(write.endedAt, c.now())
			}
		}
	}
}

func (c *clientView) setRunning(isRunning bool) {
	if c.isRunning = isRunning; isRunning && c.isVM() && c.usedAt != never {
		c.checkOneInstance()
	}
}

func (c *clientView) recordExit() {
	c.exitedAt, c.isRunning = c.now(), false
	end := c.now()
	if c.isCalling || c.candidateAt != never { // The primary may still execute its call.
		end += takeoverTimeout + reactionTime
	}
	c.ownedUntil, c.claimedUntil = min(c.ownedUntil, end), min(c.claimedUntil, end)
}

func (c *clientView) recordPowerOff() {
	vm := c.oracle.getVM(c.vmName)
	vm.isOffStateKnown = true
	// The state of an instance that has been replaced, or of a source, keeps nothing off.
	hasRival := slices.ContainsFunc(c.oracle.clients, func(other *clientView) bool {
		return other != c && other.vmName == c.vmName && other.exitedAt > c.startedAt && other.attachedAt != never
	})
	if !hasRival && !c.oracle.mayHaveLostVMs(c.node, c.startedAt) {
		vm.offAt, vm.offNode = c.now(), c.node
	}
}

func (c *clientView) beginSave() {
	if c.candidateAt == never {
		c.candidateAt, c.cachedAt = c.now(), c.now()
	} else {
		c.ownedUntil = never // It claims first.
	}
}

func (c *clientView) recordSave() saveView {
	if c.usedAt == never {
		c.recordClaim(c.candidateAt)
		c.candidateAt = c.now()
	}
	c.usedAt, c.ownedUntil = never, c.now()
	return saveView{c.cachedAt}
}

func (c *clientView) beginLoad(saved saveView) {
	c.cachedAt, c.candidateAt, c.claimedUntil = saved.savedAt, c.now(), never
	c.oracle.getVM(c.vmName).offAt = 0
}

func (c *clientView) beginClaim() {
	if c.exitedAt == never {
		c.claimedUntil, c.usedAt = never, never
	}
}

// recordClaim follows the success of a claim, or of a first request, that began at startedAt.
func (c *clientView) recordClaim(startedAt time.Duration) {
	promotedAt := c.oracle.promotedAt
	require(promotedAt < c.cachedAt || promotedAt > startedAt, "stale-save-restored: %s runs after a forced promotion",
		c.description)
	for _, v := range c.volumes {
		for _, write := range v.writes {
			require(
				!write.isAcknowledged || write.client == c || write.submittedAt < c.cachedAt ||
					write.endedAt > startedAt,
				"stale-save-restored: %s runs after %s of %s",
				c.description,
				write,
				write.client.description,
			)
		}
	}
	clear(c.replacedAt)
	c.recordOwnership()
}

// checkRefusal follows the refusal of a load or a claim.
func (c *clientView) checkRefusal() {
	o := c.oracle
	isWritten := slices.ContainsFunc(c.volumes, func(v *volumeView) bool {
		return slices.ContainsFunc(v.writes, func(write *requestView) bool {
			return write.client != c && write.submittedAt >= c.cachedAt
		})
	})
	hasOwner := slices.ContainsFunc(o.clients, func(other *clientView) bool {
		return c.sharesVolume(other) && other.ownedUntil >= c.candidateAt
	})
	if isWritten || hasOwner || o.promotedAt > c.cachedAt {
		return
	}
	// Of two concurrent claims, one must win.
	c.hasLostToClaimant = slices.ContainsFunc(o.clients, func(other *clientView) bool {
		return c.sharesVolume(other) && other.claimedUntil >= c.candidateAt && !other.hasLostToClaimant
	})
	require(c.hasLostToClaimant, "valid-save-refused: %s is refused, and nothing else has had its volumes",
		c.description)
}

func (c *clientView) checkKill() {
	switch {
	case c.permitsKill || c.oracle.mayHaveLostVMs(c.node, c.startedAt):
	case c.candidateAt != never:
		c.checkRefusal()
	default:
		require(false, "needless-restart: %s is killed without a takeover", c.description)
	}
}

// Requests.

func (r *requestView) String() string {
	names := map[block.Op]string{
		block.OpRead: "read", block.OpWrite: "write", block.OpZero: "zeroing",
		block.OpFlush: "flush", block.OpExtents: "extents",
	}
	return fmt.Sprintf("%s %d (%d+%d, submitted at %v)", names[r.op], r.number, r.offset, r.length, r.submittedAt)
}

func (c *clientView) recordSubmission(v *volume, op block.Op, offset, length int64) *requestView {
	o := c.oracle
	r := &requestView{
		client: c, volume: o.getVolume(v), number: uint32(len(o.versions)), op: op, offset: offset, length: length,
		submittedAt: c.now(), endedAt: never,
	}
	o.versions = append(o.versions, r)
	if op.IsWrite() {
		r.volume.writes = append(r.volume.writes, r)
		for _, sector := range r.listSectors() {
			r.volume.sectors[sector] = append(r.volume.sectors[sector], &sectorVersion{r, never})
		}
	}
	return r
}

func (r *requestView) listSectors() (sectors []int64) {
	for offset := r.offset; offset < r.offset+r.length; offset += block.SectorSize {
		sectors = append(sectors, offset/block.SectorSize)
	}
	return sectors
}

func formatSector(number, mutationCount uint32, sector int64) []byte {
	stamp := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, number), mutationCount)
	return bytes.Repeat(binary.LittleEndian.AppendUint64(stamp, uint64(sector)), block.SectorSize/16)
}

// copyGuestMemory is the freeze copy. The guest changes its buffer right afterwards.
func (r *requestView) copyGuestMemory(frozen []byte) {
	for index, sector := range r.listSectors() {
		copy(frozen[index*block.SectorSize:], formatSector(r.number, r.mutationCount, sector))
	}
	r.frozen = append(r.frozen, r.mutationCount)
	r.mutationCount++
}

func (r *requestView) matchesSector(content []byte, sector int64) bool {
	if r.op == block.OpZero {
		return bytes.Count(content, []byte{0}) == len(content)
	}
	return binary.LittleEndian.Uint32(content) == r.number &&
		slices.ContainsFunc(r.frozen, func(mutationCount uint32) bool {
			return bytes.Equal(content, formatSector(r.number, mutationCount, sector))
		})
}

// isExclusive is false for the requests that a client may make without having the volume.
func (r *requestView) isExclusive() bool {
	c := r.client
	return r.op.IsWrite() ||
		c.isVM() && r.op != block.OpFlush && r.submittedAt >= c.cachedAt && r.length > block.SectorSize
}

func (r *requestView) recordResult(request *block.Request) {
	c, o := r.client, r.client.oracle
	r.endedAt = min(r.endedAt, c.now())
	if request.Err != nil {
		// checkKill judges a VM that is fenced.
		isExpected := errors.Is(request.Err, block.ErrFenced) || o.permitsErrors
		require(isExpected, "no-recovery: %s of %s fails: %v", r, c.description, request.Err)
		return
	}
	r.isAcknowledged = true
	if r.isExclusive() {
		r.checkOwnership()
	}
	switch r.op {
	case block.OpRead:
		for index, sector := range r.listSectors() {
			r.checkSector(request.Data[index*block.SectorSize:][:block.SectorSize], sector)
		}
	case block.OpWrite, block.OpZero:
		for _, sector := range r.listSectors() {
			r.supersedeVersions(sector, func(*requestView) bool { return false })
		}
	case block.OpExtents:
		r.checkExtents(request.Extents)
	}
}

func (r *requestView) checkOwnership() {
	c := r.client
	if c.usedAt == never {
		if c.claimedUntil != never {
			return // A save has begun since the request.
		}
		c.recordClaim(r.submittedAt)
	}
	replacedAt, isReplaced := c.replacedAt[r.volume]
	require(!isReplaced || r.submittedAt < replacedAt,
		"replaced-vm-served: %s of %s succeeds after a later client has used the volume", r, c.description)
	for _, other := range c.oracle.clients {
		_, isKnown := other.replacedAt[r.volume]
		if other != c && (c.isVM() || other.isVM()) && other.usedAt < r.submittedAt && other.usedAt < c.usedAt &&
			!isKnown {
			other.replacedAt[r.volume] = c.now()
		}
	}
}

// supersedeVersions rules out the writes that had ended before r, except those that isKept selects.
func (r *requestView) supersedeVersions(sector int64, isKept func(write *requestView) bool) {
	for _, version := range r.volume.sectors[sector] {
		if version.supersededAt == never && version.write.endedAt <= r.submittedAt && !isKept(version.write) {
			version.supersededAt = r.client.now()
		}
	}
}

func (r *requestView) checkSector(content []byte, sector int64) {
	c := r.client
	isKnown := func(write *requestView) bool { return write.client == c || write.submittedAt < c.cachedAt }
	var found *requestView // Several zeroings may match.
	for _, version := range r.volume.sectors[sector] {
		isPossible := version.supersededAt > r.submittedAt && version.write.matchesSector(content, sector)
		if isPossible && (found == nil || isKnown(version.write)) {
			found = version.write
		}
	}
	if found == nil {
		require(false, "write-undone: %s of %s finds request %d in sector %d, which is superseded or damaged",
			r, c.description, binary.LittleEndian.Uint32(content), sector)
	}
	if r.isExclusive() {
		require(isKnown(found),
			"replaced-vm-served: %s of %s finds %s of %s", r, c.description, found, found.client.description)
		r.supersedeVersions(sector, func(write *requestView) bool { return write.matchesSector(content, sector) })
	}
}

// checkExtents requires that each sector outside the extents may be zero.
func (r *requestView) checkExtents(extents []block.Extent) {
	for _, sector := range r.listSectors() {
		offset := sector * block.SectorSize
		isData := slices.ContainsFunc(extents,
			func(e block.Extent) bool { return e.Offset <= offset && offset < e.Offset+e.Length })
		mayBeZero := slices.ContainsFunc(r.volume.sectors[sector], func(version *sectorVersion) bool {
			return version.supersededAt > r.submittedAt && version.write.op == block.OpZero
		})
		require(isData || mayBeZero, "write-undone: %s of %s finds a hole in sector %d", r, r.client.description,
			sector)
	}
}
