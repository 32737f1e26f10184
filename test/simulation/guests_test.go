package simulation

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

const (
	volumeSize, minVolumeSize = 2 << 30, 128 << 20
	// Guests use a few blocks in each of two areas, so that their requests overlap.
	areaBlocks = 6
	// A further area takes large writes, and small ones between them.
	largeAreaIndex, largeAreaBlocks = 3000, 10
	sectorsPerBlock                 = block.Size / block.SectorSize
)

var (
	volumeNames = []string{"vm00", "vm01"}
	areaOffsets = []int64{0, minVolumeSize - areaBlocks*block.Size}
)

// guests runs a VM on every volume of whichever node offers it, also on one that
// only believes to be the primary, and checks each reply against the promises.
type guests struct {
	*simulation
	// requestRandom draws the requests, whose number depends on the product's timing.
	requestRandom *rand.Rand
	histories     map[string]history
	// oracle is nil in a scenario that lists the causes of its reports instead.
	oracle *oracle
	// Random requests also read coldBlocks, and read and write warmBlocks, one block at a time.
	coldBlocks, warmBlocks []int64
	// smallVolumes lists further volumes, which get one request in each burst.
	smallVolumes []string
	// unflushed holds each volume's acknowledged writes that no flush has covered.
	unflushed map[string][]*write
	lastStamp uint64
	// lastSoleWriteAt is the start of the latest write that a sole node has acknowledged.
	lastSoleWriteAt time.Duration
	// mayLoseCatalogChanges means that every listed node's catalog may have been restored unnoticed.
	mayLoseCatalogChanges bool
	// isExempt marks a node that a test does not expect to hold acknowledged writes, although the witness lists it.
	isExempt [2]bool
	// torn holds the blocks that a power loss has torn on either node, by path.
	torn map[string][]int64
	// hasExchangedImages marks a node on which the path of each volume leads to the other's image.
	hasExchangedImages [2]bool
	// readOnlyBlocks holds the blocks that random requests no longer write.
	readOnlyBlocks []*blockState
	// isStopped ends the guests, and isIdle suspends their random requests.
	isStopped, isIdle bool
	// maxLatency is the longest time for which a request has waited for its reply.
	maxLatency      time.Duration
	lastTracedState string
	// answerCount and errorCount count the requests that succeeded and failed.
	answerCount, errorCount int
}

func startGuests(s *simulation) *guests {
	g := newGuests(s)
	s.setUp(s.volumeSize, volumeNames...)
	return g
}

// newGuests returns guests that start once their volumes exist.
func newGuests(s *simulation) *guests {
	g := &guests{simulation: s, requestRandom: world.NewRandom(s.Random.Uint64()), histories: map[string]history{}, unflushed: map[string][]*write{}}
	for _, name := range volumeNames {
		g.histories[name] = history{}
	}
	g.torn = map[string][]int64{}
	for _, host := range s.Hosts {
		host.Disk.OnTear = func(path string, index int64) {
			g.torn[path] = append(g.torn[path], index)
			g.oracle.noteTear(host.Node, path, index)
		}
	}
	s.onExport = func(a *attachment) {
		if slices.Contains(volumeNames, a.Name) {
			g.runGuest(a)
		}
	}
	return g
}

func (g *guests) runGuest(a *attachment) {
	g.submitRandom(a, func() {})
	if !a.isClosed && !g.isStopped {
		a.Executor.After(time.Duration(g.requestRandom.Int64N(int64(200*time.Millisecond))), func() { g.runGuest(a) })
	}
}

// burst gives every guest requestCount requests at once, so that the next fault hits them in flight.
func (g *guests) burst(requestCount int) {
	for _, n := range g.nodes {
		if n.process.IsAlive() {
			g.burstSmallVolumes(n)
		}
		for _, name := range volumeNames {
			if a := n.attachments[name]; a != nil && n.process.IsAlive() {
				a.Executor.Post(func() {
					if g.requestRandom.Float64() < 0.3 {
						g.submitRandomStream(a)
					}
					for range requestCount {
						g.submitRandom(a, func() { a.Executor.Post(func() { g.submitRandom(a, func() {}) }) })
					}
				})
			}
		}
	}
}

func (g *guests) submitRandom(a *attachment, done func()) {
	if a.isClosed || g.isStopped || g.isIdle {
		return
	}
	unit := int64(block.Size)
	if g.requestRandom.Float64() < 0.3 {
		unit = block.SectorSize
	}
	unitCount := areaBlocks * block.Size / unit
	first := g.requestRandom.Int64N(unitCount)
	request := &block.Request{
		Op:     []block.Op{block.OpWrite, block.OpWrite, block.OpWrite, block.OpWrite, block.OpRead, block.OpRead, block.OpRead, block.OpZero, block.OpFlush}[g.requestRandom.IntN(9)],
		Offset: areaOffsets[g.requestRandom.IntN(len(areaOffsets))] + first*unit,
		Length: (1 + g.requestRandom.Int64N(min(unitCount-first, 3*block.Size/unit))) * unit,
	}
	if len(g.coldBlocks) > 0 && g.requestRandom.Float64() < 0.15 {
		indexes := g.warmBlocks
		if request.Op == block.OpRead && g.requestRandom.Float64() < 0.7 {
			indexes = g.coldBlocks
		}
		request.Offset, request.Length = indexes[g.requestRandom.IntN(len(indexes))]*block.Size, unit
	}
	if g.oracle != nil && g.requestRandom.Float64() < 0.15 {
		request.Offset = largeAreaIndex*block.Size + request.Offset%block.Size/unit*unit
		if g.requestRandom.Float64() < 0.6 {
			request.Length = (largeAreaBlocks - 1) * block.Size
		}
	}
	if g.isReadOnly(a.Name, request) && request.Op != block.OpFlush {
		request.Op = block.OpRead
	}
	request.FUA = (request.Op == block.OpWrite || request.Op == block.OpZero) && g.requestRandom.Float64() < 0.1
	g.submit(a, request, done)
}

func (g *guests) isReadOnly(volume string, request *block.Request) bool {
	return slices.ContainsFunc(g.readOnlyBlocks, func(b *blockState) bool {
		return b.volume == volume && request.Offset < (b.index+1)*block.Size && b.index*block.Size < request.Offset+request.Length
	})
}

func (g *guests) submit(a *attachment, request *block.Request, done func()) {
	request.OnAdmit = func() {
		check, startedAt, stamp := g.begin(a, request), g.Now(), uint64(0)
		if request.Op == block.OpWrite {
			stamp = binary.LittleEndian.Uint64(request.Data)
		}
		g.traceRequest(a, request, stamp, false)
		request.OnDone = func() {
			g.Tracef("guest on %s %s: op %d at %d+%d ends with %v", a.node.id, a.Name, request.Op, request.Offset, request.Length, request.Err)
			g.traceRequest(a, request, stamp, true)
			require(request.Err != nil || a.node.process.Host == g.Hosts[a.node.id], "a clone of node %s has answered a request", a.node.id)
			check()
			g.maxLatency = max(g.maxLatency, g.Now()-startedAt)
			if request.Err == nil {
				g.answerCount++
			} else {
				g.errorCount++
			}
			a.Device.Release(request)
			done()
		}
		a.Device.Submit(request)
	}
	if a.Device.Admit(request) {
		request.OnAdmit()
	}
}

// begin records request, and returns the check of its reply.
func (g *guests) begin(a *attachment, request *block.Request) (check func()) {
	startedAt, id := g.Now(), a.node.id
	switch request.Op {
	case block.OpRead:
		return func() {
			if request.Err == nil {
				g.requireAllowed("a read on "+id.String(), a.Name, request.Offset, request.Data, startedAt, anyWrite)
			}
			g.oracle.noteRead(id, a.Name, request, startedAt)
		}
	case block.OpFlush:
		return func() {
			if request.Err == nil {
				g.noteFlush(a.Name, startedAt)
			}
		}
	}
	w := &write{offset: request.Offset, length: request.Length, startedAt: startedAt, endedAt: never, process: a.node.process}
	if request.Op == block.OpWrite {
		w.stamp = g.drawStamp(a.Name, request.Offset)
		fillStamp(request.Data, w.stamp)
	}
	g.Tracef("guest on %s %s: stamp %d at %d+%d", id, a.Name, w.stamp, request.Offset, request.Length)
	g.histories[a.Name].add(w)
	g.oracle.noteWriteStart(a.Name, w)
	return func() {
		if w.endedAt = g.Now(); request.Err == nil {
			w.isAcknowledged, w.isSaved, w.isFlushed = true, true, request.FUA
			g.checkAcknowledgement(a, w)
		}
		g.oracle.noteWriteEnd(a.Name, w)
	}
}

func (g *guests) requireAllowed(subject, volume string, offset int64, data []byte, asOf time.Duration, counts func(*write) bool) {
	for position := int64(0); position < int64(len(data)); position += block.SectorSize {
		sector := (offset + position) / block.SectorSize
		if g.histories[volume].find(sector, data[position:], asOf, counts) == nil {
			require(false, "%s has stamp %d in sector %d of block %d of %s, which is stale or was never written",
				subject, binary.LittleEndian.Uint64(data[position:]), sector%sectorsPerBlock, sector/sectorsPerBlock, volume)
		}
	}
}

// requireOnDisk checks the durable content of a range in a node's image or in its log.
func (g *guests) requireOnDisk(subject string, id block.NodeID, volume string, offset, length int64, counts func(*write) bool) {
	for index := offset / block.Size; index*block.Size < offset+length; index++ {
		payload := g.getPayload(id, volume, index)
		isLogged := payload != nil && g.histories[volume].isAllowed(index*block.Size, payload, g.Now(), counts)
		if !isLogged && !g.oracle.mayBeDamaged(id, volume, index) {
			content := g.Hosts[id].Disk.GetDurableBlock(g.getPath(id, volume), index)
			g.requireAllowed(subject+" on "+id.String(), volume, index*block.Size, content, g.Now(), counts)
		}
	}
}

// getPath returns where the image of volume is on node id.
func (g *guests) getPath(id block.NodeID, volume string) string {
	if g.hasExchangedImages[id] && slices.Contains(volumeNames, volume) {
		volume = volumeNames[1-slices.Index(volumeNames, volume)]
	}
	return getImagePath(volume)
}

// getVolume is the inverse of getPath. It returns "" for any file but the image of a volume with guests.
func (g *guests) getVolume(id block.NodeID, path string) string {
	name, isImage := strings.CutSuffix(strings.TrimPrefix(path, "/volumes/"), ".img")
	switch index := slices.Index(volumeNames, name); {
	case !isImage || g.histories[name] == nil:
		return ""
	case index >= 0 && g.hasExchangedImages[id]:
		return volumeNames[1-index]
	default:
		return name
	}
}

// isExcluded reports whether the witness has recorded that id lacks writes.
func (g *guests) isExcluded(id block.NodeID) bool {
	return g.record.Degraded && g.record.Primary != id
}

// checkAcknowledgement is rule 1: the write is durable on every node that the witness lists.
func (g *guests) checkAcknowledgement(a *attachment, w *write) {
	w.isDegraded = g.isExcluded(a.node.id.Peer()) && g.excludedAt < w.startedAt && !a.node.pair.GetStatus().PeerConnected
	if w.isDegraded {
		g.lastSoleWriteAt = w.startedAt
	}
	g.unflushed[a.Name] = append(g.unflushed[a.Name], w)
	for _, id := range bothNodes {
		// The reply may have been in flight while the disk was replaced.
		isReplaced := g.Hosts[id].Disk.ReplacedAt >= w.startedAt || g.oracle != nil && g.oracle.nodes[id].filesLostAt > w.startedAt
		if !g.isExcluded(id) && !g.isExempt[id] && !isReplaced {
			g.requireOnDisk("an acknowledged write", id, a.Name, w.offset, w.length, func(other *write) bool { return other == w })
		}
	}
}

func (g *guests) noteFlush(volume string, startedAt time.Duration) {
	g.unflushed[volume] = slices.DeleteFunc(g.unflushed[volume], func(w *write) bool {
		w.isFlushed = w.isFlushed || w.endedAt < startedAt
		return w.isFlushed
	})
	g.oracle.noteFlush(volume, startedAt)
}

// checkFinalState stops the guests of an in-sync pair, and requires equal copies, the expected data and no false alarm.
func (g *guests) checkFinalState() {
	g.isStopped = true
	g.waitUntil(recoveryTimeout, "idle", func() bool {
		status := g.getStatus(g.record.Primary)
		return g.isInSync() && status.PoolUsedBytes == 0
	})
	result := g.runVerify()
	require(len(result.Divergences) == 0, "verify reports %+v", result.Divergences)
	require(result.CoveredBytes >= g.volumeSize*int64(len(volumeNames)), "verify covered only %d bytes", result.CoveredBytes)
	for _, name := range volumeNames {
		for _, offset := range areaOffsets {
			g.requireReadable(name, offset, areaBlocks*block.Size)
		}
	}
	g.requireIdenticalAreas()
}

func (g *guests) requireIdenticalAreas() {
	for _, name := range volumeNames {
		for _, offset := range areaOffsets {
			g.requireIdentical(name, offset/block.Size, areaBlocks)
		}
	}
}

// writeBackTime is the time in which the images of an idle pair become complete.
const writeBackTime = 100 * time.Millisecond

// awaitWriteBack waits until neither log has a payload of a block, but no longer than an idle pair may take.
func (s *simulation) awaitWriteBack(volume string, index int64) {
	s.RunUntil(writeBackTime, func() bool {
		return s.getPayload(nodeA, volume, index) == nil && s.getPayload(nodeB, volume, index) == nil
	})
}

func (s *simulation) requireIdentical(volume string, firstBlock, blockCount int64) {
	for index := firstBlock; index < firstBlock+blockCount; index++ {
		s.awaitWriteBack(volume, index)
		a, b := s.Hosts[nodeA].Disk.GetCurrentBlock(getImagePath(volume), index), s.Hosts[nodeB].Disk.GetCurrentBlock(getImagePath(volume), index)
		require(bytes.Equal(a, b), "block %d of %s differs", index, volume)
	}
}

func (g *guests) requireReadable(volume string, offset, length int64) {
	requireNoError(g.execute(volume, &block.Request{Op: block.OpRead, Offset: offset, Length: length}))
}

// execute runs one checked request on the primary, and returns its error.
func (g *guests) execute(volume string, request *block.Request) error {
	return g.executeOn(g.record.Primary, volume, request)
}

func (g *guests) executeOn(id block.NodeID, volume string, request *block.Request) error {
	a, isDone := g.nodes[id].attachments[volume], false
	require(a != nil, "node %s does not export %s", id, volume)
	a.Executor.Post(func() { g.submit(a, request, func() { isDone = true }) })
	require(g.RunUntil(recoveryTimeout, func() bool { return isDone }), "a request for %s at %d was never answered", volume, request.Offset)
	return request.Err
}

// requireCauses fails if a node has announced a divergence with any other cause, except for torn blocks.
func (g *guests) requireCauses(causes ...divergence.Cause) {
	for _, report := range g.reports {
		isTorn := report.Cause == divergence.Unverified
		for index := report.FirstBlock; isTorn && index < report.FirstBlock+report.BlockCount; index++ {
			isTorn = slices.Contains(g.torn[getImagePath(report.Volume)], index)
		}
		require(isTorn || slices.Contains(causes, report.Cause), "false alarm %+v", report)
	}
}
