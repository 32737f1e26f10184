package server

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"twindisk/internal/base/logging"
)

func newEtcdLogger(level slog.Level) *zap.Logger {
	// etcd logs every change of users and every compaction at its info level.
	etcdLevel := zapcore.WarnLevel
	if level < slog.LevelInfo {
		etcdLevel = zapcore.InfoLevel
	}
	return zap.New(slogCore{etcdLevel, slog.With("component", "etcd")})
}

// slogCore passes etcd's log records to a slog logger. etcd's own logger writes to
// standard error from Raft's goroutines, so a blocked reader would stop the member.
type slogCore struct {
	zapcore.LevelEnabler
	logger *slog.Logger
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		c.logger = c.logger.With(key, encoder.Fields[key])
	}
	return c
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	// zap's levels from debug to error are slog's, divided by 4.
	level := min(4*slog.Level(entry.Level), slog.LevelError)
	c.With(fields).(slogCore).logger.Log(context.Background(), level, entry.Message)
	if entry.Level > zapcore.ErrorLevel { // A panic or an exit follows.
		logging.Flush(c.logger)
	}
	return nil
}

func (slogCore) Sync() error { return nil }
