package history

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/guest/client"
)

// script builds a synthetic history of one-block requests. Each event takes one second.
type script struct {
	*Checker
	t    *testing.T
	a, b *Session
}

type update struct {
	*Operation
	data []byte
}

var zeros = make([]byte, BlockSize)

func newScript(t *testing.T, log *LogWriter) *script {
	checker := NewChecker("vm00", log)
	checker.getTime = func() int64 { return int64(checker.clock) * 1e6 }
	return &script{checker, t, checker.OpenSession("a"), checker.OpenSession("b")}
}

func (s *script) getTime() time.Time { return time.UnixMicro(s.time) }

func (s *script) submitUpdate(session *Session, block int64, request Request) update {
	request.Offset, request.Length = block*BlockSize, BlockSize
	data := make([]byte, BlockSize)
	return update{s.Submit(session, request, data), data}
}

func (s *script) submitWrite(session *Session, block int64) update {
	return s.submitUpdate(session, block, Request{Op: client.OpWrite})
}

func (s *script) acknowledge(submitted update) []byte {
	s.Complete(submitted.Operation, true, nil)
	return submitted.data
}

func (s *script) writeBlock(session *Session, block int64) []byte {
	return s.acknowledge(s.submitWrite(session, block))
}

func (s *script) submitRead(session *Session, block int64) *Operation {
	return s.Submit(session, Request{Op: client.OpRead, Offset: block * BlockSize, Length: BlockSize}, nil)
}

func (s *script) readBlock(session *Session, block int64, result []byte) {
	s.Complete(s.submitRead(session, block), true, result)
}

func (s *script) submitFlush(session *Session) *Operation {
	return s.Submit(session, Request{Op: client.OpFlush}, nil)
}

func (s *script) flushSession(session *Session) { s.Complete(s.submitFlush(session), true, nil) }

func (s *script) createImage(blocks ...[]byte) Image {
	path := filepath.Join(s.t.TempDir(), "vm00.img")
	require.NoError(s.t, os.WriteFile(path, slices.Concat(blocks...), 0o600))
	require.NoError(s.t, os.Truncate(path, 1<<30))
	image, err := ReadImage(path, "vm00")
	require.NoError(s.t, err)
	return image
}

func listRules(violations []Violation) (rules []Rule) {
	for _, violation := range violations {
		rules = append(rules, violation.Rule)
	}
	return slices.Compact(rules)
}

func (s *script) listRules() []Rule {
	return listRules(s.ListViolations())
}

func withMarkers(data []byte, marker uint64) []byte {
	data = bytes.Clone(data)
	setMarkers(data, marker)
	return data
}

func TestViolatingHistoriesAreRejected(t *testing.T) {
	for name, test := range map[string]struct {
		expected Rule
		run      func(s *script)
	}{
		"stale read after failover": {LostWrite, func(s *script) {
			old := s.writeBlock(s.a, 0)
			s.writeBlock(s.a, 0)
			s.readBlock(s.b, 0, old)
		}},
		"stale read from the former primary": {LostWrite, func(s *script) {
			old := s.writeBlock(s.a, 0)
			s.writeBlock(s.b, 0)
			s.readBlock(s.a, 0, old)
		}},
		"one stale sector": {LostWrite, func(s *script) {
			data := s.writeBlock(s.a, 0)
			clear(data[BlockSize-SectorSize:])
			s.readBlock(s.a, 0, data)
		}},
		"lost discard": {LostWrite, func(s *script) {
			old := s.writeBlock(s.a, 0)
			s.acknowledge(s.submitUpdate(s.a, 0, Request{Op: client.OpDiscard}))
			s.readBlock(s.a, 0, old)
		}},
		"failed write lands after a later one": {LostWrite, func(s *script) {
			failed := s.submitWrite(s.a, 0)
			s.Complete(failed.Operation, false, nil)
			s.writeBlock(s.a, 0)
			s.readBlock(s.a, 0, failed.data)
		}},
		"outstanding write is replayed after a failback": {LostWrite, func(s *script) {
			s.writeBlock(s.a, 1)
			outstanding := s.submitWrite(s.a, 0)
			s.writeBlock(s.b, 1)
			s.writeBlock(s.b, 0)
			s.readBlock(s.OpenSession("a"), 0, s.acknowledge(outstanding))
		}},
		"concurrent writes change their order": {LostWrite, func(s *script) {
			first, second := s.submitWrite(s.a, 0), s.submitWrite(s.a, 0)
			s.acknowledge(first)
			s.readBlock(s.a, 0, s.acknowledge(second))
			s.readBlock(s.b, 0, first.data)
		}},
		"lost flushed write": {LostDurableWrite, func(s *script) {
			s.writeBlock(s.a, 0)
			s.flushSession(s.a)
			s.readBlock(s.b, 0, zeros)
		}},
		"lost FUA write": {LostDurableWrite, func(s *script) {
			s.acknowledge(s.submitUpdate(s.a, 0, Request{Op: client.OpWrite, FUA: true}))
			s.readBlock(s.b, 0, zeros)
		}},
		"flipped bit": {InventedData, func(s *script) {
			data := s.writeBlock(s.a, 0)
			data[1000] ^= 1
			s.readBlock(s.a, 0, data)
		}},
		"misdirected write": {InventedData, func(s *script) { s.readBlock(s.a, 1, s.writeBlock(s.a, 0)) }},
		"changed marker of an unmutated write": {InventedData, func(s *script) {
			s.readBlock(s.a, 0, withMarkers(s.writeBlock(s.a, 0), 1))
		}},
		"mutated write differs after failover": {UnstableData, func(s *script) {
			data := s.acknowledge(s.submitUpdate(s.a, 0, Request{Op: client.OpWrite, Mutated: true}))
			s.readBlock(s.a, 0, withMarkers(data, 1))
			s.readBlock(s.b, 0, withMarkers(data, 2))
		}},
		"both nodes acknowledge": {TwoWriters, func(s *script) {
			s.writeBlock(s.a, 0)
			s.writeBlock(s.b, 1)
			s.writeBlock(s.a, 2)
		}},
		"refused write of the former primary takes effect": {TwoWriters, func(s *script) {
			s.writeBlock(s.a, 0)
			s.writeBlock(s.b, 1)
			s.readBlock(s.b, 2, s.submitWrite(s.a, 2).data)
		}},
		"image lacks an acknowledged write": {LostWrite, func(s *script) {
			s.writeBlock(s.a, 0)
			s.Retain()
			s.CheckImage("b", s.createImage(), ImageOptions{})
		}},
		"image lacks a flushed write after power loss": {LostDurableWrite, func(s *script) {
			s.writeBlock(s.a, 0)
			s.flushSession(s.a)
			s.Retain()
			s.CheckImage("b", s.createImage(), ImageOptions{})
		}},
		"image has a write ahead of an earlier flush": {EpochOrder, func(s *script) {
			s.Retain()
			s.writeBlock(s.a, 0)
			s.submitFlush(s.a)
			s.CheckImage("b", s.createImage(zeros, s.submitWrite(s.a, 1).data), ImageOptions{})
		}},
		"image has data in an unwritten block": {InventedData, func(s *script) {
			s.Retain()
			s.CheckImage("b", s.createImage(zeros, bytes.Repeat([]byte{1}, BlockSize)), ImageOptions{})
		}},
		"copies differ in a marker": {DifferentCopies, func(s *script) {
			data := s.acknowledge(s.submitUpdate(s.a, 0, Request{Op: client.OpWrite, Mutated: true}))
			s.CompareImages(s.createImage(withMarkers(data, 1)), s.createImage(withMarkers(data, 2)), nil)
		}},
		"one copy has a failed write": {DifferentCopies, func(s *script) {
			failed := s.submitWrite(s.a, 0)
			s.Complete(failed.Operation, false, nil)
			s.CompareImages(s.createImage(), s.createImage(failed.data), s.ListBusyBlocks())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, nil)
			test.run(s)
			require.Equal(t, []Rule{test.expected}, s.listRules())
		})
	}
}

func TestPermittedHistoriesAreAccepted(t *testing.T) {
	for name, run := range map[string]func(s *script){
		"failed write may or may not take effect": func(s *script) {
			old, failed := s.writeBlock(s.a, 0), s.submitWrite(s.a, 0)
			s.Complete(failed.Operation, false, nil)
			s.readBlock(s.a, 0, failed.data)
			s.readBlock(s.b, 0, old)
		},
		"slow read returns any version of its duration": func(s *script) {
			old := s.writeBlock(s.a, 0)
			reads := []*Operation{s.submitRead(s.a, 0), s.submitRead(s.a, 0), s.submitRead(s.a, 0)}
			middle := s.writeBlock(s.a, 0)
			s.acknowledge(s.submitUpdate(s.a, 0, Request{Op: client.OpWriteZeroes}))
			s.writeBlock(s.a, 0)
			s.flushSession(s.a)
			for index, result := range [][]byte{old, middle, zeros} {
				s.Complete(reads[index], true, result)
			}
		},
		"acknowledgement of the former primary arrives late": func(s *script) {
			s.writeBlock(s.a, 1)
			late := s.submitWrite(s.a, 0)
			s.writeBlock(s.b, 1)
			s.readBlock(s.b, 0, s.acknowledge(late))
		},
		"new session after a failback": func(s *script) {
			s.writeBlock(s.a, 0)
			s.writeBlock(s.b, 0)
			s.writeBlock(s.OpenSession("a"), 0)
		},
		"crashed image lacks later writes": func(s *script) {
			old := s.writeBlock(s.a, 0)
			s.Retain()
			s.writeBlock(s.b, 0)
			s.flushSession(s.b)
			s.CheckImage("a", s.createImage(old), ImageOptions{})
		},
		"power loss keeps the later of two outstanding writes": func(s *script) {
			s.submitWrite(s.a, 0)
			later := s.submitWrite(s.a, 1)
			s.Retain()
			s.CheckImage("b", s.createImage(zeros, later.data), ImageOptions{})
			require.Equal(s.t, BlockSet{0: true, 1: true}, s.ListUnacknowledgedBlocks())
			s.acknowledge(later)
			require.Equal(s.t, BlockSet{0: true}, s.ListUnacknowledgedBlocks())
		},
		"outstanding write is on one copy": func(s *script) {
			outstanding := s.submitWrite(s.a, 0)
			s.CompareImages(s.createImage(), s.createImage(outstanding.data), s.ListBusyBlocks())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, nil)
			run(s)
			require.Empty(t, s.ListViolations())
		})
	}
}

// requireOnlyEarlierWritesCount observes zeros. A write makes that a violation only if it was acknowledged before beginObservation.
func requireOnlyEarlierWritesCount(t *testing.T, beginObservation func(s *script) (finish func())) {
	for isAcknowledgedFirst, expected := range map[bool][]Rule{true: {LostWrite}, false: nil} {
		s := newScript(t, nil)
		write := s.submitWrite(s.a, 0)
		if isAcknowledgedFirst {
			s.acknowledge(write)
		}
		finishObservation := beginObservation(s)
		if !isAcknowledgedFirst {
			s.acknowledge(write)
		}
		finishObservation()
		require.Equal(t, expected, s.listRules())
	}
}

func TestImageIsNotJudgedByWritesAcknowledgedAfterRetain(t *testing.T) {
	requireOnlyEarlierWritesCount(t, func(s *script) func() {
		s.Retain()
		return func() { s.CheckImage("b", s.createImage(), ImageOptions{}) }
	})
}

func TestMemoryDoesNotGrowWithTheHistory(t *testing.T) {
	s, random := newScript(t, nil), rand.New(rand.NewPCG(1, 1))
	// A request to a node that hangs must not hold later versions.
	s.submitRead(s.b, 0)
	for range 200 {
		for range 100 {
			s.Complete(s.submitWrite(s.a, random.Int64N(16)).Operation, random.IntN(10) > 0, nil)
		}
		s.flushSession(s.a)
	}
	require.Empty(t, s.unflushed)
	for _, block := range s.blocks {
		require.Less(t, len(block[0].versions), 8)
	}
}

func TestReplayJudgesAnImageAtAnEarlierTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vm00.history")
	log, err := CreateLog(path)
	require.NoError(t, err)
	s := newScript(t, log)
	old := s.acknowledge(s.submitUpdate(s.a, 0, Request{Op: client.OpWrite, FUA: true, Mutated: true}))
	s.readBlock(s.a, 0, old)
	crash := s.getTime()
	latest := s.writeBlock(s.b, 0)
	s.Complete(s.submitWrite(s.b, 0).Operation, false, nil)
	s.CloseSession(s.a)
	require.NoError(t, log.Close())

	for _, test := range []struct {
		moment   time.Time
		block    []byte
		expected []Rule
	}{
		{crash, old, nil}, {crash, zeros, []Rule{LostDurableWrite}}, {crash, latest, []Rule{InventedData}},
		{s.getTime(), latest, nil}, {s.getTime(), old, []Rule{LostWrite}},
	} {
		replayed, err := Replay(path, "vm00", test.moment, test.moment)
		require.NoError(t, err)
		replayed.CheckImage("a", s.createImage(test.block), ImageOptions{})
		require.Equal(t, test.expected, listRules(replayed.ListViolations()))
	}
	var output bytes.Buffer
	require.NoError(t, PrintSectorHistory(&output, path, 0))
	require.Contains(t, output.String(), "4 submit on session 2: {Op:write Offset:0 Length:4096 FUA:true Mutated:true}")
}

func TestReadIsNotJudgedByWritesAcknowledgedAfterItsSubmission(t *testing.T) {
	requireOnlyEarlierWritesCount(t, func(s *script) func() {
		read := s.submitRead(s.a, 0)
		return func() { s.Complete(read, true, zeros) }
	})
}
