// Command witnessload measures a three-member witness under simulated pairs, each
// with its own certificate and connection. See docs/reference/witness.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
	"twindisk/internal/witness"
)

type simulatedPair struct {
	client   *witness.Client
	snapshot membership.Snapshot
}

func main() {
	executable := flag.String("twindisk", "bin/twindisk", "the twindisk program")
	parent := flag.String("dir", "/var/tmp", "where to create the temporary fleet directory")
	pairCount := flag.Int("pairs", 4000, "number of simulated pairs, at least 10")
	var load degradedLoad
	flag.IntVar(&load.pairCount, "degraded", 0, "number of further pairs that are degraded, and publish their log positions")
	flag.DurationVar(&load.flushInterval, "flush-interval", 0, "mean time between a publication and the next; 0 saturates the witness")
	flag.DurationVar(&load.duration, "duration", 10*time.Second, "how long the degraded pairs publish")
	silentCount := flag.Int("silent", 0, "number of the pairs that never publish a status")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := run(ctx, *executable, *parent, max(*pairCount, 10), *silentCount, load)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "witnessload:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, executable, parent string, pairCount, silentCount int, load degradedLoad) (err error) {
	directory, err := os.MkdirTemp(parent, "witnessload")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	fleet := provision.Fleet(directory)
	addresses, err := cluster.ChooseAddresses(5)
	if err != nil {
		return err
	}
	if err := fleet.CreateWitness(provision.WitnessOptions{Addresses: addresses[2:], DataDirectory: ".", RunDirectory: "."}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down(context.Background(), directory)) }()
	for _, member := range fleet.ListMembers() {
		if _, err := cluster.StartWitness(executable, fleet.WitnessConfigPath(member)); err != nil {
			return err
		}
	}
	start := time.Now()
	pairs := make([]*simulatedPair, pairCount+load.pairCount)
	if err := runConcurrently(len(pairs), 32, func(index int) (err error) {
		pairs[index], err = createPair(ctx, fleet, cluster.FormatPairName(index), [2]string(addresses))
		return err
	}); err != nil {
		return err
	}
	fmt.Printf("created and registered %d pairs in %.1f s\n", len(pairs), time.Since(start).Seconds())

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failureCount atomic.Int64
	silentCount = min(silentCount, pairCount)
	for _, pair := range pairs[silentCount:] {
		go pair.publishPeriodically(ctx, &failureCount)
	}
	time.Sleep(witness.StatusInterval)
	startCPU, startErr := sumMemberCPU(fleet)
	time.Sleep(witness.StatusInterval)
	endCPU, endErr := sumMemberCPU(fleet)
	if err := errors.Join(startErr, endErr); err != nil {
		return err
	}
	fmt.Printf("members with only the reports: %.2f cores in all\n", (endCPU-startCPU)/witness.StatusInterval.Seconds())
	var statusLog latencyLog
	var group errgroup.Group
	group.Go(func() error {
		return statusLog.repeatRequest(ctx, time.Second, func() error { return checkFleetStatus(executable, fleet, len(pairs), silentCount) })
	})
	if load.pairCount > 0 {
		err = load.measure(ctx, fleet, pairs[:pairCount], pairs[pairCount:])
	}
	for round := 0; round < 3 && load.pairCount == 0 && err == nil && ctx.Err() == nil; round++ {
		time.Sleep(2 * time.Second)
		err = measureSwaps(pairs[round*pairCount/10:][:pairCount/10])
	}
	err = errors.Join(err, ctx.Err())
	cancel()
	err = errors.Join(err, group.Wait())
	printLatencies("fleet status", statusLog.latencies)
	fmt.Printf("failed publications: %d\n", failureCount.Load())
	return err
}

// checkFleetStatus fails unless `fleet status` lists pairCount pairs, and silentCount of them as silent.
func checkFleetStatus(executable string, fleet provision.Fleet, pairCount, silentCount int) error {
	output, err := exec.Command(executable, "fleet", "status", "--config", fleet.OperatorConfigPath()).CombinedOutput()
	if text := string(output); !strings.Contains(text, fmt.Sprintf(" of %d pairs", pairCount)) || strings.Count(text, "  silent  ") != silentCount {
		return errors.Join(fmt.Errorf("fleet status lacks some of %d pairs, or of %d silent ones: %.600s", pairCount, silentCount, text), err)
	}
	return nil
}

// newStatus returns a status whose summary is as long as that of a busy node.
func newStatus(node block.NodeID, role admin.Role) admin.Status {
	return admin.Status{
		Node: node, Role: role, State: admin.InSync, Serving: role == admin.Primary, CanFailOver: true, Version: "0.5.0",
		ListenAddress: "192.0.2.10:7420", PeerAddress: "192.0.2.11:7420", VMs: make([]admin.VMStatus, 40), Volumes: make([]admin.Volume, 40),
		Space: admin.Space{TotalBytes: 8 << 40, FreeBytes: 5 << 40, AllocatedBytes: 3 << 40, UnallocatedBytes: 1 << 40},
		Load:  admin.Load{RequestsPerSecond: 20000, BytesPerSecond: 400 << 20, WriteP99Microseconds: 500},
	}
}

func createPair(ctx context.Context, fleet provision.Fleet, name string, addresses [2]string) (*simulatedPair, error) {
	if err := fleet.CreatePair(provision.PairOptions{Name: name, Addresses: addresses}); err != nil {
		return nil, err
	}
	settings, err := config.LoadNode(fleet.NodeConfigPath(name, block.NodeA))
	if err != nil {
		return nil, err
	}
	client, err := witness.Dial(settings.Witness, name)
	if err != nil {
		return nil, err
	}
	pair := &simulatedPair{client: client}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		if pair.snapshot, err = client.Read(); err == nil {
			pair.snapshot, err = client.Swap(pair.snapshot, membership.Record{Term: 1}, membership.Lease{})
		}
		if err == nil || ctx.Err() != nil {
			return pair, err
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// publishPeriodically publishes both nodes' status and one checkpoint per witness.StatusInterval.
func (p *simulatedPair) publishPeriodically(ctx context.Context, failureCount *atomic.Int64) {
	time.Sleep(rand.N(witness.StatusInterval))
	for number := uint64(1); ctx.Err() == nil; number++ {
		if errors.Join(
			p.client.PublishStatus(newStatus(block.NodeA, admin.Primary)),
			p.client.PublishStatus(newStatus(block.NodeB, admin.Secondary)),
			p.client.PublishCheckpoints([2]membership.Checkpoint{{Disk: "disk-a", Number: number}, {Disk: "disk-b", Number: number}}),
		) != nil {
			failureCount.Add(1)
		}
		time.Sleep(witness.StatusInterval)
	}
}

// measureSwaps swaps the primary of all pairs at once, and checks each result.
func measureSwaps(pairs []*simulatedPair) error {
	latencies := make([]time.Duration, len(pairs))
	err := runConcurrently(len(pairs), len(pairs), func(index int) error {
		start := time.Now()
		err := pairs[index].swapPrimary()
		latencies[index] = time.Since(start)
		return err
	})
	printLatencies("swaps at once", latencies)
	return err
}

// runConcurrently runs task for each index below count, and returns the first error.
func runConcurrently(count, limit int, task func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error { return task(index) })
	}
	return group.Wait()
}

func (p *simulatedPair) swapPrimary() error {
	return p.swap(membership.Record{Term: p.snapshot.Record.Term + 1, Primary: p.snapshot.Record.Primary.Peer()}, membership.Lease{})
}

// swap fails unless the witness then holds record and lease.
func (p *simulatedPair) swap(record membership.Record, lease membership.Lease) (err error) {
	p.snapshot, err = p.client.Swap(p.snapshot, record, lease)
	if err == nil && (p.snapshot.Record != record || p.snapshot.Lease != lease) {
		err = fmt.Errorf("swap returned %+v, expected %+v and %+v", p.snapshot, record, lease)
	}
	return err
}

func printLatencies(name string, latencies []time.Duration) {
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 { return latencies[(len(latencies)-1)*percent/100].Seconds() * 1000 }
	if len(latencies) > 0 {
		fmt.Printf("%7d %-13s p50 %6.1f ms, p99 %6.1f ms, max %6.1f ms\n",
			len(latencies), name, getPercentile(50), getPercentile(99), getPercentile(100))
	}
}
