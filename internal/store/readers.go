package store

import "twindisk/internal/eventloop"

const readerCount, readBatchSize = 3, 16

// readers spreads the reads of a long turn over further loops.
type readers struct {
	loops     [readerCount]*eventloop.Loop
	nextIndex int
	// turnCount counts the reads of the current turn.
	turnCount int
	batch     []*request
}

// delegate reports whether another loop will perform r.
func (s *readers) delegate(r *request) bool {
	loop, isLoop := r.file.executor.(*eventloop.Loop)
	if !isLoop {
		return false
	}
	s.turnCount++
	if s.turnCount == 1 {
		loop.Defer(func() { s.turnCount = 0; s.startBatch(loop) })
		return false
	}
	s.batch = append(s.batch, r)
	if len(s.batch) == readBatchSize {
		s.startBatch(loop)
	}
	return true
}

func (s *readers) startBatch(owner *eventloop.Loop) {
	if len(s.batch) == 0 {
		return
	}
	if s.loops[s.nextIndex] == nil {
		s.loops[s.nextIndex] = owner.NewSibling()
	}
	batch, reader := s.batch, s.loops[s.nextIndex]
	s.batch, s.nextIndex = make([]*request, 0, readBatchSize), (s.nextIndex+1)%readerCount
	reader.Post(func() {
		for _, r := range batch {
			reader.AnnounceWork(len(r.op.Data))
			r.perform()
		}
		owner.Post(func() {
			for _, r := range batch {
				r.onResult()
			}
		})
	})
}
