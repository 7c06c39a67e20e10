package httpserver

import (
	"context"
	"log/slog"
	"strings"
)

// panicLogHandler logs net/http's reports of panics as errors, and its other
// messages at the debug level: any client can cause a failed handshake.
type panicLogHandler struct{ slog.Handler }

func (h panicLogHandler) Handle(ctx context.Context, record slog.Record) error {
	if !strings.Contains(record.Message, "panic serving") {
		record.Level = slog.LevelDebug
	}
	if !h.Enabled(ctx, record.Level) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}
