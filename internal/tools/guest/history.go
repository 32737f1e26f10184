package guest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"time"

	"twindisk/internal/tools/guest/client"
	"twindisk/internal/tools/guest/content"
)

const historyBufferSize = 64 << 10

// historyEvent is one line of a recording.
type historyEvent struct {
	Event   string `json:"event"`
	TimeNs  int64  `json:"time_ns"`
	Volume  string `json:"volume"`
	Request uint64 `json:"request"`
	// Node is 0 for --node-dir and 1 for --failover-dir.
	Node     int               `json:"node"`
	Op       string            `json:"op"`
	Offset   int64             `json:"offset"`
	Length   int               `json:"length"`
	Write    content.WriteID   `json:"write,omitempty"`
	Observed []content.WriteID `json:"observed,omitempty"`
	Error    string            `json:"error,omitempty"`
}

// historyWriter appends whole lines to a file that all event loops share. A nil one does nothing.
type historyWriter struct {
	file    *os.File
	buffer  bytes.Buffer
	encoder *json.Encoder
	event   historyEvent
	err     error
}

func openHistory(path string) (*historyWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	writer := &historyWriter{file: file}
	writer.encoder = json.NewEncoder(&writer.buffer)
	return writer, nil
}

func newHistoryEvent(name string, op *operation, now time.Duration) historyEvent {
	return historyEvent{
		Event: name, TimeNs: int64(now), Volume: op.vm.name, Request: op.serial, Node: op.vm.targetIndex,
		Op: op.Op.String(), Offset: op.Offset, Length: len(op.Data), Write: op.writeID,
	}
}

func (w *historyWriter) recordRequest(op *operation, now time.Duration) {
	if w != nil {
		w.event = newHistoryEvent("request", op, now)
		w.appendEvent()
	}
}

func (w *historyWriter) recordReply(op *operation, now time.Duration) {
	if w == nil {
		return
	}
	w.event = newHistoryEvent("reply", op, now)
	if op.Err != nil {
		w.event.Error = op.Err.Error()
	} else if op.Op == client.OpRead {
		w.event.Observed = op.read.Observed
	}
	w.appendEvent()
}

func (w *historyWriter) appendEvent() {
	w.err = cmp.Or(w.err, w.encoder.Encode(&w.event))
	if w.buffer.Len() >= historyBufferSize {
		w.flush()
	}
}

func (w *historyWriter) flush() {
	_, err := w.file.Write(w.buffer.Bytes())
	w.err = cmp.Or(w.err, err)
	w.buffer.Reset()
}

func (w *historyWriter) close() error {
	if w == nil {
		return nil
	}
	w.flush()
	return cmp.Or(w.err, w.file.Close())
}
