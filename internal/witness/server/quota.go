package server

import (
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"twindisk/internal/witness"
)

// The witness stores the current value of each key, and a minute or two of earlier ones.
// A fixed set of keys bounds the first for each pair, and a rate of writes the second.
const (
	quotaBytesPerSecond, quotaBurstBytes = 32 << 10, 512 << 10
	// revisionOverheadBytes is about what etcd stores beside each key and value.
	revisionOverheadBytes = 128
)

// quota limits what each pair may write through this member.
type quota struct {
	// limiters maps a quotaAccount to its *rate.Limiter.
	limiters sync.Map
}

// quotaAccount separates a pair's membership from its reports, so that those never delay a swap.
type quotaAccount struct {
	pair         string
	isMembership bool
}

// admitRequest charges pair for the writes in request. It refuses any request that a node does not send.
func (q *quota) admitRequest(pair string, request any, now time.Time) error {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return nil
	case *pb.PutRequest:
		return q.admitPut(pair, request, proto.Size(request), now)
	case *pb.TxnRequest:
		return q.admitTransaction(pair, request, now)
	}
	return errDenied
}

// admitTransaction charges the first put for the whole transaction, all of which enters the Raft log.
func (q *quota) admitTransaction(pair string, transaction *pb.TxnRequest, now time.Time) error {
	unchargedBytes := proto.Size(transaction)
	for _, branch := range [][]*pb.RequestOp{transaction.Success, transaction.Failure} {
		for _, operation := range branch {
			if put := operation.GetRequestPut(); put != nil {
				if err := q.admitPut(pair, put, max(unchargedBytes, proto.Size(put)), now); err != nil {
					return err
				}
				unchargedBytes = 0
			} else if operation.GetRequestRange() == nil {
				return errDenied
			}
		}
	}
	return nil
}

func (q *quota) admitPut(pair string, put *pb.PutRequest, sizeBytes int, now time.Time) error {
	key := string(put.Key)
	// IgnoreValue would store the previous value again, free of charge.
	if !witness.IsNodeKey(pair, key) || put.IgnoreValue {
		return status.Errorf(codes.PermissionDenied, "pair %q may not write the key %q", pair, key)
	}
	if err := witness.CheckRecord(key, put.Value); err != nil { // It would prevent each member's next start.
		return status.Errorf(codes.PermissionDenied, "pair %q may not write an invalid record: %v", pair, err)
	}
	account := quotaAccount{pair, strings.HasPrefix(key, witness.FormatStatePrefix(pair))}
	limiter, isKnown := q.limiters.Load(account)
	if !isKnown {
		limiter, _ = q.limiters.LoadOrStore(account, rate.NewLimiter(quotaBytesPerSecond, quotaBurstBytes))
	}
	if !limiter.(*rate.Limiter).AllowN(now, sizeBytes+revisionOverheadBytes) {
		return status.Errorf(codes.ResourceExhausted, "pair %q writes more than its quota of %d bytes per second", pair, quotaBytesPerSecond)
	}
	return nil
}
