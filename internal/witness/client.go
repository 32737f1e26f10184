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

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"twindisk/internal/admin"
	"twindisk/internal/config"
	"twindisk/internal/faultpoint"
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
	publishedVolumes atomic.Pointer[volumeList]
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

// Swap implements membership.Witness. It compares the stored values and not etcd's
// revisions, which recur after a restore. The write is sent once.
func (c *Client) Swap(expected membership.Snapshot, record membership.Record, lease membership.Lease) (membership.Snapshot, error) {
	if record.Term == 0 {
		return membership.Snapshot{}, errors.New("the next witness record must have a term above 0")
	}
	encodedRecord, recordErr := encodeVersion(recordVersion, record)
	encodedLease, leaseErr := encodeValue(lease)
	if err := errors.Join(recordErr, leaseErr); err != nil {
		return membership.Snapshot{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), CallTimeout)
	defer cancel()
	// The read selects a working member, and supplies the bytes to compare.
	snapshot, stored, err := c.readSnapshot(ctx)
	if err != nil || snapshot.Record != expected.Record || snapshot.Lease != expected.Lease {
		return snapshot, err
	}
	stored[IncarnationKey] = []byte(expected.Incarnation)
	keys := []string{c.prefix + recordKey, c.prefix + leaseKey, IncarnationKey}
	if faultpoint.IsActive("swap-in-any-incarnation") {
		keys = keys[:2]
	}
	var conditions []clientv3.Cmp
	for _, key := range keys {
		if value := stored[key]; value != nil {
			conditions = append(conditions, clientv3.Compare(clientv3.Value(key), "=", string(value)))
		} else {
			conditions = append(conditions, clientv3.Compare(clientv3.CreateRevision(key), "=", 0))
		}
	}
	writes := []clientv3.Op{clientv3.OpPut(c.prefix+recordKey, encodedRecord), clientv3.OpPut(c.prefix+leaseKey, encodedLease)}
	response, err := c.pool.getPreferred().execute(ctx, clientv3.OpTxn(conditions, append(writes, c.listSnapshotReads()...), c.listSnapshotReads()))
	if err != nil {
		return membership.Snapshot{}, err
	}
	snapshot, _, err = c.decodeSnapshot(response.Txn())
	return snapshot, err
}

// PublishCheckpoints implements membership.Witness.
func (c *Client) PublishCheckpoints(checkpoints [2]membership.Checkpoint) error {
	var writes []clientv3.Op
	for node, checkpoint := range checkpoints {
		encoded, err := encodeValue(checkpoint)
		if err != nil {
			return err
		}
		if checkpoint.Disk != "" {
			writes = append(writes, clientv3.OpPut(c.prefix+formatCheckpointKey(membership.Node(node)), encoded))
		}
	}
	return c.put(clientv3.OpTxn(nil, writes, nil))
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
	encoded, err := encodeValue(value)
	if err != nil {
		return err
	}
	return c.put(clientv3.OpPut(c.prefix+key, encoded))
}

func (c *Client) put(write clientv3.Op) error {
	ctx, cancel := context.WithTimeout(context.Background(), CallTimeout)
	defer cancel()
	if !c.lastPutSucceeded.Load() {
		if _, err := c.pool.read(ctx, clientv3.OpGet(c.prefix+registeredKey)); err != nil {
			return err
		}
	}
	_, err := c.pool.getPreferred().execute(ctx, write)
	c.lastPutSucceeded.Store(err == nil)
	return err
}

func (c *Client) listSnapshotReads() []clientv3.Op {
	// The statuses directly follow the state, so one range holds both.
	end := clientv3.GetPrefixRangeEnd(c.prefix + statusPrefix)
	return []clientv3.Op{clientv3.OpGet(IncarnationKey), clientv3.OpGet(c.prefix+statePrefix, clientv3.WithRange(end))}
}

// readSnapshot also returns the stored bytes by key.
func (c *Client) readSnapshot(ctx context.Context) (membership.Snapshot, map[string][]byte, error) {
	response, err := c.pool.read(ctx, clientv3.OpTxn(nil, c.listSnapshotReads(), nil))
	if errors.Is(err, rpctypes.ErrPermissionDenied) {
		err = fmt.Errorf("the pair is removed or not registered (see `twindisk fleet register`), the witness is not upgraded, or witness.tls.certificate is not the pair's: %w", err)
	}
	if err != nil {
		return membership.Snapshot{}, nil, err
	}
	return c.decodeSnapshot(response.Txn())
}

func (c *Client) decodeSnapshot(response *clientv3.TxnResponse) (snapshot membership.Snapshot, stored map[string][]byte, err error) {
	stored = map[string][]byte{}
	for _, result := range response.Responses {
		for _, entry := range result.GetResponseRange().GetKvs() {
			stored[string(entry.Key)] = entry.Value
			if err := c.decodeKey(&snapshot, string(entry.Key), entry.Value); err != nil {
				return membership.Snapshot{}, nil, err
			}
		}
	}
	if snapshot.Incarnation == "" {
		return membership.Snapshot{}, nil, errors.New("the witness has no incarnation ID yet: upgrade every member, or for an external etcd cluster, run `twindisk fleet renew-incarnation`")
	}
	return snapshot, stored, nil
}

func (c *Client) decodeKey(snapshot *membership.Snapshot, key string, value []byte) (err error) {
	switch strings.TrimPrefix(key, c.prefix) {
	case IncarnationKey:
		snapshot.Incarnation = string(value)
	case recordKey:
		snapshot.Record, err = decodeRecord(key, value)
	case leaseKey:
		snapshot.Lease, err = decodeValue[membership.Lease](key, value)
	case formatCheckpointKey(membership.NodeA):
		snapshot.Checkpoints[membership.NodeA], err = decodeValue[membership.Checkpoint](key, value)
	case formatCheckpointKey(membership.NodeB):
		snapshot.Checkpoints[membership.NodeB], err = decodeValue[membership.Checkpoint](key, value)
	case formatStatusKey(membership.NodeA):
		snapshot.ServingReports[membership.NodeA] = decodeServingReport(value)
	case formatStatusKey(membership.NodeB):
		snapshot.ServingReports[membership.NodeB] = decodeServingReport(value)
	}
	return err
}
