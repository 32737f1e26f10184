package simulation

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

// This file prints the history of one block.

var tracedBlock = flag.String("trace-block", "", "print the faults, and the history of the block VOLUME:INDEX")

// ioLinePattern matches the lines of a full trace that describe single requests and I/O operations.
var ioLinePattern = regexp.MustCompile(`^ *\S+ (guest on |LOG .*level=(DEBUG|INFO)|[ab]: (read|write|sync|discard|list|allocate|get size|extend|open|replace|stat|statfs|remove|rename|witness call|dial|\d+ bytes) |witness: [ab] swaps|witness: swap from)`)

// faultFilter drops the lines that match ioLinePattern.
type faultFilter struct{ output io.Writer }

func (f faultFilter) Write(line []byte) (int, error) {
	if ioLinePattern.Match(line) {
		return len(line), nil
	}
	return f.output.Write(line)
}

// isTraced reports whether a byte range of volume overlaps the traced block.
func isTraced(volume string, offset, length int64) bool {
	name, number, _ := strings.Cut(*tracedBlock, ":")
	if name != volume {
		return false
	}
	index, err := strconv.ParseInt(number, 10, 64)
	requireNoError(err)
	return offset < (index+1)*block.Size && index*block.Size < offset+length
}

// describeContent lists the stamps of a block's sectors, without repetitions. A sector that is no stamp shows as "?".
func describeContent(content []byte) string {
	if content == nil {
		return "unreadable"
	}
	var stamps []string
	for sector := range slices.Chunk(content, block.SectorSize) {
		stamp := binary.LittleEndian.Uint64(sector)
		if (&write{stamp: stamp}).matches(0, sector) {
			stamps = append(stamps, strconv.FormatUint(stamp, 10))
		} else {
			stamps = append(stamps, "?")
		}
	}
	return strings.Join(slices.Compact(stamps), "/")
}

var opNames = map[block.Op]string{block.OpRead: "read", block.OpWrite: "write", block.OpZero: "zero", block.OpFlush: "flush"}

// traceRequest follows the start and the end of a request. stamp is that of a write.
func (g *guests) traceRequest(a *attachment, request *block.Request, stamp uint64, hasEnded bool) {
	isFlush := request.Op == block.OpFlush && hasEnded && strings.HasPrefix(*tracedBlock, a.Name+":")
	if !isFlush && !isTraced(a.Name, request.Offset, request.Length) {
		return
	}
	event := "starts"
	if hasEnded {
		event = fmt.Sprint("ends with ", request.Err)
	}
	g.Tracef("    guest on %s: %s %d, sectors %d+%d, FUA %t, %s", a.node.id, opNames[request.Op], stamp,
		request.Offset/block.SectorSize, request.Length/block.SectorSize, request.FUA, event)
}

func (s *simulation) traceReports(id block.NodeID, reports []divergence.Report) {
	for _, report := range reports {
		if isTraced(report.Volume, report.Offset, report.Length) {
			s.Tracef("    REPORT from %s: %s on %v, repaired: %t", id, report.Cause, report.DamagedNode, report.Repaired)
		}
	}
}

func (o *oracle) traceWrite(id block.NodeID, b *blockState, content []byte, err error) {
	if isTraced(b.volume, b.index*block.Size, block.Size) {
		o.g.Tracef("    disk of %s: writes %s, error %v", id, describeContent(content), err)
	}
}

// traceState prints the oracle's view of b if that has changed.
func (o *oracle) traceState(b *blockState) {
	if !isTraced(b.volume, b.index*block.Size, block.Size) {
		return
	}
	var description strings.Builder
	for _, id := range bothNodes {
		state := &b.copies[id]
		_, _ = fmt.Fprintf(&description, "%s=%s", id, describeContent(state.content))
		for _, mark := range []struct {
			name  string
			isSet bool
		}{
			{"stale", state.isStale}, {"torn", state.isTorn}, {"NO-METADATA", o.hasLostMetadataOf(id, b.volume)},
			{"DAMAGED", state.damage != nil}, {"accepted", state.damage != nil && state.damage.isAccepted},
		} {
			if mark.isSet {
				description.WriteString(" " + mark.name)
			}
		}
		description.WriteString(" | ")
	}
	_, _ = fmt.Fprintf(&description, "open=%t bad=%t lost=%t", o.isOpen(b), b.mayBeBad, b.lostAt != 0)
	if description.String() != o.g.lastTracedState {
		o.g.lastTracedState = description.String()
		o.g.Tracef("    oracle: %s", o.g.lastTracedState)
	}
}
