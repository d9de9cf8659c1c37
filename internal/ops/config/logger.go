package config

import (
	"io"
	"log/slog"
)

var logLevels = map[string]slog.Level{"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError}

// NewLogger returns the structured logger of a process.
func (c *Config) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: logLevels[c.Log.Level]}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if c.Log.Format == "json" {
		handler = slog.NewJSONHandler(output, options)
	}
	return slog.New(handler).With("node", c.Node.Name)
}
