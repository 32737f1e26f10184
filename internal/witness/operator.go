package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"twindisk/internal/base/block"
	"twindisk/internal/base/delay"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/pki"
	"twindisk/internal/witness/setup"
)

// silenceCheckInterval is how often CheckSilence confirms that the witness could store a report.
const silenceCheckInterval = time.Second

// UnknownMemberCode is the status with which a member refuses to add one that its configuration lacks. etcd never returns it for an addition.
const UnknownMemberCode = codes.OutOfRange

// Operator is a connection to the witness with credentials for the whole fleet.
type Operator struct {
	pool         *memberPool
	removalsPath string
}

// PairEntry is what the witness holds about one pair.
type PairEntry struct {
	Pair   string
	Record membership.Record
	// Summaries holds nil for a node that has never published its status.
	Summaries [2]*Summary
	// Volumes holds nil for a node that has never published its volumes.
	Volumes [2][]ListedVolume
	// Err describes the values that could not be decoded.
	Err error
}

// DialOperator returns an Operator that connects at its first call.
func DialOperator(settings setup.Client) (*Operator, error) {
	pool, err := newMemberPool(settings)
	if err != nil {
		return nil, err
	}
	return &Operator{pool: pool, removalsPath: GetRemovalsPath(settings.TLS)}, nil
}

// Close closes the connections.
func (o *Operator) Close() error { return o.pool.close() }

// ListPairs returns every pair that is not removed, from one linearizable read.
func (o *Operator) ListPairs(ctx context.Context) ([]PairEntry, error) {
	reads := []clientv3.Op{clientv3.OpGet(fleetPrefix, clientv3.WithPrefix()), clientv3.OpGet(RemovalPrefix, clientv3.WithPrefix())}
	response, err := o.pool.read(ctx, clientv3.OpTxn(nil, reads, nil))
	if err != nil {
		return nil, err
	}
	var entries []PairEntry
	// Keys are sorted, so those of one pair are adjacent.
	for _, stored := range response.Txn().Responses[0].GetResponseRange().GetKvs() {
		pair, _, _ := strings.Cut(strings.TrimPrefix(string(stored.Key), fleetPrefix), "/")
		if len(entries) == 0 || entries[len(entries)-1].Pair != pair {
			entries = append(entries, PairEntry{Pair: pair})
		}
		entry := &entries[len(entries)-1]
		entry.Err = errors.Join(entry.Err, o.pool.getPreferred().wrapError(entry.decodeKey(string(stored.Key), stored.Value)))
	}
	removals := DecodeRemovals(response.Txn().Responses[1].GetResponseRange().GetKvs())
	return slices.DeleteFunc(entries, func(entry PairEntry) bool { return removals.IsRemoved(entry.Pair) }), nil
}

func (e *PairEntry) decodeKey(key string, value []byte) (err error) {
	name := strings.TrimPrefix(key, formatPairPrefix(e.Pair))
	if name == recordKey {
		e.Record, err = decodeRecord(key, value)
	}
	for node := range e.Summaries {
		if name == formatStatusKey(block.NodeID(node)) {
			e.Summaries[node], err = decodeValue[*Summary](key, value)
		} else if name == formatVolumesKey(block.NodeID(node)) {
			e.Volumes[node], err = decodeValue[[]ListedVolume](key, value)
		}
	}
	return err
}

// RegisterPair creates the user of pair ahead of its first request, or restores its access after RemovePair.
// Like that, it may return an IncompleteError.
func (o *Operator) RegisterPair(ctx context.Context, pair string) error {
	target, err := o.selectMember(ctx)
	if err != nil {
		return err
	}
	if err := RegisterPair(ctx, target.kv, target.newAuthClient(), pair); err != nil {
		return err
	}
	return o.setRemoved(ctx, pair, false)
}

// RemovePair revokes the keys of pair, and hides it from ListPairs. It keeps the record and the
// checkpoints, which still fence a stale node if RegisterPair undoes the removal. It is safe to
// repeat, and also accepts a pair that the witness does not know.
func (o *Operator) RemovePair(ctx context.Context, pair string) (wasKnown bool, err error) {
	if err := pki.ValidatePairName(pair); err != nil {
		return false, err
	}
	response, err := o.pool.read(ctx, clientv3.OpGet(formatPairPrefix(pair)+registeredKey))
	if err != nil {
		return false, err
	}
	return len(response.Get().Kvs) > 0, o.setRemoved(ctx, pair, true)
}

// CheckSilence fails if a node of pair publishes its status within period, or if the witness is full or unavailable meanwhile.
// It compares revisions, because a summary's time also looks old if the node's clock is wrong.
func (o *Operator) CheckSilence(ctx context.Context, pair string, period time.Duration) error {
	if err := pki.ValidatePairName(pair); err != nil {
		return err
	}
	before, err := o.pool.read(ctx, clientv3.OpGet(IncarnationKey))
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(period); ; {
		isLastCheck := !time.Now().Before(deadline)
		if err := o.checkNoReportSince(ctx, pair, before.Get().Header.Revision); err != nil || isLastCheck {
			return err
		}
		if !delay.Sleep(ctx, min(silenceCheckInterval, time.Until(deadline))) {
			return ctx.Err()
		}
	}
}

// checkNoReportSince fails if a node of pair has published its status after revision, or could not publish it now.
func (o *Operator) checkNoReportSince(ctx context.Context, pair string, revision int64) error {
	prefix := formatPairPrefix(pair) + statusPrefix
	response, err := o.pool.read(ctx, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	for _, stored := range response.Get().Kvs {
		if stored.ModRevision > revision {
			return fmt.Errorf("node %s of pair %q still reports to the witness: stop it first", strings.TrimPrefix(string(stored.Key), prefix), pair)
		}
	}
	isFull, err := o.IsFull(ctx)
	if isFull {
		return fmt.Errorf("cannot check that pair %q is stopped, because the witness's database is full and stores no report: run `twindisk fleet reclaim-space` first", pair)
	}
	return err
}

// ReplaceMember removes the member with the given peer address and adds a new one
// there, which may then start with an empty data directory. It is safe to repeat:
// once that member has joined, it changes nothing and returns ErrMemberRunning.
func (o *Operator) ReplaceMember(ctx context.Context, peerAddress string) error {
	target, err := o.selectMember(ctx)
	if err != nil {
		return err
	}
	cluster := clientv3.NewClusterFromClusterClient(pb.NewClusterClient(target.connection), nil)
	members, err := removeUnknownMembers(ctx, cluster)
	if err != nil {
		return err
	}
	peerURL := "https://" + peerAddress
	index := slices.IndexFunc(members, func(member *pb.Member) bool { return slices.Contains(member.PeerURLs, peerURL) })
	switch {
	case len(members) == 1:
		return errors.New("a witness with one member has no other member to copy from: restart it with an empty data_directory")
	case index < 0 && len(members) > 2:
		return fmt.Errorf("no witness member has peer address %q", peerAddress)
	case index >= 0 && members[index].Name == "":
		return nil // It was added, and has not started yet.
	case index >= 0 && len(members) == 2:
		return errors.New("the witness has only two members: finish the earlier replacement first")
	case index >= 0:
		if runningIDs, _ := o.probeMembers(ctx); slices.Contains(runningIDs, members[index].ID) {
			return ErrMemberRunning
		}
		if _, err := cluster.MemberRemove(ctx, members[index].ID); err != nil {
			return fmt.Errorf("remove member %s: %w", peerAddress, err)
		}
	}
	if _, err := cluster.MemberAdd(ctx, []string{peerURL}); status.Code(err) == UnknownMemberCode {
		return fmt.Errorf("add a member (repeat this command with the right address): %s", status.Convert(err).Message())
	} else if err != nil {
		return fmt.Errorf("add member %s (repeat this command to finish the replacement): %w", peerAddress, err)
	}
	return nil
}

// removeUnknownMembers removes each member that has never started and is not in the witness's configuration, and returns the others.
// Such a member has a vote that it can never cast.
func removeUnknownMembers(ctx context.Context, cluster clientv3.Cluster) (remaining []*pb.Member, err error) {
	list, err := cluster.MemberList(ctx)
	if err != nil {
		return nil, err
	}
	for _, member := range list.Members {
		if member.Name == "" {
			// This only checks the address: etcd adds none twice.
			if _, err := cluster.MemberAdd(ctx, member.PeerURLs); status.Code(err) == UnknownMemberCode {
				if _, err := cluster.MemberRemove(ctx, member.ID); err != nil {
					return nil, fmt.Errorf("remove member %v, which is not in witness.toml: %w", member.PeerURLs, err)
				}
				continue
			}
		}
		remaining = append(remaining, member)
	}
	return remaining, nil
}

func (o *Operator) selectMember(ctx context.Context) (*member, error) {
	_, err := o.pool.read(ctx, clientv3.OpGet(fleetPrefix))
	return o.pool.getPreferred(), err
}
