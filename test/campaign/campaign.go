// Package campaign injects faults into real twindisk processes under load, and holds what
// the guests and the images show against the promises in docs/reference/guarantees.md. Run does so on
// one machine. Drive loads a pair on other machines, whose faults come from outside.
package campaign

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"twindisk/test/campaign/powerloss"
	"twindisk/test/history"
)

// Options describes a campaign. The seed fixes the faults and their parameters, but not the
// timing of the processes.
type Options struct {
	LoadOptions
	// Executable is the twindisk program under test.
	Executable string
	// PowerLoss makes most kills of a node lose unsynced data, and permits the disk faults.
	// Executable must be built with the tag powerloss.
	PowerLoss bool
	// SavedVMPercent is the share of the faults across which a QEMU is saved and restored.
	SavedVMPercent int
	// secondaryDiskFault is set on the secondary before each fault, to test the checkers.
	secondaryDiskFault powerloss.Fault
	// Directory receives a subdirectory for each pair, which remains only after a violation.
	Directory             string
	PairCount, FaultCount int
	// Kinds restricts the faults. Empty means all of ListFaultKinds.
	Kinds []string
	// MaxFailures is the number of failed pairs that ends the campaign.
	MaxFailures int
	// OnFailure, if set, is called as soon as a pair has failed.
	OnFailure func(Failure)
}

// Failure is a pair that broke a promise, or did not recover.
type Failure struct {
	// Kind is the fault during which it happened.
	Kind string
	// Directory holds the pair's logs, histories and disks.
	Directory string
	Err       error
}

func (f Failure) String() string {
	return fmt.Sprintf("VIOLATION during %s, kept in %s:\n%v", f.Kind, f.Directory, f.Err)
}

// Result is the outcome of a campaign.
type Result struct {
	// Stalls holds, by kind, the longest guest stall of each fault that passed.
	Stalls   map[string][]time.Duration
	Counts   history.Counts
	Failures []Failure
	// LostBytes counts the unsynced bytes that power losses destroyed.
	LostBytes int64
	// AdmittedSaveCount and RefusedSaveCount count the restores of saved VMs.
	AdmittedSaveCount, RefusedSaveCount int
}

type campaign struct {
	options Options
	cancel  context.CancelFunc
	mutex   sync.Mutex
	result  Result
}

// Run runs the campaign until its faults are done or ctx ends. A failed pair is replaced by a new one.
func Run(ctx context.Context, options Options) (Result, error) {
	applicableKinds := ListFaultKinds(options.PowerLoss)
	if len(options.Kinds) == 0 {
		options.Kinds = applicableKinds
	}
	for _, kind := range options.Kinds {
		if faults[kind] == nil {
			return Result{}, fmt.Errorf("unknown fault kind %q: expected one of %q", kind, applicableKinds)
		}
		if !slices.Contains(applicableKinds, kind) {
			return Result{}, fmt.Errorf("the fault kind %q needs --power-loss and a program built with -tags powerloss", kind)
		}
	}
	if options.PairCount < 1 || options.FaultCount < 1 || options.MaxFailures < 1 {
		return Result{}, errors.New("the numbers of pairs, faults and failures must be positive")
	}
	if err := errors.Join(options.validate(), os.MkdirAll(options.Directory, 0o755)); err != nil {
		return Result{}, err
	}
	runCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &campaign{options: options, cancel: cancel, result: Result{Stalls: map[string][]time.Duration{}}}
	var workers sync.WaitGroup
	for _, schedule := range drawSchedules(options) {
		workers.Go(func() {
			for len(schedule) > 0 && runCtx.Err() == nil {
				schedule = c.runPair(runCtx, schedule)
			}
		})
	}
	workers.Wait()
	return c.result, ctx.Err()
}

type scheduledFault struct {
	index uint64
	kind  string
}

// drawSchedules distributes shuffled rounds of all kinds over the pairs.
func drawSchedules(options Options) [][]scheduledFault {
	random, kinds := rand.New(rand.NewPCG(options.Seed, 0)), slices.Clone(options.Kinds)
	schedules := make([][]scheduledFault, options.PairCount)
	for index := range options.FaultCount {
		if index%len(kinds) == 0 {
			random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		}
		pairIndex := index % options.PairCount
		schedules[pairIndex] = append(schedules[pairIndex], scheduledFault{uint64(index), kinds[index%len(kinds)]})
	}
	return schedules
}

// runPair injects faults into a new pair until it fails, and returns the rest of schedule.
func (c *campaign) runPair(ctx context.Context, schedule []scheduledFault) []scheduledFault {
	options, kind := c.options, "start-up"
	options.Seed = options.Seed<<20 + schedule[0].index
	directory := filepath.Join(options.Directory, fmt.Sprintf("p%d", schedule[0].index))
	_, err := os.Stat(directory)
	if err == nil {
		c.addFailure(Failure{kind, directory, errors.New("the directory exists from an earlier run")})
		c.cancel()
		return nil
	}
	p := startPair(ctx, options, directory)
	p.startGuests()
	for len(schedule) > 0 && p.ctx.Err() == nil {
		kind, p.random = schedule[0].kind, rand.New(rand.NewPCG(c.options.Seed, 1+schedule[0].index))
		schedule = schedule[1:]
		if stall := p.runFault(kind); p.ctx.Err() == nil {
			c.mutex.Lock()
			c.result.Stalls[kind] = append(c.result.Stalls[kind], stall)
			c.mutex.Unlock()
		}
	}
	isInterrupted := ctx.Err() != nil && errors.Is(context.Cause(p.ctx), context.Cause(ctx))
	err = p.stop()
	if p.load != nil {
		c.mutex.Lock()
		c.result.Counts.Add(p.load.getCounts())
		c.result.LostBytes += p.lostBytes
		c.result.AdmittedSaveCount += p.saves.admittedCount
		c.result.RefusedSaveCount += p.saves.refusedCount
		c.mutex.Unlock()
	}
	if err == nil || isInterrupted && !errors.As(err, new(history.Violation)) {
		err = os.RemoveAll(directory)
	}
	if err != nil {
		c.addFailure(Failure{kind, directory, err})
		if kind == "start-up" {
			return schedule[1:]
		}
	}
	return schedule
}

func (c *campaign) addFailure(failure Failure) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.result.Failures = append(c.result.Failures, failure); len(c.result.Failures) >= c.options.MaxFailures {
		c.cancel()
	}
	if c.options.OnFailure != nil {
		c.options.OnFailure(failure)
	}
}

// Print writes each kind's count with its median and worst stall. A stall below 20 ms shows as 0.
func (r Result) Print(output io.Writer) {
	table, faultCount := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), 0
	fmt.Fprintln(table, "FAULT\tCOUNT\tMEDIAN STALL\tWORST STALL")
	for _, kind := range slices.Sorted(maps.Keys(r.Stalls)) {
		stalls := slices.Sorted(slices.Values(r.Stalls[kind]))
		faultCount += len(stalls)
		fmt.Fprintf(table, "%s\t%d\t%.2f s\t%.2f s\n", kind, len(stalls), stalls[len(stalls)/2].Seconds(), stalls[len(stalls)-1].Seconds())
	}
	table.Flush()
	fmt.Fprintf(output, "%d faults passed, %d violations, %d unsynced bytes lost; %+v\n", faultCount, len(r.Failures), r.LostBytes, r.Counts)
	fmt.Fprintf(output, "%d saved VMs restored, %d refused\n", r.AdmittedSaveCount, r.RefusedSaveCount)
}
