package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"twindisk/internal/witness"
	"twindisk/internal/witness/setup"
)

const (
	// memberTimeout bounds a call to another member, and barrierTimeout one that commits an entry.
	memberTimeout, barrierTimeout = 500 * time.Millisecond, 2 * time.Second
	// barrierKey never exists. Deleting it is an entry in raft's log that needs no space in the database.
	barrierKey = "/twindisk/barrier"
)

// inheritanceTimeout is how long a starting member tries to keep an ID that some members still hold. Only a test changes it.
var inheritanceTimeout = 3 * time.Second

// incarnation keeps the rule that an ID is valid only as long as the witness has lost nothing.
// The ID is in witness.IncarnationKey, where swaps compare it. It is valid only while a quorum of the
// members also holds it in memory, which no backup contains. A member's disk may be a backup, so before
// it starts raft, either a quorum of the others holds all that it ever acknowledged, or a quorum forgets the ID.
type incarnation struct {
	memory *incarnationMemory
	region *resumptionRegion
	port   *peerPort
	// others holds the peer addresses of the other members.
	others []string
	quorum int

	// checkSlot is held during a check. validID is the ID that was last found valid, at validAt or later.
	checkSlot chan struct{}
	validID   string
	validAt   time.Time
}

// answer is the state of the member at address.
type answer struct {
	address string
	memoryState
}

func newIncarnation(settings *setup.Server, port *peerPort, region *resumptionRegion) *incarnation {
	n := &incarnation{memory: newIncarnationMemory(), region: region, port: port, quorum: len(settings.Members)/2 + 1, checkSlot: make(chan struct{}, 1)}
	for _, member := range settings.Members {
		if member != settings.GetOwnMember() {
			n.others = append(n.others, member.PeerAddress)
		}
	}
	n.memory.serve(port.ServeMux)
	return n
}

// callOthers calls path on every other member, with its entry of inputs. It returns the answers
// once isEnough accepts them, or every call has ended. isEnough may be nil.
func (n *incarnation) callOthers(path string, inputs map[string]memoryState, isEnough func([]answer) bool) (answers []answer) {
	timeout := memberTimeout
	if path == barrierPath {
		timeout = barrierTimeout
	}
	results := make(chan *answer, len(n.others))
	for _, address := range n.others {
		go func() {
			// Cancelling a call that is no longer needed would close its connection.
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			result := &answer{address: address}
			// A member that lacks the path has yet to be upgraded, and holds no ID.
			if err := n.port.callMember(ctx, address, path, inputs[address], &result.memoryState); err != nil && !errors.Is(err, statusError(http.StatusNotFound)) {
				result = nil
			}
			results <- result
		}()
	}
	for range n.others {
		if isEnough != nil && isEnough(answers) {
			break
		}
		if result := <-results; result != nil {
			answers = append(answers, *result)
		}
	}
	return answers
}

func countHolders(answers []answer, id string) (count int) {
	for _, answer := range answers {
		if answer.ID == id && id != "" {
			count++
		}
	}
	return count
}

// prepareStart returns once this member may start raft.
func (n *incarnation) prepareStart(ctx context.Context) error {
	var deadline time.Time
	hasQuorum := func(answers []answer) bool { return len(answers)+1 >= n.quorum }
	for attempt := 0; ; attempt++ {
		startedAt := time.Now()
		answers, isHeld := n.callOthers(readPath, nil, nil), false
		for _, answer := range answers {
			isHeld = isHeld || answer.ID != ""
		}
		switch {
		// A barrier waits for its whole timeout unless a quorum of the others runs.
		case len(answers) >= n.quorum && n.tryInherit():
			return nil
		case !hasQuorum(answers):
			if deadline = (time.Time{}); attempt%50 == 0 {
				slog.Info("the start waits for a quorum of the witness members", "answer_count", len(answers)+1, "quorum", n.quorum)
			}
		case isHeld && deadline.IsZero():
			deadline = startedAt.Add(inheritanceTimeout)
		case isHeld && time.Now().Before(deadline):
		case hasQuorum(n.callOthers(revokePath, nil, hasQuorum)):
			return nil
		}
		if err := waitForRetry(ctx); err != nil {
			return err
		}
	}
}

// tryInherit takes an ID that a quorum of the others holds. Their barriers give each of them
// every entry that this member has acknowledged, so its vote cannot elect a leader that lacks one.
func (n *incarnation) tryInherit() bool {
	generation, minCount := n.memory.getState().Generation, n.quorum
	answers := n.callOthers(barrierPath, nil, nil)
	for _, answer := range answers {
		if countHolders(answers, answer.ID) >= minCount {
			return n.memory.adopt(answer.ID, generation)
		}
	}
	return false
}

// isValid reports whether a quorum holds id, at some time after the call began.
func (n *incarnation) isValid(ctx context.Context, id string) bool {
	calledAt := time.Now()
	select {
	case n.checkSlot <- struct{}{}:
		defer func() { <-n.checkSlot }()
	case <-ctx.Done():
		return false
	}
	if n.validID == id && n.validAt.After(calledAt) {
		return true // One check serves all the requests that waited for it.
	}
	startedAt, own := time.Now(), answer{memoryState: n.memory.getState()}
	hasQuorum := func(answers []answer) bool {
		return countHolders(answers, id)+countHolders([]answer{own}, id) >= n.quorum
	}
	// Once too many members lack id, an unresponsive one cannot change the result.
	isDecided := func(answers []answer) bool {
		pendingCount := len(n.others) - len(answers)
		return hasQuorum(answers) || countHolders(answers, id)+countHolders([]answer{own}, id)+pendingCount < n.quorum
	}
	if !hasQuorum(n.callOthers(readPath, nil, isDecided)) {
		return false
	}
	n.validID, n.validAt = id, startedAt
	return true
}

// readStoredID returns the ID in the database, or an empty one, and the database's revision.
func readStoredID(ctx context.Context, kv clientv3.KV) (id string, revision int64, err error) {
	response, err := kv.Get(ctx, witness.IncarnationKey)
	if err != nil {
		return "", 0, err
	}
	if len(response.Kvs) > 0 {
		id = string(response.Kvs[0].Value)
	}
	return id, response.Header.Revision, nil
}

// resume takes over the ID of the previous process if this is the only member, and has lost nothing. It precedes the first request.
func (n *incarnation) resume(ctx context.Context, server *etcdserver.EtcdServer, kv clientv3.KV) {
	ctx, cancel := context.WithTimeout(server.AuthStore().WithRoot(ctx), setupTimeout)
	defer cancel()
	id, revision, _ := readStoredID(ctx, kv) // After an error, the empty ID starts a new incarnation.
	if n.region.claimID(id, revision) && len(n.others) == 0 {
		n.memory.adopt(id, n.memory.getState().Generation)
	}
}

// start reports that etcd is ready, and returns the function that keeps a valid ID in place. That is to be called periodically.
func (n *incarnation) start(server *etcdserver.EtcdServer, kv clientv3.KV) (maintain func(ctx context.Context) error) {
	n.memory.setRunning(func(ctx context.Context) error {
		_, err := kv.Delete(server.AuthStore().WithRoot(ctx), barrierKey)
		return err
	})
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(server.AuthStore().WithRoot(ctx), setupTimeout)
		defer cancel()
		id, _, err := readStoredID(ctx, kv)
		if err != nil {
			return err
		}
		switch isValid := n.isValid(ctx, id); {
		case isValid && len(n.others) == 0:
			n.region.storeID(id)
		case isValid && n.memory.getState().ID != id:
			n.tryInherit()
		case !isValid && server.Leader() == server.MemberID():
			return n.replaceID(ctx, kv, id)
		}
		return nil
	}
}

// replaceID gives a quorum a new ID, and then stores it.
func (n *incarnation) replaceID(ctx context.Context, kv clientv3.KV, oldID string) error {
	id, own := rand.Text(), n.memory.getState()
	answers, inputs := n.callOthers(readPath, nil, nil), map[string]memoryState{}
	for _, answer := range answers {
		if answer.IsRunning {
			inputs[answer.address] = memoryState{ID: id, Generation: answer.Generation}
		}
	}
	hasEveryHolder := func(answers []answer) bool { return countHolders(answers, id) == len(inputs) }
	switch {
	case countHolders(append(answers, answer{memoryState: own}), oldID) >= n.quorum:
		return nil // The check had timed out.
	case len(inputs)+1 < n.quorum || !n.memory.adopt(id, own.Generation) || countHolders(n.callOthers(adoptPath, inputs, hasEveryHolder), id)+1 < n.quorum:
		return fmt.Errorf("fewer than %d members took a new incarnation ID", n.quorum)
	}
	writes := []clientv3.Op{clientv3.OpPut(witness.IncarnationKey, id)}
	if oldID != "" {
		writes = append(writes, clientv3.OpPut(witness.EndedIncarnationPrefix+oldID, ""))
	}
	if _, err := kv.Txn(ctx).Then(writes...).Commit(); err != nil {
		return err
	}
	if len(n.others) == 0 {
		n.region.storeID(id)
	}
	slog.Warn("the witness has a new incarnation: no pair can fail over until it has confirmed its record", "incarnation", id)
	return nil
}
