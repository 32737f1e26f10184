package servers

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"twindisk/test/pairtest"
)

const maxWarningCount = 12

// warningPattern captures the time of day, the message, the node and the other attributes of a log record that may explain a failure.
var warningPattern = regexp.MustCompile(
	`(?m)^time=\S+T(\S+) level=(?:WARN|ERROR|AUDIT) msg=("[^"]*") pair=\S+ node=(\w)(?: command=.* duration=\S+)?(.*)`)

// formatWarnings returns the last warnings, errors and failed commands in logs, by time. Of a repeated message it keeps the first.
func formatWarnings(logs string) string {
	records := slices.DeleteFunc(warningPattern.FindAllStringSubmatch(logs, -1), func(record []string) bool {
		return record[2] == `"command started"` || record[2] == `"command succeeded"`
	})
	slices.SortFunc(records, slices.Compare)
	records = slices.CompactFunc(records, func(a, b []string) bool { return a[2] == b[2] && a[3] == b[3] })
	var text strings.Builder
	for _, record := range records[max(0, len(records)-maxWarningCount):] {
		fmt.Fprintf(&text, "%s %s %s%.160s\n", record[1], record[3], record[2], record[4])
	}
	return text.String()
}

// logVMs prints the likely causes of a failure first, because CI truncates a long output.
func (p *Pair) logVMs() {
	if !p.t.Failed() {
		return
	}
	logs := pairtest.ReadText(p.GetPath(pairtest.A, "node.log")) + pairtest.ReadText(p.GetPath(pairtest.B, "node.log"))
	p.t.Logf("the nodes' last warnings:\n%s", formatWarnings(logs))
	for _, server := range p.Servers {
		status := p.GetStatus(server.node)
		vms, _ := json.Marshal(status.VMs)
		p.t.Logf("node %s has the VMs %s, and the problems %q", server.node, vms, status.Problems)
	}
	for _, pattern := range []string{"?/consoles/*.console", "?/logs/qemu/*.log", "?/*.log"} {
		paths, _ := filepath.Glob(filepath.Join(p.Directory, pattern))
		for _, path := range paths {
			text := pairtest.ReadText(path)
			startIndex := len(text) - 500
			if traceIndex := strings.Index(text, "Call Trace:"); traceIndex >= 0 { // A guest's first oops has the cause.
				startIndex = traceIndex - 3000
			}
			if text != "" {
				p.t.Logf("%s:\n%.8000s", path, text[max(0, startIndex):])
			}
		}
	}
}
