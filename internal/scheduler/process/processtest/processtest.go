// Package processtest creates a scheduler's process for the tests of its parts.
package processtest

import (
	"log/slog"
	"testing"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// New returns a process with the default settings, no peer and no Raft node.
func New(t testing.TB) *process.Process {
	return process.New(t.Context(), pkitest.New(t).Issue(pki.RoleScheduler, "scheduler"), nil, settings.Default(), slog.Default())
}
