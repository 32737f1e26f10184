package witness

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"twindisk/internal/control/membership"
)

// This file publishes the log position of a sole node, whose flushes wait for that.

// positionFormat starts with a version. Its numbers have a fixed width, so that etcd's comparison of two values agrees
// with LogPosition.IsBelow.
const positionFormat = "1 %016x %016x %016x %s"

// maxDiskLength bounds the size of a publication. A UUID has 36 bytes.
const maxDiskLength = 64

// PositionRequest asks a member to store Position if the pair's record has RecordRevision in Incarnation.
type PositionRequest struct {
	Incarnation    string
	RecordRevision int64
	Position       membership.LogPosition
}

// PositionResponse answers a PositionRequest.
type PositionResponse struct {
	// IsStored is false if the record or the incarnation has changed.
	IsStored bool
}

// PublishPosition implements membership.Witness. It takes one round trip, unless no call has shown record yet.
func (c *Client) PublishPosition(record membership.Record, position membership.LogPosition) error {
	fence := c.fence.Load()
	if fence == nil || fence.Record != record || !fence.HasConfirmedRecord() {
		current, err := c.readSnapshot()
		if err != nil {
			return err
		}
		if fence = &current; fence.Record != record || !fence.HasConfirmedRecord() {
			return membership.ErrRecordChanged
		}
	}
	request := PositionRequest{Incarnation: fence.Incarnation, RecordRevision: fence.recordRevision, Position: position}
	ctx, cancel := context.WithTimeout(context.Background(), SlowCallTimeout)
	defer cancel()
	response, err := callAnyMember(ctx, c.pool, func(ctx context.Context, target *member) (PositionResponse, error) {
		return PublishPositionMethod.call(ctx, target, request)
	})
	if err == nil && !response.IsStored {
		c.fence.CompareAndSwap(fence, nil)
		return membership.ErrRecordChanged
	}
	return err
}

// BuildTransaction returns the transaction that executes r for pair. Its Succeeded is PositionResponse.IsStored.
func (r PositionRequest) BuildTransaction(pair string) (*pb.TxnRequest, error) {
	position := r.Position
	if position.Disk == "" || len(position.Disk) > maxDiskLength || strings.ContainsFunc(position.Disk, isSeparator) {
		return nil, fmt.Errorf("a position's disk must have 1 to %d printable ASCII characters without a space", maxDiskLength)
	}
	if len(r.Incarnation) > maxDiskLength || r.RecordRevision <= 0 {
		return nil, fmt.Errorf("a position needs an incarnation of up to %d bytes, and a revision above 0", maxDiskLength)
	}
	prefix := formatPairPrefix(pair)
	key := []byte(prefix + positionKey)
	value := appendPositionChecksum(formatPosition(position))
	// The comparison of a missing key fails, so the put is in the branch for a failure.
	raise := &pb.TxnRequest{
		Compare: []*pb.Compare{compareValue(key, pb.Compare_GREATER, value)},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}},
	}
	hasRevision := &pb.Compare{
		Key: []byte(prefix + recordKey), Target: pb.Compare_MOD, Result: pb.Compare_EQUAL,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: r.RecordRevision},
	}
	return &pb.TxnRequest{
		Compare: []*pb.Compare{compareValue([]byte(IncarnationKey), pb.Compare_EQUAL, []byte(r.Incarnation)), hasRevision},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: raise}}},
	}, nil
}

func isSeparator(character rune) bool { return character <= ' ' || character > '~' }

func compareValue(key []byte, result pb.Compare_CompareResult, value []byte) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_VALUE, Result: result, TargetUnion: &pb.Compare_Value{Value: value}}
}

func formatPosition(position membership.LogPosition) []byte {
	return fmt.Appendf(nil, positionFormat, position.Term, position.Batch, position.RunID, position.Disk)
}

// appendPositionChecksum adds two fields, so that one damaged separator cannot make them a part of the disk.
func appendPositionChecksum(content []byte) []byte {
	return fmt.Appendf(content, " crc32c %s", computeChecksum(valueVersion, positionKey, content))
}

// decodePosition accepts a value without a checksum, as a member before 0.6.0 stores it.
func decodePosition(key string, value []byte) (position membership.LogPosition, err error) {
	_, err = fmt.Sscanf(string(value), positionFormat, &position.Term, &position.Batch, &position.RunID, &position.Disk)
	if content := formatPosition(position); err == nil && !bytes.Equal(value, content) && !bytes.Equal(value, appendPositionChecksum(content)) {
		err = errChecksumMismatch
	}
	if err != nil {
		return membership.LogPosition{}, fmt.Errorf("witness key %q holds no position of version 1: %w", key, err)
	}
	return position, nil
}
