package consensus

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
)

// raftLogSink forwards the library's log records to slog. The library repeats a
// warning many times a second while a peer is down, so repetitions within
// repeatInterval, like its informational records, get the debug level.
type raftLogSink struct {
	logger         *slog.Logger
	repeatInterval time.Duration

	mutex      sync.Mutex
	lastLogged map[string]time.Time
}

func newRaftLogger(logger *slog.Logger, repeatInterval time.Duration) hclog.Logger {
	raftLogger := hclog.NewInterceptLogger(&hclog.LoggerOptions{Level: hclog.Off, Output: io.Discard})
	raftLogger.RegisterSink(&raftLogSink{logger: logger, repeatInterval: repeatInterval, lastLogged: map[string]time.Time{}})
	return raftLogger
}

func (s *raftLogSink) Accept(_ string, raftLevel hclog.Level, message string, arguments ...any) {
	level := slog.LevelDebug
	if raftLevel >= hclog.Warn && s.recordOccurrence(message) {
		level = slog.LevelWarn
	}
	if !s.logger.Enabled(context.Background(), level) {
		return
	}
	texts := make([]any, len(arguments))
	for index, argument := range arguments {
		if format, isFormat := argument.(hclog.Format); isFormat {
			texts[index] = fmt.Sprintf(fmt.Sprint(format[0]), format[1:]...)
		} else {
			texts[index] = fmt.Sprint(argument)
		}
	}
	s.logger.Log(context.Background(), level, "raft: "+message, texts...)
}

// recordOccurrence reports whether message is the first of its kind in repeatInterval.
func (s *raftLogSink) recordOccurrence(message string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last, wasLogged := s.lastLogged[message]; wasLogged && time.Since(last) < s.repeatInterval {
		return false
	}
	s.lastLogged[message] = time.Now()
	return true
}
