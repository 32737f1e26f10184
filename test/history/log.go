package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"time"

	"twindisk/internal/tools/guest/client"
)

// EventKind is the kind of an Event.
type EventKind uint8

// The kinds of Event.
const (
	OpenEvent EventKind = iota
	CloseEvent
	SubmitEvent
	CompleteEvent
)

// Event is one entry of a volume's log. The data of reads is not logged.
type Event struct {
	Kind EventKind
	Tick Tick
	// Time is the Unix time in microseconds.
	Time int64
	// Subject is the tick of the SubmitEvent for a CompleteEvent, and otherwise of the session's OpenEvent.
	Subject   Tick
	Node      string
	Request   Request
	Succeeded bool
}

// An encoded event is one byte of these fields, then varints: the time since the previous
// event, the distance to Subject, and for a SubmitEvent the offset and length in sectors.
const (
	kindMask = 3
	opShift  = 2
	opMask   = 7
	// bitOutcome is FUA, Succeeded or node "b", depending on the kind.
	bitOutcome = 1 << 5
	bitMutated = 1 << 6
)

// LogWriter appends the events of one Checker to a file, at about 14 bytes for each request.
type LogWriter struct {
	file     *os.File
	writer   *bufio.Writer
	lastTime int64
}

// CreateLog creates the log file at path, which must not exist.
func CreateLog(path string) (*LogWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	return &LogWriter{file: file, writer: bufio.NewWriterSize(file, 1<<16)}, nil
}

func (l *LogWriter) appendEvent(event Event) {
	header := byte(event.Kind) | byte(event.Request.Op)<<opShift
	if event.Request.FUA || event.Succeeded || event.Node == "b" {
		header |= bitOutcome
	}
	if event.Request.Mutated {
		header |= bitMutated
	}
	fields := []int64{event.Time - l.lastTime, int64(event.Tick - event.Subject), event.Request.Offset / SectorSize, event.Request.Length / SectorSize}
	encoded := append(l.writer.AvailableBuffer(), header)
	for _, field := range fields[:countFields(event.Kind)] {
		encoded = binary.AppendVarint(encoded, field)
	}
	l.lastTime = event.Time
	// The writer keeps its first error for Close.
	_, _ = l.writer.Write(encoded)
}

func countFields(kind EventKind) int {
	if kind == SubmitEvent {
		return 4
	}
	return 2
}

// Close writes the buffered events. The Checker must record no more.
func (l *LogWriter) Close() error { return errors.Join(l.writer.Flush(), l.file.Close()) }

// ReadLog yields the events of the log at path. An error ends the sequence.
func ReadLog(path string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(Event{}, err)
			return
		}
		defer file.Close()
		reader, event := bufio.NewReader(file), Event{Tick: initialWrite.completedAt}
		for {
			if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
				return
			}
			if event, err = decodeEvent(reader, event); err != nil {
				yield(Event{}, fmt.Errorf("read %s: %w", path, err))
				return
			}
			if !yield(event, nil) {
				return
			}
		}
	}
}

func decodeEvent(reader *bufio.Reader, previous Event) (Event, error) {
	header, err := reader.ReadByte()
	event := Event{Kind: EventKind(header & kindMask), Tick: previous.Tick + 1}
	var fields [4]int64
	for index := 0; err == nil && index < countFields(event.Kind); index++ {
		fields[index], err = binary.ReadVarint(reader)
	}
	event.Time, event.Subject = previous.Time+fields[0], event.Tick-Tick(fields[1])
	switch outcome := header&bitOutcome != 0; {
	case event.Kind == SubmitEvent:
		event.Request = Request{client.Op(header >> opShift & opMask), fields[2] * SectorSize, fields[3] * SectorSize, outcome, header&bitMutated != 0}
	case event.Kind == CompleteEvent:
		event.Succeeded = outcome
	case event.Kind == OpenEvent && outcome:
		event.Node = "b"
	case event.Kind == OpenEvent:
		event.Node = "a"
	}
	return event, err
}

// Replay rebuilds the Checker of volume from the log at path, ready for CheckImage. It calls
// Retain at the time retainFrom or else at the end, and ignores the events after until.
func Replay(path, volume string, retainFrom, until time.Time) (*Checker, error) {
	checker := NewChecker(volume, nil)
	var eventTime int64
	checker.getTime = func() int64 { return eventTime }
	sessions, operations := map[Tick]*Session{}, map[Tick]*Operation{}
	for event, err := range ReadLog(path) {
		if err != nil {
			return nil, err
		}
		if eventTime = event.Time; eventTime > until.UnixMicro() {
			break
		}
		if checker.retention == nil && eventTime >= retainFrom.UnixMicro() {
			checker.Retain()
		}
		switch session, operation := sessions[event.Subject], operations[event.Subject]; {
		case event.Kind == OpenEvent:
			sessions[event.Tick] = checker.OpenSession(event.Node)
		case event.Kind == CloseEvent && session != nil:
			checker.CloseSession(session)
		case event.Kind == SubmitEvent && session != nil:
			operations[event.Tick] = checker.Submit(session, event.Request, nil)
		case event.Kind == CompleteEvent && operation != nil:
			checker.Complete(operation, event.Succeeded, nil)
			delete(operations, event.Subject)
		default:
			return nil, fmt.Errorf("read %s: event %d refers to unknown event %d", path, event.Tick, event.Subject)
		}
	}
	if checker.retention == nil {
		checker.Retain()
	}
	return checker, nil
}
