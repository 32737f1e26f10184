package history

import (
	"fmt"
	"io"
	"time"
)

// PrintSectorHistory prints the sessions of the log at path, and its requests that include
// the byte at offset.
func PrintSectorHistory(output io.Writer, path string, offset int64) error {
	outstanding := map[Tick]bool{}
	for event, err := range ReadLog(path) {
		if err != nil {
			return err
		}
		var text string
		switch request := event.Request; {
		case event.Kind == OpenEvent:
			text = "open a session on node " + event.Node
		case event.Kind == CloseEvent:
			text = fmt.Sprintf("close session %d", event.Subject)
		case event.Kind == SubmitEvent && request.Offset <= offset && offset < request.Offset+request.Length:
			text, outstanding[event.Tick] = fmt.Sprintf("submit on session %d: %+v", event.Subject, request), true
		case event.Kind == CompleteEvent && outstanding[event.Subject]:
			text = fmt.Sprintf("complete %d: succeeded %t", event.Subject, event.Succeeded)
			delete(outstanding, event.Subject)
		default:
			continue
		}
		if _, err := fmt.Fprintln(output, time.UnixMicro(event.Time).UTC().Format("15:04:05.000000"), event.Tick, text); err != nil {
			return err
		}
	}
	return nil
}
