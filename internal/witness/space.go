package witness

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// This file handles etcd's NOSPACE alarm, under which the witness answers reads and refuses every write.

// FullWitnessProblem describes that alarm.
const FullWitnessProblem = "the witness's database is full, so no pair can fail over: run `twindisk fleet reclaim-space`"

func (o *Operator) listSpaceAlarms(ctx context.Context) (alarms []*pb.AlarmMember, err error) {
	target := o.pool.getPreferred()
	response, err := pb.NewMaintenanceClient(target.connection).Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET})
	if err != nil {
		return nil, memberError{target.address, err}
	}
	for _, alarm := range response.Alarms {
		if alarm.Alarm == pb.AlarmType_NOSPACE {
			alarms = append(alarms, alarm)
		}
	}
	return alarms, nil
}

// IsFull reports whether the witness refuses writes for lack of space. It asks the member that answered the latest read.
func (o *Operator) IsFull(ctx context.Context) (bool, error) {
	alarms, err := o.listSpaceAlarms(ctx)
	return len(alarms) > 0, err
}

// ReclaimSpace drops the earlier values of all keys, shrinks each member's database, and clears the
// alarm. It changes no record. It clears the alarm even if a member fails, which its error then names.
func (o *Operator) ReclaimSpace(ctx context.Context) error {
	response, err := o.pool.read(ctx, clientv3.OpGet(IncarnationKey))
	if err != nil {
		return err
	}
	target := o.pool.getPreferred()
	if _, err := target.kv.Compact(ctx, response.Get().Header.Revision, clientv3.WithCompactPhysical()); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return fmt.Errorf("compact the database: %w", memberError{target.address, err})
	}
	var memberErrors []error
	// A member answers no request while it shrinks its database, so they take turns.
	for _, member := range o.pool.members {
		if _, err := pb.NewMaintenanceClient(member.connection).Defragment(ctx, &pb.DefragmentRequest{}); err != nil {
			memberErrors = append(memberErrors, fmt.Errorf("shrink the database: %w", memberError{member.address, err}))
		}
	}
	alarms, err := o.listSpaceAlarms(ctx)
	for _, alarm := range alarms {
		request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := pb.NewMaintenanceClient(target.connection).Alarm(ctx, request); err != nil {
			return fmt.Errorf("clear the alarm: %w", memberError{target.address, err})
		}
	}
	return errors.Join(append(memberErrors, err)...)
}
