package campaign

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"twindisk/internal/tools/guest/client"
	"twindisk/test/history"
)

const progressInterval = 10 * time.Second

// DriveOptions describes a load on a pair whose faults come from outside.
type DriveOptions struct {
	LoadOptions
	// Addresses holds the TCP address of the relay on node a and on node b.
	Addresses [2]string
	// Directory receives the record. It must be on a machine that does not fail.
	Directory               string
	Duration, BurstInterval time.Duration
	// MinimumStall is the shortest stall that is logged.
	MinimumStall time.Duration
}

// DriveResult is the content of result.json.
type DriveResult struct {
	Volumes    []string            `json:"volumes"`
	Counts     history.Counts      `json:"counts"`
	Violations []history.Violation `json:"violations"`
	// Error says why the final read of the working set did not finish.
	Error string `json:"error,omitempty"`
}

func getResultPath(directory string) string { return filepath.Join(directory, "result.json") }

func getUnixSeconds(moment time.Time) float64 { return float64(moment.UnixMilli()) / 1000 }

// eventLog writes one JSON object per line.
type eventLog struct {
	mutex   sync.Mutex
	encoder *json.Encoder
	err     error
}

func (l *eventLog) writeEvent(kind string, fields map[string]any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	fields["event"], fields["time"] = kind, getUnixSeconds(time.Now())
	if l.err == nil {
		l.err = l.encoder.Encode(fields)
	}
}

// Drive loads both nodes over NBD until the duration or ctx ends, checks every read, and
// then reads the whole working set. It writes events.jsonl, result.json and the event logs
// to the directory. Judge gives the verdict.
func Drive(ctx context.Context, options DriveOptions) (result DriveResult, err error) {
	if options.BurstInterval <= 0 {
		return result, fmt.Errorf("the burst interval must be positive, got %v", options.BurstInterval)
	}
	if err := errors.Join(options.validate(), os.MkdirAll(options.Directory, 0o755)); err != nil {
		return result, err
	}
	file, err := os.OpenFile(filepath.Join(options.Directory, "events.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return result, err
	}
	defer file.Close()
	events := &eventLog{encoder: json.NewEncoder(file)}

	// The block client dials only Unix sockets.
	socketDirectory, err := os.MkdirTemp("", "drive")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(socketDirectory)
	nodeNames := [2]string{"a", "b"}
	for index, name := range nodeNames {
		proxy, err := StartProxy(Address{"unix", filepath.Join(socketDirectory, name)}, Address{"tcp", options.Addresses[index]})
		if err != nil {
			return result, err
		}
		defer proxy.Close()
	}
	load, err := startLoad(options.Directory, options.LoadOptions, func(volume string) (endpoints []history.Endpoint) {
		for _, name := range nodeNames {
			target := client.Target{Protocol: client.NBD, Socket: filepath.Join(socketDirectory, name), Export: volume}
			endpoints = append(endpoints, history.Endpoint{Node: name, Target: target}, history.Endpoint{Node: name, Target: target, ReadOnly: true})
		}
		return endpoints
	}, func(volume string, start, end time.Time) {
		if end.Sub(start) >= options.MinimumStall {
			events.writeEvent("stall", map[string]any{"volume": volume, "start": getUnixSeconds(start), "seconds": end.Sub(start).Seconds()})
		}
	})
	if err != nil {
		return result, err
	}
	runBursts(ctx, load, options, events)

	finalCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
	defer cancel()
	if err = load.pause(finalCtx); err == nil {
		err = load.readWorkingSets(finalCtx)
	}
	if err != nil {
		result.Error = err.Error()
	}
	stopErr := load.stop()
	result.Counts, result.Violations = load.getCounts(), load.listViolations()
	for _, volume := range load.volumes {
		result.Volumes = append(result.Volumes, volume.name)
	}
	encoded, err := json.MarshalIndent(result, "", " ")
	return result, errors.Join(stopErr, events.err, err, os.WriteFile(getResultPath(options.Directory), encoded, 0o644))
}

func runBursts(ctx context.Context, load *load, options DriveOptions, events *eventLog) {
	ctx, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	bursts, progress := time.Tick(options.BurstInterval), time.Tick(progressInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-bursts:
			events.writeEvent("burst", map[string]any{})
			load.startBurst()
		case <-progress:
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			violations := load.listViolations()
			events.writeEvent("progress", map[string]any{
				"counts": load.getCounts(), "heap_bytes": memory.HeapInuse,
				"violation_count": len(violations), "first_violations": violations[:min(3, len(violations))],
			})
		}
	}
}
