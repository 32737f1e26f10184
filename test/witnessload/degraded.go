package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"twindisk/internal/control/membership"
	"twindisk/internal/tools/provision"
)

const (
	// failoverInterval is the mean time between two failovers of one in-sync pair.
	failoverInterval = time.Second
	renewalInterval  = time.Second
	// soleDisk is as long as a real disk's UUID.
	soleDisk = "00000000-0000-0000-0000-000000000000"
)

// degradedLoad describes pairs whose flushes wait for the witness.
type degradedLoad struct {
	pairCount               int
	flushInterval, duration time.Duration
}

// latencyLog collects the latencies of one kind of request. Any goroutine may use it.
type latencyLog struct {
	mutex     sync.Mutex
	latencies []time.Duration
}

// repeatRequest calls request until ctx ends or it fails. The pauses are random, with a mean of interval.
func (l *latencyLog) repeatRequest(ctx context.Context, interval time.Duration, request func() error) error {
	for time.Sleep(rand.N(2*interval + 1)); ctx.Err() == nil; time.Sleep(rand.N(2*interval + 1)) {
		start := time.Now()
		if err := request(); err != nil {
			return err
		}
		latency := time.Since(start)
		l.mutex.Lock()
		l.latencies = append(l.latencies, latency)
		l.mutex.Unlock()
	}
	return nil
}

// measure lets the degraded pairs publish positions and renew their leases, while the others fail over.
func (l degradedLoad) measure(ctx context.Context, fleet provision.Fleet, inSync, degraded []*simulatedPair) error {
	err := runConcurrently(len(degraded), 32, func(index int) error {
		pair := degraded[index]
		record := membership.Record{Term: 2, Degraded: true, Disks: [2]string{soleDisk}, Incarnation: pair.snapshot.Incarnation}
		return pair.swap(record, membership.Lease{})
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, l.duration)
	defer cancel()
	startCPU, err := sumMemberCPU(fleet)
	if err != nil {
		return err
	}
	var publications, renewals, failovers latencyLog
	var group errgroup.Group
	for _, pair := range inSync {
		group.Go(func() error { return failovers.repeatRequest(ctx, failoverInterval, pair.swapPrimary) })
	}
	for _, pair := range degraded {
		record := pair.snapshot.Record
		group.Go(func() error { return pair.publishPositions(ctx, record, l.flushInterval, &publications) })
		group.Go(func() error {
			return renewals.repeatRequest(ctx, renewalInterval, func() error {
				return pair.swap(record, membership.Lease{RenewedAt: pair.snapshot.Lease.RenewedAt + 1})
			})
		})
	}
	err = group.Wait()
	endCPU, cpuErr := sumMemberCPU(fleet)
	printLatencies("publications", publications.latencies)
	printLatencies("renewals", renewals.latencies)
	printLatencies("failovers", failovers.latencies)
	directory := filepath.Dir(fleet.WitnessConfigPath(fleet.ListMembers()[0]))
	if database, err := os.Stat(filepath.Join(directory, "etcd", "member", "snap", "db")); err == nil {
		fmt.Printf("members: %.2f cores in all, database %d MiB\n", (endCPU-startCPU)/l.duration.Seconds(), database.Size()>>20)
	}
	return errors.Join(err, cpuErr)
}

// sumMemberCPU returns the CPU time of all members, in seconds.
func sumMemberCPU(fleet provision.Fleet) (seconds float64, err error) {
	for _, member := range fleet.ListMembers() {
		text, readErr := os.ReadFile(filepath.Join(filepath.Dir(fleet.WitnessConfigPath(member)), "witness.pid"))
		processID, parseErr := strconv.Atoi(strings.TrimSpace(string(text)))
		process, openErr := procfs.NewProc(processID)
		if err := errors.Join(readErr, parseErr, openErr); err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime()
	}
	return seconds, nil
}

// publishPositions fails unless the witness holds the last position at the end.
func (p *simulatedPair) publishPositions(ctx context.Context, record membership.Record, interval time.Duration, log *latencyLog) error {
	var position membership.LogPosition
	err := log.repeatRequest(ctx, interval, func() error {
		position = membership.LogPosition{Term: record.Term, Disk: soleDisk, RunID: 1, Batch: position.Batch + 1}
		return p.client.PublishPosition(record, position)
	})
	if err != nil {
		return err
	}
	snapshot, err := p.client.Read()
	if err == nil && snapshot.GetLogPosition() != position {
		err = fmt.Errorf("the witness holds position %+v, expected %+v", snapshot.GetLogPosition(), position)
	}
	return err
}
