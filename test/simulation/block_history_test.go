package simulation

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/storage/checksum"
)

// The oracle allows any outcome that the design allows. Each history in testdata also requires one of them.
func TestBlockHistories(t *testing.T) {
	paths, err := filepath.Glob("testdata/histories*.txt")
	requireNoError(err)
	var paragraphs []string
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(err)
		paragraphs = append(paragraphs, strings.Split(strings.TrimSpace(string(content)), "\n\n")...)
	}
	for _, paragraph := range paragraphs {
		if strings.HasPrefix(paragraph, "#") {
			continue
		}
		lines := strings.Split(paragraph, "\n")
		title, steps, expected := lines[0], strings.Join(lines[1:len(lines)-1], " "), lines[len(lines)-1]
		steps, isLogged := strings.CutPrefix(steps, "with payloads, ")
		t.Run(title, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				s.usesBasePath = !isLogged
				outcome := runBlockHistory(s, steps)
				require(outcome == expected, "got the outcome %q, expected %q", outcome, expected)
			})
			if !isLogged { // With payloads the outcome may differ, and only the oracle judges it.
				forEachSeed(t, 1, func(s *simulation) { runBlockHistory(s, steps) })
			}
		})
	}
}

// blockHistory is a run without guest load, whose steps concern one block.
type blockHistory struct {
	*checkedRun
	block *blockState
	// contents holds every content that a step has produced, the latest last.
	contents []namedContent
	// written is the content of the latest write, and overwritten that of the write before it.
	written, overwritten []byte
	writeCount           int
	readResults          []string
}

type namedContent struct {
	name    string
	content []byte
}

// runBlockHistory runs steps, which commas separate, and returns the outcome.
func runBlockHistory(s *simulation, steps string) string {
	steps, hasNoCache := strings.CutPrefix(steps, "no checksum cache, ")
	s.configure = func(options *pair.Options) {
		options.VerifyPeriod = 24 * time.Hour
		if hasNoCache {
			options.Checksums = checksum.NewCache(0)
		}
	}
	h := &blockHistory{checkedRun: startCheckedRun(s)}
	h.isIdle, h.block = true, h.oracle.getBlock(volumeNames[0], largeAreaIndex)
	h.addContent("zeros", zeroContent)
	if !s.usesBasePath { // Only allocated blocks are logged.
		h.awaitRequest(&block.Request{Op: block.OpWrite, Offset: largeAreaIndex * block.Size, Length: largeAreaBlocks * block.Size})
	}
	for _, name := range []string{"old", "v0"} {
		h.takeBackup(nodeA)
		h.takeBackup(nodeB)
		h.writeAndFlush(h.block.index)
		h.noteWritten(name, h.oracle.getReplayedCopy(h.primary, h.block))
		h.RunFor(settleTime)
	}
	h.noteRecovery()
	for step := range strings.SplitSeq(steps, ", ") {
		h.Tracef("step: %s", step)
		h.runStep(step)
		h.oracle.noteFault()
	}
	h.recoverPair()
	h.runVerify()
	h.read()
	outcome := h.describeOutcome()
	h.requireCorrectOutcome()
	return outcome
}

func (h *blockHistory) addContent(name string, content []byte) {
	h.contents = append(h.contents, namedContent{name, slices.Clone(content)})
}

func (h *blockHistory) noteWritten(name string, content []byte) {
	h.addContent(name, content)
	h.written, h.overwritten = content, h.written
}

// getNodeName returns a for the initial primary, and b for its peer.
func (h *blockHistory) getNodeName(id block.NodeID) string { return (id ^ h.primary).String() }

func (h *blockHistory) read() {
	a, result := h.awaitAttachment(), ""
	request := &block.Request{Op: block.OpRead, Offset: h.block.index * block.Size, Length: block.Size}
	observed := *a
	observed.Device = readObserver{a.Device, func() { result = h.getReadResult(request) }}
	a.Executor.Post(func() { h.submit(&observed, request, func() {}) })
	require(h.RunUntil(recoveryTimeout, func() bool { return result != "" }), "a read was never answered")
	h.readResults = append(h.readResults, result)
}

// readObserver calls beforeRelease while a request still has its data.
type readObserver struct {
	block.Device
	beforeRelease func()
}

func (o readObserver) Release(request *block.Request) {
	o.beforeRelease()
	o.Device.Release(request)
}

func (h *blockHistory) getReadResult(request *block.Request) string {
	if request.Err != nil {
		return "error"
	}
	index := slices.IndexFunc(h.contents, func(known namedContent) bool { return bytes.Equal(known.content, request.Data) })
	require(index >= 0, "a read returns the content %s, which no step has produced", describeContent(request.Data))
	return h.contents[index].name
}

func (h *blockHistory) describeOutcome() string {
	var reports, kept []string
	for _, report := range h.listReports() {
		if report.Volume != h.block.volume || h.block.index < report.FirstBlock || h.block.index >= report.FirstBlock+report.BlockCount {
			continue
		}
		description := string(report.Cause)
		if report.DamagedNode != nil {
			description += " of " + h.getNodeName(*report.DamagedNode)
		}
		reports = append(reports, description)
	}
	slices.Sort(reports)
	for _, known := range h.contents {
		isKept := func(id block.NodeID) bool {
			return h.Hosts[id].Disk.ContainsBytes(quarantineDirectory, known.content)
		}
		if known.name != "zeros" && slices.ContainsFunc(bothNodes, isKept) {
			kept = append(kept, known.name)
		}
	}
	outcome := "reads " + strings.Join(h.readResults, ", ")
	if len(reports) > 0 {
		outcome += "; reports " + strings.Join(slices.Compact(reports), ", ")
	}
	if len(kept) > 0 {
		outcome += "; keeps " + strings.Join(kept, ", ")
	}
	if h.oracle.hasForcedPromotion {
		outcome += "; promoted"
	}
	return outcome
}
