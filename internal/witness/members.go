package witness

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"twindisk/internal/platform/pki"
)

// This file holds the operations that reach every member of the witness.

// memberProbeTimeout allows for a new connection and an election.
const memberProbeTimeout = 3 * time.Second

// ErrMemberRunning means that a member was not replaced, because it answers with the witness's current data.
var ErrMemberRunning = errors.New("the member is running, and holds the witness's data")

// probeMembers sends a linearizable read to each endpoint. It returns the IDs of the members that answer, and an error for each other endpoint.
func (o *Operator) probeMembers(ctx context.Context) (runningIDs []uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	responses, memberErrors := make([]clientv3.OpResponse, len(o.pool.members)), make([]error, len(o.pool.members))
	var probes sync.WaitGroup
	for index, target := range o.pool.members {
		probes.Go(func() { responses[index], memberErrors[index] = target.execute(ctx, clientv3.OpGet(IncarnationKey)) })
	}
	probes.Wait()
	for index, response := range responses {
		if memberErrors[index] == nil {
			runningIDs = append(runningIDs, response.Get().Header.MemberId)
		}
	}
	return runningIDs, errors.Join(memberErrors...)
}

// MemberReport is the response of SyncMemberMethod.
type MemberReport struct {
	Removals        Removals
	RevokedKeyCount int64
	// Problem, unless it is empty, is why the member may accept a revoked key, or forget a removal.
	Problem string
}

// CheckMembers returns an error that names each member that does not answer a linearizable read, or that may accept a
// revoked key. It also gives the members the removals that only this host still has.
func (o *Operator) CheckMembers(ctx context.Context) error {
	if _, err := o.probeMembers(ctx); err != nil {
		return fmt.Errorf("a witness member is down or cut off, so stop no other: %w", err)
	}
	removals, err := LoadRemovals(o.removalsPath)
	if err != nil {
		return err
	}
	reports, err := o.syncMembers(ctx, removals)
	problems, highestKeyCount := []error{err}, int64(0)
	for _, report := range reports {
		highestKeyCount = max(highestKeyCount, report.RevokedKeyCount)
	}
	for _, target := range o.pool.members {
		if report, hasAnswered := reports[target]; hasAnswered && report.RevokedKeyCount < highestKeyCount {
			problems = append(problems, fmt.Errorf("witness %s knows %d of %d revoked keys: copy %s to it",
				target.address, report.RevokedKeyCount, highestKeyCount, pki.RevocationFileName))
		}
	}
	return errors.Join(problems...)
}

// syncMembers sends removals to every member, and adds theirs to it. The error names each member that has a problem or no report.
func (o *Operator) syncMembers(ctx context.Context, removals Removals) (map[*member]MemberReport, error) {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	responses, memberErrors := make([]MemberReport, len(o.pool.members)), make([]error, len(o.pool.members))
	var calls sync.WaitGroup
	for index, target := range o.pool.members {
		calls.Go(func() { responses[index], memberErrors[index] = SyncMemberMethod.call(ctx, target, removals) })
	}
	calls.Wait()
	reports := map[*member]MemberReport{}
	for index, target := range o.pool.members {
		if report := responses[index]; memberErrors[index] == nil {
			reports[target] = report
			removals.Merge(report.Removals)
			if report.Problem != "" {
				memberErrors[index] = fmt.Errorf("witness %s: %q", target.address, report.Problem)
			}
		}
	}
	return reports, errors.Join(memberErrors...)
}

// IncompleteError means that a removal or registration is in effect, but that a host has not stored its copy.
type IncompleteError struct{ Cause error }

func (e IncompleteError) Error() string {
	return "not every host has stored the change: " + e.Cause.Error()
}

// setRemoved stores the change on this host, and on each member that answers. The others get it from the database.
func (o *Operator) setRemoved(ctx context.Context, pair string, isRemoved bool) error {
	removals, err := LoadRemovals(o.removalsPath)
	if err != nil {
		return err
	}
	response, err := o.pool.read(ctx, clientv3.OpGet(RemovalPrefix, clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	removals.Merge(DecodeRemovals(response.Get().Kvs))
	if removals.IsRemoved(pair) != isRemoved {
		removals[pair]++
	} else if removals[pair] == 0 {
		return nil
	}
	count := strconv.FormatUint(uint64(removals[pair]), 10)
	if _, err := o.pool.getPreferred().execute(ctx, clientv3.OpPut(RemovalPrefix+pair, count)); err != nil {
		return err
	}
	_, err = o.syncMembers(ctx, removals)
	if removals.IsRemoved(pair) != isRemoved {
		return errors.New("another command has changed the pair meanwhile: repeat this one")
	}
	if err = errors.Join(err, removals.Store(o.removalsPath)); err != nil {
		return IncompleteError{err}
	}
	return nil
}
