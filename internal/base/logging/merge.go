package logging

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Each message has a burst of burstCount records, which is one per volume of a typical
	// node. After that it gets one record per mergeInterval.
	burstCount    = 40
	mergeInterval = 10 * time.Second
	// maxMessageCount bounds the state of messages that a library formats itself.
	maxMessageCount = 1024
)

// mergingHandler merges warnings and errors that have the same message, whatever their attributes.
type mergingHandler struct {
	slog.Handler
	merger *merger
	queue  *writeQueue
}

func (h *mergingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &mergingHandler{h.Handler.WithAttrs(attributes), h.merger, h.queue}
}

func (h *mergingHandler) WithGroup(name string) slog.Handler {
	return &mergingHandler{h.Handler.WithGroup(name), h.merger, h.queue}
}

func (h *mergingHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelWarn && record.Level != LevelAudit && h.merger.merge(h.Handler, record) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

type merger struct {
	mutex    sync.Mutex
	messages map[string]*messageState
}

type messageState struct {
	limiter *rate.Limiter
	// mergedCount records await a summary, which handler writes as latest with that count.
	mergedCount int
	latest      slog.Record
	handler     slog.Handler
}

// merge reports whether a later summary replaces record.
func (m *merger) merge(handler slog.Handler, record slog.Record) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.messages[record.Message]
	if state == nil {
		if len(m.messages) >= maxMessageCount {
			maps.DeleteFunc(m.messages, func(_ string, other *messageState) bool { return other.mergedCount == 0 })
		}
		state = &messageState{limiter: rate.NewLimiter(rate.Every(mergeInterval), burstCount)}
		m.messages[record.Message] = state
	}
	if state.mergedCount == 0 {
		if state.limiter.Allow() {
			return false
		}
		time.AfterFunc(mergeInterval, func() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			state.writeSummary()
		})
	}
	state.mergedCount++
	state.latest, state.handler = record.Clone(), handler
	return true
}

func (m *merger) writeSummaries() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, state := range m.messages {
		state.writeSummary()
	}
}

func (s *messageState) writeSummary() {
	if s.mergedCount == 0 {
		return
	}
	s.limiter.Allow() // The summary is the record of this interval.
	s.latest.AddAttrs(slog.Int("merged_records", s.mergedCount))
	_ = s.handler.Handle(context.Background(), s.latest) // The queue never fails.
	s.mergedCount, s.latest, s.handler = 0, slog.Record{}, nil
}
