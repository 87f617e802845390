package server

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newLogger passes on etcd's warnings, a few of each kind. It calls logIsShort
// if raft is about to panic because the leader remembers entries that this member does not.
// It calls rowIsDamaged if etcd is about to end the process because of our patch 0004.
func newLogger(log *slog.Logger, logIsShort, rowIsDamaged func()) *zap.Logger {
	return zap.New(zapcore.NewSamplerWithOptions(core{log.With("in", "etcd"), logIsShort, rowIsDamaged}, 10*time.Second, 1, 0))
}

// core is a zapcore.Core that writes to a slog.Logger.
type core struct {
	log                      *slog.Logger
	logIsShort, rowIsDamaged func()
}

func attrs(fields []zapcore.Field) (args []any) {
	enc := zapcore.NewMapObjectEncoder()
	for _, f := range fields {
		f.AddTo(enc)
	}
	for _, key := range slices.Sorted(maps.Keys(enc.Fields)) {
		args = append(args, key, enc.Fields[key])
	}
	return args
}

func (c core) Enabled(l zapcore.Level) bool { return l >= zapcore.WarnLevel }
func (c core) Sync() error                  { return nil }

func (c core) With(fields []zapcore.Field) zapcore.Core {
	return core{c.log.With(attrs(fields)...), c.logIsShort, c.rowIsDamaged}
}

func (c core) Check(e zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	return checked.AddCore(e, c)
}

func (c core) Write(e zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelDebug // etcd warns of much that is routine, such as each call that a client's other attempt overtakes.
	switch {
	case e.Level > zapcore.ErrorLevel:
		level = slog.LevelError
	case strings.Contains(e.Message, "slow") || strings.Contains(e.Message, "too long") || strings.Contains(e.Message, "peer became"):
		level = slog.LevelWarn
	}
	c.log.Log(context.Background(), level, e.Message, attrs(fields)...)
	if e.Level == zapcore.PanicLevel && strings.Contains(e.Message, "Was the raft log corrupted, truncated, or lost?") {
		c.logIsShort()
	}
	if e.Level == zapcore.FatalLevel && e.Message == "a row of the database has a wrong checksum" {
		c.rowIsDamaged()
	}
	return nil
}
