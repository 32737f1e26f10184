package transport

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCorruptedRecordDiffersFromEndOfInput(t *testing.T) {
	body := make([]byte, 32)
	for name, test := range map[string]struct {
		input    []byte
		expected error
	}{
		"type":    {append([]byte{22, 3, 3, 0, 32}, body...), ErrCorruptedRecord},
		"version": {append([]byte{23, 3, 7, 0, 32}, body...), ErrCorruptedRecord},
		"length":  {append([]byte{23, 3, 3, 128, 32}, body...), ErrCorruptedRecord},
		"body":    {append([]byte{23, 3, 3, 0, 32}, body...), ErrCorruptedRecord},
		"end":     {[]byte{23, 3, 3, 0, 32}, io.ErrUnexpectedEOF},
	} {
		t.Run(name, func(t *testing.T) {
			dialed, accepted := connectPair(t, false)
			runStream(t, dialed, func(stream Stream) {
				stream.(*tlsStream).socket.Write(test.input)
				stream.Close()
			})
			failures := make(chan error, 1)
			runStream(t, accepted, func(stream Stream) {
				if _, err := stream.Read(make([]byte, 1)); err != nil {
					stream.Close()
					failures <- err
				}
			})
			require.ErrorIs(t, <-failures, test.expected)
		})
	}
}
