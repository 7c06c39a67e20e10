// Package recovery brings an earlier catalog back: from the archive after the loss of the schedulers'
// logs, or from a backup at an administrator's request.
//
// Package consensus decides when to recover, and docs/recovery-rule.md states the rule.
package recovery

import (
	"context"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcheck"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Manager is safe for concurrent use.
type Manager struct {
	process        *process.Process
	driver         *driver.Driver
	objects        *objectcheck.Checker
	origins        *origin.Set
	archiveLocator *archive.Locator
	dataDirectory  string
	// hasConflict means that the log lacks commits, or that this scheduler has sealed its history.
	hasConflict atomic.Bool
	// restoreSlots bounds the number of further catalogs in memory.
	restoreSlots *semaphore.Weighted
}

// Config says where a Manager finds objects and the archive.
type Config struct {
	Objects        *objectcheck.Checker
	Origins        *origin.Set
	ArchiveLocator *archive.Locator
	// DataDirectory holds the reference to the archive.
	DataDirectory string
}

// NewManager reads nothing.
func NewManager(process *process.Process, driver *driver.Driver, config Config) *Manager {
	return &Manager{
		process: process, driver: driver, restoreSlots: semaphore.NewWeighted(1),
		objects: config.Objects, origins: config.Origins, archiveLocator: config.ArchiveLocator, dataDirectory: config.DataDirectory,
	}
}

// HasConflict reports whether the log is superseded, so that this scheduler must not serve.
func (m *Manager) HasConflict() bool { return m.hasConflict.Load() }

// AuthorizeRecovery lets a scheduler without a leader recover from an archive that it would otherwise refuse.
func (m *Manager) AuthorizeRecovery(ctx context.Context, caller pki.Identity) error {
	found, _, err := m.findArchive(ctx)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	// Only the archive knows whether the caller is revoked.
	if err := m.restoreSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.restoreSlots.Release(1)
	archived, _, err := loadCatalog(ctx, found)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	if archived.IsRevoked(caller.Name) {
		return connect.Errorf(connect.CodePermissionDenied, "%s %v", caller, pki.ErrRevoked)
	}
	m.process.Logger.Warn("an administrator has authorized a recovery", "caller", caller.Name, "archive", found.URL())
	m.process.Node.AuthorizeRecovery()
	return nil
}
