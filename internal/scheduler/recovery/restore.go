package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"github.com/dustin/go-humanize/english"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// restoreCall restores one backup. A backup of this cluster is rolled back to, by an ordinary change
// of each dataset. One of another cluster replaces this cluster, whose history it does not share.
type restoreCall struct {
	*Manager
	rollback catalog.Rollback
	isForced bool
	asCopy   bool
}

// TryBeginRestore reserves the memory of a second catalog until EndRestore. It fails while that is in use.
func (m *Manager) TryBeginRestore() bool { return m.restoreSlots.TryAcquire(1) }

// EndRestore follows a successful TryBeginRestore.
func (m *Manager) EndRestore() { m.restoreSlots.Release(1) }

// RestoreBackup takes ownership of rollback.Backup.
func (m *Manager) RestoreBackup(ctx context.Context, rollback catalog.Rollback, isForced, asCopy bool) (*pb.RestoreResponse, error) {
	if asCopy {
		if rollback.Backup.ClusterID() == m.driver.GetClusterID() {
			return nil, catalog.Errorf(catalog.Conflict, "nothing was restored: the backup is of this cluster, %q, and --as-copy fills another", m.driver.GetClusterID())
		}
		// A repetition keeps the ID, to which the copy's nodes are bound.
		clusterID, sourceID, number := m.driver.GetClusterID(), rollback.Backup.ClusterID(), rollback.Backup.LastNumber()
		if !clusterid.IsForBackup(clusterID, sourceID, number) {
			// A backup of v0.3.0 or earlier names no archive, and so no CA.
			sourceURL := rollback.Backup.ArchiveURL()
			mayHaveSourceCA := sourceURL == "" || strings.Contains(sourceURL, archive.GetDirectoryName(m.process.Credentials))
			clusterID = clusterid.NewForBackup(sourceID, number, mayHaveSourceCA)
		}
		rollback.Backup.BecomeCopy(clusterID)
	}
	call := &restoreCall{m, rollback, isForced, asCopy}
	restoreBackup := call.rollBackDatasets
	if rollback.Backup.ClusterID() != m.driver.GetClusterID() {
		restoreBackup = call.replaceCluster
		// A new cluster is ready before the first write of its archive, which the fill reads.
		// Its seal would conflict with a write that is still in flight.
		m.waitForView(ctx, func(view driver.View) bool {
			return view.Catalog().ArchiveURL() != "" && view.Core.GetArchivedSequence() == view.Catalog().Sequence()
		})
	} else {
		// A recovery that needs no administrator refuses calls until it has heard the nodes.
		m.waitForView(ctx, func(view driver.View) bool { return view.Core.CheckArchiveIsCurrent() == nil })
	}
	response, err := restoreBackup(ctx)
	if err != nil {
		return nil, err
	}
	m.process.Logger.Warn("restored a backup", "caller", rollback.Author, "forced", call.isForced, "replaced_cluster", response.GetReplacedCluster())
	return response, nil
}

// waitForView outlasts a brief obstacle, because a client cannot repeat a restore.
func (m *Manager) waitForView(ctx context.Context, isReady func(driver.View) bool) {
	ctx, cancel := context.WithTimeout(ctx, m.process.GetSettings().WitnessLease())
	defer cancel()
	ctxtime.Poll(ctx, archiveReferenceInterval, func() bool {
		view := m.driver.Lock()
		defer view.Unlock()
		return isReady(view)
	})
}

func (c *restoreCall) checkReasons(reasons []string, forcedAction string) error {
	if len(reasons) == 0 || c.isForced {
		return nil
	}
	return catalog.Errorf(catalog.Conflict, "nothing was restored: %s; --force %s", strings.Join(reasons, "; "), forcedAction)
}

func (c *restoreCall) replaceCluster(ctx context.Context) (*pb.RestoreResponse, error) {
	backup := c.rollback.Backup
	var visible []catalog.Version
	for version := range backup.Versions() {
		if !version.IsPart() && (version.Phase() == catalog.Visible || version.Phase() == catalog.Pending && version.Change().IsDecisionInForce()) {
			visible = append(visible, version)
		}
	}
	isMissing, reasons := c.findMissingObjects(ctx, visible)
	// The search can take a minute, so the cluster is examined after it.
	_, err := driver.ReadLinearizable(ctx, c.driver, func(view driver.View) (any, error) {
		current := view.Catalog()
		if datasetCount := len(slices.Collect(current.Datasets())); datasetCount > 0 {
			reasons = append(reasons, fmt.Sprintf("the backup would replace cluster %q, which has %s, by cluster %q, which refuses the present nodes until their data directories are emptied",
				current.ClusterID(), english.Plural(datasetCount, "dataset", ""), backup.ClusterID()))
		} else if expected := view.Core.ListExpectedClusterIDs(view.Now); len(expected) > 0 && !c.asCopy && !slices.Contains(expected, backup.ClusterID()) {
			reasons = append(reasons, fmt.Sprintf("the backup is of cluster %q, and these credentials or nodes have served cluster %q; no later restore undoes its revocations",
				backup.ClusterID(), expected[0]))
		}
		return nil, c.checkReasons(reasons, "restores it nevertheless")
	})
	if err != nil {
		return nil, err
	}
	for id := range isMissing {
		// It is refused only if the backup has that state already.
		backup.Apply(catalog.NewObjectStateEffect(id, catalog.ObjectWrong), catalog.Commit{})
	}
	copyID := clusterid.GetCopyID(backup.ClusterID())
	snapshot, err := c.replaceClusterByBackup(ctx, backup)
	return &pb.RestoreResponse{Snapshot: snapshot, ReplacedCluster: true, CopyId: copyID, MissingCount: uint32(len(isMissing))}, err
}

func (c *restoreCall) rollBackDatasets(ctx context.Context) (*pb.RestoreResponse, error) {
	c.rollback.Backup.PublishDecidedChanges()
	names, _ := driver.ReadLocal(c.driver, func(view driver.View) ([]string, error) { return view.Catalog().ListRollbackDatasets(c.rollback), nil })
	var restored []catalog.Version
	for _, name := range names {
		view := c.driver.Lock()
		restored = append(restored, view.Catalog().ListRestoredVersions(c.rollback, name)...)
		view.Unlock()
	}
	var reasons []string
	c.rollback.MissingVersions, reasons = c.findMissingObjects(ctx, restored)
	var err error
	if c.rollback.Formats, err = c.detectFormats(ctx, restored); err != nil {
		reasons = append(reasons, err.Error())
	}
	reasons = append(reasons, c.findUploadsOfCopy(restored)...)
	if err := cmp.Or(ctx.Err(), c.checkReasons(reasons, "restores all but the chunks that are known to be missing")); err != nil {
		return nil, err
	}
	// Only a concurrent change can refuse a dataset after this pass.
	for _, name := range names {
		if _, err := c.resolveNextEffects(name); err != nil {
			return nil, describeRestoreFailure(err, nil)
		}
	}
	response := &pb.RestoreResponse{MissingCount: uint32(len(c.rollback.MissingVersions))}
	for _, name := range names {
		changes, err := c.rollBackDataset(ctx, name)
		for _, change := range changes {
			change.ClusterId = c.rollback.Backup.ClusterID()
		}
		if response.Changes = append(response.Changes, changes...); err != nil {
			return nil, describeRestoreFailure(err, response.GetChanges())
		}
	}
	response.Snapshot, _ = driver.ReadLocal(c.driver, func(view driver.View) (uint64, error) { return view.State.Number(), nil })
	return response, c.driver.WaitForArchive(ctx)
}

// resolveNextEffects returns the creation of the dataset, or else its changes, or nil if it needs neither.
func (c *restoreCall) resolveNextEffects(name string) ([]*pb.CatalogEffect, error) {
	return driver.ReadAsLeader(c.driver, func(view driver.View) ([]*pb.CatalogEffect, error) {
		if creation, err := view.Catalog().ResolveRollbackDataset(c.rollback, name); creation != nil || err != nil {
			return []*pb.CatalogEffect{creation}, err
		}
		c.rollback.SpareBytes, c.rollback.BlockSizes = listSpareBytes(view, view.Catalog().ListRestoredVersions(c.rollback, name))
		return view.Catalog().ResolveRollback(c.rollback, name, view.State.Number())
	})
}

// rollBackDataset returns no change if the dataset has the chunks of the backup. With an error, it returns those that it has submitted.
func (c *restoreCall) rollBackDataset(ctx context.Context, name string) (changes []*pb.Change, err error) {
	for range driver.MaxStaleCommits {
		effects, err := c.resolveNextEffects(name)
		if len(effects) == 0 || err != nil {
			return changes, err
		}
		// This resolution joins the pending changes of the previous one.
		changes = nil
		for _, command := range placement.BuildEffectCommands(effects, process.NewRandomID()) {
			outcomes, err := c.driver.ProposeCommand(ctx, command)
			for _, outcome := range outcomes {
				if outcome.Change != nil {
					changes = append(changes, outcome.Change)
				} else if !catalog.HasErrorCode(outcome.Err, catalog.Stale) {
					err = cmp.Or(err, outcome.Err)
				}
			}
			if err != nil {
				return changes, err
			}
		}
		if len(changes) == len(effects) {
			return changes, nil
		}
	}
	return changes, driver.ErrContention
}

// describeRestoreFailure replaces the remedy of a conflict, which names flags that `restore` lacks.
func describeRestoreFailure(err error, submitted []*pb.Change) error {
	failure := apierror.Convert(err)
	progress, cause := "nothing was restored", failure.Message()
	if len(submitted) > 0 || failure.Code() == connect.CodeUnavailable {
		progress = fmt.Sprintf("the restore stopped after %s, and can be repeated", english.Plural(len(submitted), "change", ""))
	}
	if conflict := catalog.GetConflict(err); conflict != nil {
		cause = fmt.Sprintf("were decided in snapshot %d, after the restore began", conflict.GetSnapshot())
		if conflict.GetKind() == pb.ConflictKind_CONFLICT_KIND_PENDING {
			cause = fmt.Sprintf("have the pending change %d: wait for it or cancel it", conflict.GetChange())
		}
		keys := conflict.GetKeys()
		message := fmt.Sprintf("%s: keys %d:%d of dataset %q %s", progress, keys.GetStart(), keys.GetEnd(), conflict.GetDataset(), cause)
		return &catalog.Error{Code: catalog.KeyConflict, Message: message, Conflict: conflict}
	}
	return connect.Errorf(failure.Code(), "%s: %s", progress, cause)
}
