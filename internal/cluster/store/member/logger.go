package member

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// repeatedMessageInterval spaces equal messages: etcd repeats some at every heartbeat while a peer is down.
const repeatedMessageInterval = 30 * time.Second

// newEtcdLogger returns a zap logger that writes to logger. etcd's informational messages become debug messages.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	return zap.New(zapcore.NewSamplerWithOptions(slogCore{logger.With("component", "etcd")}, repeatedMessageInterval, 1, 0))
}

// slogCore is a zapcore.Core.
type slogCore struct{ logger *slog.Logger }

func convertLevel(level zapcore.Level) slog.Level {
	switch {
	case level >= zapcore.ErrorLevel:
		return slog.LevelError
	case level == zapcore.WarnLevel:
		return slog.LevelWarn
	}
	return slog.LevelDebug
}

func convertFields(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	var attributes []any
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		attributes = append(attributes, slog.Any(key, encoder.Fields[key]))
	}
	return attributes
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return level > zapcore.DebugLevel && c.logger.Enabled(context.Background(), convertLevel(level))
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger.With(convertFields(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Log(context.Background(), convertLevel(entry.Level), entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }
