// Package witness stores each pair's record in etcd. Client serves a node, and
// Operator the commands that span the fleet.
package witness

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"twindisk/internal/admin"
	"twindisk/internal/config"
	"twindisk/internal/membership"
	"twindisk/internal/pki"
)

// CallTimeout bounds each call of a Client.
const CallTimeout = time.Second

// Client is one pair's connection to the witness. Any goroutine may use it.
type Client struct {
	pool   *memberPool
	prefix string
	// lastPutSucceeded is false while the preferred member has yet to be confirmed by a read.
	lastPutSucceeded atomic.Bool
}

var _ membership.Witness = (*Client)(nil)

// Dial returns a client for pair. It checks the credentials' files, and connects at the first call.
func Dial(settings config.WitnessClient, pair string) (*Client, error) {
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

// Read implements membership.Witness.
func (c *Client) Read() (membership.Snapshot, error) {
	ctx, cancel := context.WithTimeout(context.Background(), CallTimeout)
	defer cancel()
	snapshot, _, err := c.readSnapshot(ctx)
	return snapshot, err
}

// Swap implements membership.Witness. It compares the stored value and not etcd's
// revision, which starts again when a witness is recreated. The write is sent once.
func (c *Client) Swap(expected, next membership.Record, minCounts membership.ReportCounts) (membership.Snapshot, error) {
	if next.Term == 0 {
		return membership.Snapshot{}, errors.New("the next witness record must have a term above 0")
	}
	encoded, err := encodeValue(next)
	if err != nil {
		return membership.Snapshot{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), CallTimeout)
	defer cancel()
	// The read selects a working member, and supplies the bytes to compare,
	// whichever release encoded them.
	snapshot, stored, err := c.readSnapshot(ctx)
	if err != nil || snapshot.Record != expected {
		return snapshot, err
	}
	key := c.prefix + recordKey
	isUnchanged := clientv3.Compare(clientv3.Value(key), "=", string(stored))
	if stored == nil {
		isUnchanged = clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	}
	conditions := []clientv3.Cmp{isUnchanged}
	for node, count := range minCounts {
		conditions = append(conditions, clientv3.Compare(clientv3.Version(c.prefix+formatStatusKey(membership.Node(node))), ">", count-1))
	}
	response, err := c.pool.getPreferred().execute(ctx, clientv3.OpTxn(
		conditions,
		[]clientv3.Op{clientv3.OpPut(key, encoded), c.newSnapshotRead()},
		[]clientv3.Op{c.newSnapshotRead()}))
	if err != nil {
		return membership.Snapshot{}, err
	}
	results := response.Txn().Responses
	snapshot, _, err = c.decodeSnapshot(results[len(results)-1].GetResponseRange().GetKvs())
	return snapshot, err
}

// PublishCheckpoint implements membership.Witness.
func (c *Client) PublishCheckpoint(node membership.Node, checkpoint membership.Checkpoint) error {
	return c.put(formatCheckpointKey(node), checkpoint)
}

// PublishStatus stores a Summary of status under the key of status.Node.
func (c *Client) PublishStatus(status admin.Status) error {
	return c.put(formatStatusKey(status.Node), summarizeStatus(status, time.Now()))
}

func (c *Client) put(key string, value any) error {
	encoded, err := encodeValue(value)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), CallTimeout)
	defer cancel()
	if !c.lastPutSucceeded.Load() {
		if _, err := c.pool.read(ctx, c.newSnapshotRead()); err != nil {
			return err
		}
	}
	_, err = c.pool.getPreferred().execute(ctx, clientv3.OpPut(c.prefix+key, encoded))
	c.lastPutSucceeded.Store(err == nil)
	return err
}

func (c *Client) newSnapshotRead() clientv3.Op {
	return clientv3.OpGet(c.prefix+statePrefix, clientv3.WithRange(clientv3.GetPrefixRangeEnd(c.prefix+statusPrefix)))
}

// readSnapshot also returns the record's stored bytes, or nil if there is no record.
func (c *Client) readSnapshot(ctx context.Context) (membership.Snapshot, []byte, error) {
	response, err := c.pool.read(ctx, c.newSnapshotRead())
	if errors.Is(err, rpctypes.ErrPermissionDenied) {
		err = fmt.Errorf("the pair is removed or not registered (see `twindisk fleet register`), or witness.tls.certificate is not the pair's: %w", err)
	}
	if err != nil {
		return membership.Snapshot{}, nil, err
	}
	return c.decodeSnapshot(response.Get().Kvs)
}

func (c *Client) decodeSnapshot(entries []*mvccpb.KeyValue) (snapshot membership.Snapshot, storedRecord []byte, err error) {
	for _, entry := range entries {
		key := string(entry.Key)
		switch strings.TrimPrefix(key, c.prefix) {
		case recordKey:
			storedRecord = entry.Value
			snapshot.Record, err = decodeValue[membership.Record](key, entry.Value)
			if err == nil && snapshot.Record.Term == 0 {
				err = fmt.Errorf("witness key %q holds a record without a term", key)
			}
		case formatCheckpointKey(membership.NodeA):
			snapshot.Checkpoints[membership.NodeA], err = decodeValue[membership.Checkpoint](key, entry.Value)
		case formatCheckpointKey(membership.NodeB):
			snapshot.Checkpoints[membership.NodeB], err = decodeValue[membership.Checkpoint](key, entry.Value)
		case formatStatusKey(membership.NodeA):
			snapshot.ReportCounts[membership.NodeA] = entry.Version // etcd counts the writes of each key.
		case formatStatusKey(membership.NodeB):
			snapshot.ReportCounts[membership.NodeB] = entry.Version
		}
		if err != nil {
			return membership.Snapshot{}, nil, err
		}
	}
	return snapshot, storedRecord, nil
}
