package server

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"twindisk/internal/platform/pki"
	"twindisk/internal/witness"
)

// These limits bound what publications cost the other requests (journal/design/log-positions.md).
const (
	// maxBatchSize is how many publications one Raft entry may hold. A swap may wait until such an entry is applied.
	maxBatchSize = 32
	// maxPublicationRate is for each member and second. It keeps the two minutes of earlier values within etcd's quota.
	maxPublicationRate = 5000
)

// publisher stores the log positions of sole nodes. It has one Raft entry in flight, which holds the publications that
// have arrived during the previous one. So a swap waits for at most one entry of each member, however many pairs publish.
type publisher struct {
	server *etcdserver.EtcdServer
	region *resumptionRegion
	queue  chan *publication
	// slots maps a pair to a channel that is full while the pair has a publication in queue or in flight.
	slots sync.Map
}

// publication has its result once done is closed.
type publication struct {
	transaction *pb.TxnRequest
	slot, done  chan struct{}
	isStored    bool
	err         error
}

// publishPosition handles witness.PublishPositionMethod.
func (p *publisher) publishPosition(ctx context.Context, request witness.PositionRequest) (witness.PositionResponse, error) {
	var response witness.PositionResponse
	pair, isPair := pki.ParsePairCommonName(getCertificate(ctx).Subject.CommonName)
	if !isPair {
		return response, errDenied
	}
	transaction, err := request.BuildTransaction(pair)
	if err != nil {
		return response, status.Error(codes.InvalidArgument, err.Error())
	}
	slot, _ := p.slots.LoadOrStore(pair, make(chan struct{}, 1))
	entry := &publication{transaction: transaction, slot: slot.(chan struct{}), done: make(chan struct{})}
	select {
	case entry.slot <- struct{}{}:
	case <-ctx.Done():
		return response, status.FromContextError(ctx.Err()).Err()
	}
	select {
	case p.queue <- entry:
	case <-ctx.Done():
		<-entry.slot
		return response, status.FromContextError(ctx.Err()).Err()
	}
	<-entry.done
	if entry.err != nil {
		return response, status.Error(codes.Unavailable, entry.err.Error())
	}
	return witness.PositionResponse{IsStored: entry.isStored}, nil
}

// start precedes the first request. The publisher stops when ctx ends.
func (p *publisher) start(ctx context.Context, server *etcdserver.EtcdServer, region *resumptionRegion) {
	p.server, p.region, p.queue = server, region, make(chan *publication)
	go p.run(ctx)
}

func (p *publisher) run(ctx context.Context) {
	rootContext := p.server.AuthStore().WithRoot(ctx)
	limiter := rate.NewLimiter(maxPublicationRate, maxBatchSize)
	for batch := p.receiveBatch(ctx); batch != nil; batch = p.receiveBatch(ctx) {
		_ = limiter.WaitN(ctx, len(batch)) // It fails only once ctx has ended, and the commit then fails too.
		response, err := p.commitBatch(rootContext, batch)
		if err != nil {
			rootContext = p.server.AuthStore().WithRoot(ctx) // Its token may have expired.
		}
		p.region.raiseRevision(response.GetHeader().GetRevision())
		for index, entry := range batch {
			entry.isStored, entry.err = err == nil && response.Responses[index].GetResponseTxn().GetSucceeded(), err
			<-entry.slot
			close(entry.done)
		}
	}
}

// receiveBatch waits for one publication, and adds those that wait. It returns nil once ctx has ended.
func (p *publisher) receiveBatch(ctx context.Context) (batch []*publication) {
	select {
	case entry := <-p.queue:
		batch = append(batch, entry)
	case <-ctx.Done():
		return nil
	}
	for len(batch) < maxBatchSize {
		select {
		case entry := <-p.queue:
			batch = append(batch, entry)
		default:
			return batch
		}
	}
	return batch
}

// commitBatch fails at a change of the leader, which drops a proposal without an answer.
func (p *publisher) commitBatch(ctx context.Context, batch []*publication) (*pb.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, witness.SlowCallTimeout)
	defer cancel()
	leaderChanged := p.server.LeaderChangedNotify()
	go func() {
		select {
		case <-leaderChanged:
			cancel()
		case <-ctx.Done():
		}
	}()
	request := &pb.TxnRequest{}
	for _, entry := range batch {
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: entry.transaction}})
	}
	for {
		// A registration while the entry was queued makes etcd reject it.
		if response, err := p.server.Txn(ctx, request); !errors.Is(err, auth.ErrAuthOldRevision) {
			return response, err
		}
	}
}
