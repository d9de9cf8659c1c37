package member

import (
	"context"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// repeatedMessageInterval spaces equal messages: etcd repeats some at every heartbeat while a peer is down.
const repeatedMessageInterval = 30 * time.Second

var (
	// actionableWarnings matches the warnings about resources and certificates. The others accompany every restart of a member.
	actionableWarnings = regexp.MustCompile(`slow|took too long|space|clock|rejected connection`)
	// expectedErrors matches the errors of every new member's first seconds, and of every stop.
	expectedErrors = regexp.MustCompile(`failed to update storage version|setting up serving from embedded etcd failed`)
)

// newEtcdLogger returns a zap logger that writes to logger, and calls hook. Whatever needs no action becomes a debug message.
func newEtcdLogger(logger *slog.Logger, hook applyHook) *zap.Logger {
	return zap.New(zapcore.NewTee(hook, zapcore.NewSamplerWithOptions(slogCore{logger.With("component", "etcd")}, repeatedMessageInterval, 1, 0)))
}

// slogCore is a zapcore.Core.
type slogCore struct{ logger *slog.Logger }

func selectLevel(entry zapcore.Entry) slog.Level {
	switch {
	case entry.Level >= zapcore.ErrorLevel && !expectedErrors.MatchString(entry.Message):
		return slog.LevelError
	case entry.Level == zapcore.WarnLevel && actionableWarnings.MatchString(entry.Message):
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
	return level > zapcore.InfoLevel || level == zapcore.InfoLevel && c.logger.Enabled(context.Background(), slog.LevelDebug)
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger.With(convertFields(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Log(context.Background(), selectLevel(entry), entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }
