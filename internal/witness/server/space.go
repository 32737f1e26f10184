package server

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"twindisk/internal/base/delay"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// alarmDuration lets every member shrink its database before the first one clears the alarm.
const alarmDuration = 15 * time.Second

// reclaimSpace does what `twindisk fleet reclaim-space` does whenever the witness is full, until ctx ends.
// A node whose swap was pending at its crash serves again only after a write.
func reclaimSpace(ctx context.Context, server *etcdserver.EtcdServer, kv clientv3.KV) {
	for waitForRetry(ctx) == nil {
		alarms := slices.DeleteFunc(server.Alarms(), func(alarm *pb.AlarmMember) bool {
			return alarm.Alarm != pb.AlarmType_NOSPACE
		})
		if len(alarms) == 0 {
			continue
		}
		slog.Warn("the witness's database is full, so this member shrinks it")
		if err := shrinkDatabase(ctx, server, kv); err != nil {
			slog.Error("cannot shrink the database", "error", err)
		}
		if !delay.Sleep(ctx, alarmDuration) {
			return
		}
		for _, alarm := range alarms {
			clearAlarm(ctx, server, alarm)
		}
	}
}

func shrinkDatabase(ctx context.Context, server *etcdserver.EtcdServer, kv clientv3.KV) error {
	ctx, cancel := context.WithTimeout(server.AuthStore().WithRoot(ctx), alarmDuration)
	defer cancel()
	_, err := kv.Compact(ctx, server.KV().Rev(), clientv3.WithCompactPhysical())
	if err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	return server.Defragment()
}

// clearAlarm ignores errors, since reclaimSpace finds an alarm that remains.
func clearAlarm(ctx context.Context, server *etcdserver.EtcdServer, alarm *pb.AlarmMember) {
	ctx, cancel := context.WithTimeout(server.AuthStore().WithRoot(ctx), setupTimeout)
	defer cancel()
	request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
	_, _ = server.Alarm(ctx, request)
}
