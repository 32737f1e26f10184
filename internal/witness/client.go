// Package witness stores each pair's record in etcd. Client serves a node, and
// Operator the commands that span the fleet.
package witness

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/pki"
	"twindisk/internal/witness/setup"
)

// Client is one pair's connection to the witness. Any goroutine may use it.
type Client struct {
	pool   *memberPool
	prefix string
	// lastPutSucceeded is false while the preferred member has yet to be confirmed by a read.
	lastPutSucceeded atomic.Bool
	publishedVolumes atomic.Pointer[volumeList]
	// A witness with a slow disk is slow only for writes.
	readTimer, writeTimer requestTimer
	// latest is the result of the latest Read or Swap, or nil if that has failed.
	latest atomic.Pointer[storedSnapshot]
	// fence is a snapshot under whose record PublishPosition has not been refused, or nil.
	fence atomic.Pointer[storedSnapshot]
}

// storedSnapshot is a snapshot with the bytes that encode it, by key. It is immutable.
type storedSnapshot struct {
	membership.Snapshot
	values map[string][]byte
	// recordRevision is the etcd revision of the record. Within one incarnation, it identifies the record.
	recordRevision int64
}

func (s *storedSnapshot) matches(expected membership.Snapshot) bool {
	return s != nil && s.Matches(&expected)
}

var _ membership.Witness = (*Client)(nil)

// Dial returns a client for pair. It checks the credentials' files, and connects at the first call.
func Dial(settings setup.Client, pair string) (*Client, error) {
	if err := pki.ValidatePairName(pair); err != nil {
		return nil, err
	}
	pool, err := newMemberPool(settings)
	if err != nil {
		return nil, err
	}
	return &Client{pool: pool, prefix: formatPairPrefix(pair)}, nil
}

// Close closes the connections, and fails the calls in progress.
func (c *Client) Close() error { return c.pool.close() }

// Reconnect fails the calls in progress. The next ones check each member's key again.
func (c *Client) Reconnect() {
	for _, target := range c.pool.members {
		target.closeSocket()
	}
}

// Read implements membership.Witness.
func (c *Client) Read() (membership.Snapshot, error) {
	stored, err := c.readSnapshot()
	return stored.Snapshot, err
}

// Swap implements membership.Witness. It compares the stored values, because etcd's
// revisions recur after a restore. The write is sent once.
func (c *Client) Swap(expected membership.Snapshot, record membership.Record, lease membership.Lease) (membership.Snapshot, error) {
	if record.Term == 0 {
		return membership.Snapshot{}, errors.New("the next witness record must have a term above 0")
	}
	encodedRecord, recordErr := encodeVersion(recordVersion, c.prefix+recordKey, record)
	encodedLease, leaseErr := encodeValue(c.prefix+leaseKey, lease)
	if err := errors.Join(recordErr, leaseErr); err != nil {
		return membership.Snapshot{}, err
	}
	// The read selects a working member, and supplies the bytes to compare. A slow witness leaves no time for it.
	stored := c.latest.Swap(nil)
	if !c.readTimer.isSlow.Load() || !stored.matches(expected) {
		current, err := c.readSnapshot()
		if err != nil {
			return membership.Snapshot{}, fmt.Errorf("%w: %w", membership.ErrSwapNotSent, err)
		}
		if !current.matches(expected) {
			return current.Snapshot, nil
		}
		stored = &current
		c.latest.Store(nil)
	}
	conditions := []clientv3.Cmp{
		stored.compareValue(IncarnationKey), stored.compareValue(c.prefix + recordKey), stored.compareValue(c.prefix + leaseKey),
	}
	writes := []clientv3.Op{clientv3.OpPut(c.prefix+leaseKey, encodedLease)}
	if record != stored.Record { // A renewal must keep the record's revision, on which publications are conditional.
		writes = append(writes, clientv3.OpPut(c.prefix+recordKey, encodedRecord))
	}
	response, err := c.write(clientv3.OpTxn(conditions, append(writes, c.listSnapshotReads()...), c.listSnapshotReads()))
	if errors.Is(err, rpctypes.ErrNoSpace) {
		// etcd also returns this for a write that it has applied, and that has exceeded the quota.
		err = fmt.Errorf("%w: %w", membership.ErrSwapRefused, err)
	}
	if err != nil {
		return membership.Snapshot{}, err
	}
	result, err := c.decodeSnapshot(response.Txn())
	return result.Snapshot, err
}

// PublishCheckpoints implements membership.Witness.
func (c *Client) PublishCheckpoints(checkpoints [2]membership.Checkpoint) error {
	// A comparison fails only if the snapshot is old, and then returns the current one.
	for stored := c.latest.Load(); ; {
		if stored == nil {
			current, err := c.readSnapshot()
			if err != nil {
				return err
			}
			stored = &current
		}
		conditions := []clientv3.Cmp{stored.compareValue(IncarnationKey)}
		var writes []clientv3.Op
		for node, checkpoint := range checkpoints {
			key := c.prefix + formatCheckpointKey(block.NodeID(node))
			encoded, err := encodeValue(key, checkpoint)
			if err != nil {
				return err
			}
			conditions = append(conditions, stored.compareValue(key))
			if checkpoint.Supersedes(stored.Checkpoints[node]) {
				writes = append(writes, clientv3.OpPut(key, encoded))
			}
		}
		response, err := c.write(clientv3.OpTxn(conditions, append(writes, c.listSnapshotReads()...), c.listSnapshotReads()))
		if err != nil {
			c.latest.Store(nil) // The next read selects a working member.
			return err
		}
		current, err := c.decodeSnapshot(response.Txn())
		if err != nil || response.Txn().Succeeded {
			return err
		}
		stored = &current
	}
}

// compareValue returns the condition that key still has its value in s.
func (s *storedSnapshot) compareValue(key string) clientv3.Cmp {
	if value := s.values[key]; value != nil {
		return clientv3.Compare(clientv3.Value(key), "=", string(value))
	}
	return clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
}

// PublishStatus stores a Summary of status, and the list of its volumes, under the keys of status.Node.
func (c *Client) PublishStatus(status admin.Status) error {
	err := c.putValue(formatStatusKey(status.Node), summarizeStatus(status, time.Now()))
	if err == nil {
		err = c.publishVolumes(status)
	}
	if err != nil {
		c.publishedVolumes.Store(nil) // The witness may return without its data.
	}
	return err
}

func (c *Client) putValue(key string, value any) error {
	encoded, err := encodeValue(c.prefix+key, value)
	if err != nil {
		return err
	}
	return c.put(clientv3.OpPut(c.prefix+key, encoded))
}

func (c *Client) put(operation clientv3.Op) error {
	if !c.lastPutSucceeded.Load() {
		if _, err := c.read(func(ctx context.Context, target *member) (clientv3.OpResponse, error) {
			return target.execute(ctx, clientv3.OpGet(c.prefix+registeredKey))
		}); err != nil {
			return err
		}
	}
	_, err := c.write(operation)
	c.lastPutSucceeded.Store(err == nil)
	return err
}

// read runs call, a linearizable read, on one member after another until it succeeds.
func (c *Client) read(call func(context.Context, *member) (clientv3.OpResponse, error)) (response clientv3.OpResponse, err error) {
	err = c.readTimer.run(func(ctx context.Context) error {
		response, err = callAnyMember(ctx, c.pool, call)
		return err
	})
	if err == nil && c.readTimer.isSlow.Load() {
		c.writeTimer.isSlow.Store(true) // A write is no quicker.
	}
	return response, err
}

// write sends operation once, to the member that has answered the latest read.
func (c *Client) write(operation clientv3.Op) (response clientv3.OpResponse, err error) {
	err = c.writeTimer.run(func(ctx context.Context) error {
		response, err = c.pool.getPreferred().execute(ctx, operation)
		return err
	})
	return response, err
}

func (c *Client) listSnapshotReads() []clientv3.Op {
	// The statuses directly follow the state, so one range holds both.
	end := clientv3.GetPrefixRangeEnd(c.prefix + statusPrefix)
	return []clientv3.Op{clientv3.OpGet(IncarnationKey), clientv3.OpGet(c.prefix+statePrefix, clientv3.WithRange(end))}
}

func (c *Client) readSnapshot() (storedSnapshot, error) {
	c.latest.Store(nil)
	response, err := c.read(func(ctx context.Context, target *member) (clientv3.OpResponse, error) {
		response, err := target.execute(ctx, clientv3.OpTxn(nil, c.listSnapshotReads(), nil))
		if err != nil {
			return response, err
		}
		_, err = c.decodeKeys(response.Txn()) // Another member may have intact values.
		if wasInvalid := target.hasInvalidValue.Swap(err != nil); err != nil && !wasInvalid {
			slog.Warn("a witness member has an invalid value: replace that member", "member", target.address, "error", err)
		}
		return response, target.wrapError(err)
	})
	if errors.Is(err, rpctypes.ErrPermissionDenied) {
		err = fmt.Errorf("the pair is removed (see `twindisk fleet register`), or tls.certificate is not the pair's: %w", err)
	}
	if err != nil {
		return storedSnapshot{}, err
	}
	return c.decodeSnapshot(response.Txn())
}

func (c *Client) decodeKeys(response *clientv3.TxnResponse) (storedSnapshot, error) {
	stored := storedSnapshot{values: map[string][]byte{}}
	for _, result := range response.Responses {
		for _, entry := range result.GetResponseRange().GetKvs() {
			stored.values[string(entry.Key)] = entry.Value
			if string(entry.Key) == c.prefix+recordKey {
				stored.recordRevision = entry.ModRevision
			}
			if err := c.decodeKey(&stored.Snapshot, string(entry.Key), entry.Value); err != nil {
				return storedSnapshot{}, err
			}
		}
	}
	return stored, nil
}

// decodeSnapshot also stores a valid result as the latest.
func (c *Client) decodeSnapshot(response *clientv3.TxnResponse) (storedSnapshot, error) {
	stored, err := c.decodeKeys(response)
	if err != nil {
		return storedSnapshot{}, err
	}
	if stored.Incarnation == "" {
		return storedSnapshot{}, errNoIncarnation
	}
	confirmation := formatConfirmation(stored.Incarnation, stored.Record)
	stored.IsConfirmedByOperator = string(stored.values[c.prefix+confirmationKey]) == confirmation
	c.latest.Store(&stored)
	c.fence.Store(&stored)
	return stored, nil
}

func (c *Client) decodeKey(snapshot *membership.Snapshot, key string, value []byte) (err error) {
	switch strings.TrimPrefix(key, c.prefix) {
	case IncarnationKey:
		snapshot.Incarnation = string(value)
	case recordKey:
		snapshot.Record, err = decodeRecord(key, value)
	case leaseKey:
		snapshot.Lease, err = decodeValue[membership.Lease](key, value)
	case positionKey:
		snapshot.PublishedPosition, err = decodePosition(key, value)
	case formatCheckpointKey(block.NodeA):
		snapshot.Checkpoints[block.NodeA], err = decodeValue[membership.Checkpoint](key, value)
	case formatCheckpointKey(block.NodeB):
		snapshot.Checkpoints[block.NodeB], err = decodeValue[membership.Checkpoint](key, value)
	case formatStatusKey(block.NodeA):
		snapshot.ServingReports[block.NodeA] = decodeServingReport(value)
	case formatStatusKey(block.NodeB):
		snapshot.ServingReports[block.NodeB] = decodeServingReport(value)
	case confirmationKey, restoreKey:
	default: // A record whose key is damaged must not count as missing.
		err = fmt.Errorf("the witness has the unknown key %q", key)
	}
	return err
}
