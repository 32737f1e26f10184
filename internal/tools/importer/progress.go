package importer

import (
	"bytes"
	"fmt"

	"twindisk/internal/control/admin"
)

// progressParser reads the output of `qemu-img -p`, in which each "(12.34/100%)" ends with a carriage return.
type progressParser struct {
	totalBytes int64
	// onProgress may be nil.
	onProgress  func(admin.Progress)
	partialLine []byte
}

func (p *progressParser) Write(output []byte) (int, error) {
	lines := bytes.Split(append(p.partialLine, output...), []byte("\r"))
	p.partialLine = lines[len(lines)-1]
	for _, line := range lines[:len(lines)-1] {
		var percentage float64
		if _, err := fmt.Sscanf(string(bytes.TrimSpace(line)), "(%f/100", &percentage); err == nil && p.onProgress != nil {
			p.onProgress(admin.Progress{Done: int64(percentage / 100 * float64(p.totalBytes)), Total: p.totalBytes})
		}
	}
	return len(output), nil
}
