package guest

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// progressPrinter prints one line for each call, with the rates since the previous one.
type progressPrinter struct {
	output       io.Writer
	previous     counts
	previousTime time.Duration
}

func (p *progressPrinter) print(schedule window, current counts) {
	now := readClock()
	getRate := func(kind counter) float64 {
		return float64(current[kind]-p.previous[kind]) / (now - max(p.previousTime, schedule.Start)).Seconds()
	}
	var line string
	switch {
	case schedule.Start == 0 || now < schedule.Start+reportInterval:
		line = "preparing  prefilled " + humanize.Bytes(uint64(current[countPrefillBytes]))
	case now >= schedule.End:
		line = "finishing  read back " + humanize.Bytes(uint64(current[countReadBackBytes]))
	default:
		line = "warm-up  "
		if now >= schedule.MeasureStart {
			line = fmt.Sprintf("%3.0f/%3.0f s", (now - schedule.MeasureStart).Seconds(), (schedule.End - schedule.MeasureStart).Seconds())
		}
		line += fmt.Sprintf("  %6.0f writes/s  %4.0f MB/s  %6.0f reads/s  %4.0f flushes/s",
			getRate(countWrites), getRate(countWriteBytes)/1e6, getRate(countReads), getRate(countFlushes))
	}
	line += fmt.Sprintf("  %d errors  %d mismatches", current[countErrors], current[countMismatches])
	if current[countReconnects]+current[countRestarts] > 0 {
		line += fmt.Sprintf("  %d reconnects  %d restarts", current[countReconnects], current[countRestarts])
	}
	_, _ = fmt.Fprintln(p.output, line)
	p.previous, p.previousTime = current, now
}

// FormatText returns the result as lines of text. The last line is the headline figure.
func (r *Result) FormatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s over %s, %d volumes, %.1f s\n", r.Workload.Profile, r.Protocol, r.Workload.VolumeCount, r.Seconds)
	fmt.Fprintf(&text, "%-14s %10s %10s %10s %10s %10s\n", "latency, µs", "count", "p50", "p99", "p99.9", "max")
	for _, row := range []struct {
		name string
		Latency
	}{{"write", r.Write}, {"quiet write", r.QuietWrite}, {"write + flush", r.WriteFlush}, {"read", r.Read}, {"generator lag", r.GeneratorLag}} {
		if row.Count > 0 {
			fmt.Fprintf(&text, "%-14s %10d %10.1f %10.1f %10.1f %10.1f\n", row.name, row.Count, row.P50, row.P99, row.P999, row.Max)
		}
	}
	fmt.Fprintf(&text, "achieved       %.0f writes/s (%.0f MB/s), %.0f reads/s (%.0f MB/s), %.0f flushes/s\n",
		r.WritesPerSecond, r.WriteBytesPerSecond/1e6, r.ReadsPerSecond, r.ReadBytesPerSecond/1e6, r.FlushesPerSecond)
	fmt.Fprintf(&text, "guests         longest stall %.1f ms, least progress %d writes\n", r.LongestStallMs, r.LeastGuestWrites)
	if r.Reconnects+r.Restarts+r.Interrupted > 0 {
		fmt.Fprintf(&text, "recovery       %d reconnects, %d restarts, %d requests interrupted\n", r.Reconnects, r.Restarts, r.Interrupted)
	}
	for _, server := range r.Servers {
		if server.Exited {
			fmt.Fprintf(&text, "server         %s: exited during the run\n", server.Name)
		} else {
			fmt.Fprintf(&text, "server         %s: %.2f cores, peak RSS %s, private RSS %s\n",
				server.Name, server.Cores, humanize.IBytes(server.PeakRSSBytes), humanize.IBytes(server.PrivateRSSBytes))
		}
	}
	if len(r.Servers) > 0 {
		fmt.Fprintf(&text, "kernel threads %.2f cores; the hypervisor withheld %.2f\n", r.KernelCores, r.StealCores)
	}
	for index, segment := range r.Segments {
		fmt.Fprintf(&text, "segment %-6d %.1f s, write p99 %.0f µs, p99.9 %.0f µs\n", index, segment.Seconds, segment.Write.P99, segment.Write.P999)
	}
	fmt.Fprintf(&text, "checks         %d errors, %d mismatches, %s read back\n", r.Errors, r.Mismatches, humanize.Bytes(uint64(r.ReadBackBytes)))
	for _, problem := range r.Problems {
		fmt.Fprintf(&text, "problem        %s\n", problem)
	}
	return text.String() + r.formatHeadline() + "\n"
}

func (r *Result) formatHeadline() string {
	switch profile := r.Workload.Profile; profile {
	case "saturate":
		return fmt.Sprintf("%s: %.0f MB/s, %.0f writes/s", profile, r.WriteBytesPerSecond/1e6, r.WritesPerSecond)
	case "saturate-read":
		return fmt.Sprintf("%s: %.0f MB/s, %.0f reads/s", profile, r.ReadBytesPerSecond/1e6, r.ReadsPerSecond)
	case "burst":
		return fmt.Sprintf("%s: quiet write p99 %.0f µs, bursting guests' write + flush p99 %.0f µs", profile, r.QuietWrite.P99, r.WriteFlush.P99)
	case "commit":
		return fmt.Sprintf("%s: at %.0f writes/s, write + flush p99 %.0f µs", profile, r.WritesPerSecond, r.WriteFlush.P99)
	case "neighbor":
		return fmt.Sprintf("%s: at %.0f MB/s, quiet write p99 %.0f µs", profile, r.WriteBytesPerSecond/1e6, r.QuietWrite.P99)
	default:
		return fmt.Sprintf("%s: at %.0f writes/s, write p99 %.0f µs", profile, r.WritesPerSecond, r.Write.P99)
	}
}
