// Package recovery brings an earlier catalog back: from the archive after the loss of the schedulers'
// logs, or from a backup at an administrator's request.
//
// Package consensus decides when to recover, and docs/recovery-rule.md states the rule.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcheck"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Manager is safe for concurrent use.
type Manager struct {
	process              *process.Process
	driver               *driver.Driver
	objects              *objectcheck.Checker
	origins              *origin.Set
	archiveLocator       *archive.Locator
	dataDirectory        string
	credentialsDirectory string
	peers                *peers.Client
	startedAt            time.Time
	checkConversion      func(*catalog.Catalog) error
	// hasConflict means that the log lacks commits, or that this scheduler has sealed its history.
	hasConflict atomic.Bool
	// conflictFailure is the error of the last recovery that the conflict has started, or nil.
	conflictFailure atomic.Pointer[error]
	// reference is the last archiveReference that was read or written, or nil.
	reference atomic.Pointer[archiveReference]
	// hasConsented means that the last comparison of this disk with an archive without a later seal has passed.
	hasConsented atomic.Bool
	// refusedSeal is the last seal that lacks records of this disk, or nil.
	refusedSeal atomic.Pointer[sealRefusal]
	// comparedHistoryID is that of the last archive with which CheckOtherBranch has compared this disk, or nil.
	comparedHistoryID atomic.Pointer[string]
	// diskEvidence is the position of this disk at its last comparison with another history, or nil.
	diskEvidence atomic.Pointer[consensus.DiskEvidence]
	// isMoveComplete is the result of hasCompletedMove, once that is true.
	isMoveComplete atomic.Bool
	// formerLocations maps a URL to its *formerLocation.
	formerLocations sync.Map
	// restoreSlots bounds the number of further catalogs in memory.
	restoreSlots *semaphore.Weighted
}

// Config says where a Manager finds objects and the archive.
type Config struct {
	Peers          *peers.Client
	Objects        *objectcheck.Checker
	Origins        *origin.Set
	ArchiveLocator *archive.Locator
	// DataDirectory holds the reference to the archive.
	DataDirectory string
	// CredentialsDirectory holds what must outlive DataDirectory.
	CredentialsDirectory string
	// CheckConversion fails while the catalog of an earlier release must not be sealed.
	CheckConversion func(*catalog.Catalog) error
}

// NewManager reads nothing.
func NewManager(process *process.Process, driver *driver.Driver, config Config) *Manager {
	return &Manager{
		process: process, driver: driver, restoreSlots: semaphore.NewWeighted(1), peers: config.Peers, startedAt: time.Now(),
		objects: config.Objects, origins: config.Origins, archiveLocator: config.ArchiveLocator, dataDirectory: config.DataDirectory, credentialsDirectory: config.CredentialsDirectory,
		checkConversion: config.CheckConversion,
	}
}

// CheckNoConflict fails if the log is superseded, so that this scheduler must not serve.
func (m *Manager) CheckNoConflict() error {
	const message = "its log is superseded, so it recovers from the archive"
	if !m.hasConflict.Load() {
		return nil
	}
	if failure := m.conflictFailure.Load(); failure != nil {
		return fmt.Errorf(message+": %w", *failure)
	}
	return errors.New(message)
}

// AuthorizeRecovery lets a scheduler without a leader recover from an archive that it would otherwise refuse.
// It returns a copy ID if the schedulers become a copy, which they also do if the archive's cluster is running on another store.
func (m *Manager) AuthorizeRecovery(ctx context.Context, caller pki.Identity, asCopy bool) (copyID string, err error) {
	if err := m.restoreSlots.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer m.restoreSlots.Release(1)
	if asCopy {
		if err := m.archiveCopiedDisk(ctx, caller); connect.CodeOf(err) == connect.CodePermissionDenied {
			return "", err
		} else if err != nil {
			return "", connect.NewError(connect.CodeUnavailable, err.Error())
		}
	}
	found, _, err := m.findArchive(ctx)
	if err != nil {
		return "", connect.NewError(connect.CodeUnavailable, err.Error())
	}
	// Only the archive knows whether the caller is revoked.
	archived, head, err := loadCatalog(ctx, found)
	if err != nil {
		return "", connect.NewError(connect.CodeUnavailable, err.Error())
	}
	if archived.IsRevoked(caller.Name) {
		return "", connect.Errorf(connect.CodePermissionDenied, "%s %v", caller, pki.ErrRevoked)
	}
	isCopy := asCopy
	if !isCopy {
		err = m.checkOwnership(ctx, found, head, archived, m.process.GetSchedulerAddresses())
		isCopy = errors.Is(err, errOwnerIsRunning) && m.isAtOtherURL(found, head, archived)
	}
	if isCopy {
		_, err = m.selectCopyTarget(ctx, found, head, archived)
	}
	if err != nil {
		return "", connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	if !isCopy {
		if err := m.checkPeersHaveNoLeader(ctx); err != nil {
			return "", err
		}
		// The caller repeats the call, and so reaches the next leader, which may be waiting for a waiver.
		if m.process.Node.AwaitsElection() {
			return "", connect.Errorf(connect.CodeUnavailable,
				"scheduler %q needs no recovery, and waits for an election, which needs two schedulers", m.process.Name)
		}
	}
	m.process.Logger.Warn("an administrator has authorized a recovery", "caller", caller.Name, "archive", found.URL(), "as_copy", isCopy)
	if isCopy {
		return m.process.Node.DeclareCopy(clusterid.NewForCopy()), nil
	}
	m.process.Node.AuthorizeRecovery()
	return "", nil
}
