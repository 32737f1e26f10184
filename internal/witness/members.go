package witness

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// This file finds out which members of the witness work.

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

// CheckMembers returns an error that names each endpoint whose member does not answer a linearizable read.
func (o *Operator) CheckMembers(ctx context.Context) error {
	if _, err := o.probeMembers(ctx); err != nil {
		return fmt.Errorf("a witness member is down or cut off, so stop no other: %w", err)
	}
	return nil
}
