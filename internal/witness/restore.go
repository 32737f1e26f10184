package witness

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// This file detects the restore of an external etcd cluster whose incarnation ID nobody has renewed. The revision of the pair's
// state or the Raft term has then gone back, or the cluster has another ID. The node that sees that writes a random restore ID, which is part of the incarnation for this pair.

// RevisionRegionSize is the size in bytes of the region of Client.SetRevisionRegion.
const RevisionRegionSize = 32

// The offsets of the 8-byte words of a revision region.
const incarnationHashOffset, revisionOffset, clusterIDOffset, raftTermOffset = 0, 8, 16, 24

var errRestored = errors.New("the witness's revision or Raft term has gone back, or its cluster ID has changed, so it was restored from a backup")

// revisionBound is the highest revision of a pair's state, and the highest Raft term, that a node has seen under one ID of IncarnationKey.
type revisionBound struct {
	incarnationHash, clusterID, raftTerm uint64
	revision                             int64
}

func hashIncarnation(id []byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(id) // A hash never fails.
	return hash.Sum64()
}

// isAbove reports that seen, from a request that was sent after b was loaded, may have lost a write. Without a state, nothing permits a takeover.
func (b revisionBound) isAbove(seen revisionBound) bool {
	return b.incarnationHash == seen.incarnationHash && seen.revision != 0 &&
		(seen.revision < b.revision || seen.raftTerm < b.raftTerm || seen.clusterID != b.clusterID)
}

// revisionStore keeps a revisionBound in region. Any goroutine may use it.
type revisionStore struct {
	mutex  sync.Mutex
	region []byte
}

func (s *revisionStore) loadBound() revisionBound {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.loadBoundLocked()
}

func (s *revisionStore) loadBoundLocked() revisionBound {
	loadWord := func(offset int) uint64 { return binary.NativeEndian.Uint64(s.region[offset:]) }
	revision := int64(loadWord(revisionOffset)) //nolint:gosec // It was an int64.
	return revisionBound{incarnationHash: loadWord(incarnationHashOffset), clusterID: loadWord(clusterIDOffset), raftTerm: loadWord(raftTermOffset), revision: revision}
}

// storeBound replaces the bound with seen. Within one incarnation, it lowers a value or changes the cluster ID only with mayLower.
func (s *revisionStore) storeBound(seen revisionBound, mayLower bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored := s.loadBoundLocked(); !mayLower && stored.incarnationHash == seen.incarnationHash {
		seen.revision, seen.raftTerm, seen.clusterID = max(seen.revision, stored.revision), max(seen.raftTerm, stored.raftTerm), stored.clusterID
	}
	binary.NativeEndian.PutUint64(s.region[revisionOffset:], uint64(seen.revision)) //nolint:gosec // It is not negative.
	binary.NativeEndian.PutUint64(s.region[raftTermOffset:], seen.raftTerm)
	binary.NativeEndian.PutUint64(s.region[clusterIDOffset:], seen.clusterID)
	binary.NativeEndian.PutUint64(s.region[incarnationHashOffset:], seen.incarnationHash)
}

// SetRevisionRegion keeps the highest revision in region, which outlives the process, and is all zeros at first. It precedes every call.
func (c *Client) SetRevisionRegion(region []byte) { c.revisions.region = region }

// writeRestoreID starts a new incarnation for the pair, and returns its first snapshot.
func (c *Client) writeRestoreID() (storedSnapshot, error) {
	put := clientv3.OpPut(c.prefix+restoreKey, rand.Text())
	response, err := c.write(clientv3.OpTxn(nil, append([]clientv3.Op{put}, c.listSnapshotReads()...), nil))
	if err != nil {
		return storedSnapshot{}, errors.Join(errRestored, err)
	}
	stored, err := c.decodeSnapshot(response.Txn(), revisionBound{})
	if err == nil {
		c.revisions.storeBound(stored.bound, true)
	}
	return stored, err
}

// listIdentityConditions returns the conditions that the witness is in the incarnation of s, and has lost no write that s shows.
func (c *Client) listIdentityConditions(s *storedSnapshot) []clientv3.Cmp {
	conditions := []clientv3.Cmp{s.compareValue(IncarnationKey), s.compareValue(c.prefix + restoreKey)}
	if s.newestKey != "" {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(s.newestKey), ">", s.bound.revision-1))
	}
	return conditions
}
