// Package describe puts API messages into words, for both the command line and the dashboard.
package describe

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// FormatSeconds rounds a duration for display.
func FormatSeconds(seconds float64) string {
	duration := time.Duration(seconds * float64(time.Second))
	if duration < time.Minute {
		return duration.Round(100 * time.Millisecond).String()
	}
	return duration.Round(time.Second).String()
}

// FormatSubmissionTime returns the UTC time of a change's submission, or "" if it is unknown.
func FormatSubmissionTime(change *pb.Change) string {
	if change.GetSubmittedAtUnixMilliseconds() == 0 {
		return ""
	}
	return time.UnixMilli(change.GetSubmittedAtUnixMilliseconds()).UTC().Format(time.RFC3339)
}

// FormatChangeDuration returns the time from a change's submission to its end, or "" if either is unknown.
func FormatChangeDuration(change *pb.Change) string {
	submittedAt, endedAt := change.GetSubmittedAtUnixMilliseconds(), change.GetEndedAtUnixMilliseconds()
	if submittedAt == 0 || endedAt == 0 {
		return ""
	}
	// The two times can come from the clocks of different leaders.
	return FormatSeconds(float64(max(endedAt-submittedAt, 0)) / 1000)
}

// FormatRanges lists at most limit of a change's key ranges.
func FormatRanges(change *pb.Change, limit int) string {
	var texts []string
	for _, keys := range change.GetRanges() {
		texts = append(texts, fmt.Sprintf("%d:%d", keys.GetStart(), keys.GetEnd()))
	}
	if len(texts) > limit {
		texts = append(texts[:limit], "...")
	}
	return strings.Join(texts, ", ")
}

// FormatChangeKind classifies a change by what it adds and removes.
func FormatChangeKind(change *pb.Change) string {
	switch adds, removes := change.GetAddedCount() > 0, change.GetRemovedCount() > 0; {
	case adds && removes:
		return "replacement"
	case adds:
		return "addition"
	case removes:
		return "deletion"
	}
	return "no effect"
}

// FormatOutcome says how a change ended, or returns "" for a pending one.
func FormatOutcome(change *pb.Change) string {
	switch change.GetState() {
	case pb.ChangeState_CHANGE_STATE_VISIBLE:
		return fmt.Sprintf("snapshot %d", change.GetSnapshot())
	case pb.ChangeState_CHANGE_STATE_SUPERSEDED:
		return fmt.Sprintf("see change %d", change.GetSupersededBy())
	}
	return change.GetError()
}

// FormatRepair says how much of a repair is left, and when the part that waits for repair_delay starts.
func FormatRepair(remainingBytes int64, startsInSeconds float64) string {
	text := units.FormatSize(remainingBytes) + " left"
	if startsInSeconds > 0 {
		text += "; a silent worker's replicas are replaced in " + FormatSeconds(startsInSeconds)
	}
	return text
}

// maxListedItems limits the nodes or versions that warnings of one kind name.
const maxListedItems = 20

// ListWarnings returns what an operator has to act on, or to know of.
func ListWarnings(status *pb.GetStatusResponse) []string {
	var warnings []string
	for _, scheduler := range status.GetSchedulers() {
		if scheduler.GetProblem() == "" {
			continue
		}
		warning := scheduler.GetName() + ": " + scheduler.GetProblem()
		if remedy := scheduler.GetRemedy(); remedy != "" {
			warning += "; remedy: " + remedy
		}
		warnings = append(warnings, warning)
	}
	if clusterID := status.GetAwaitedClusterId(); clusterID == nodeprotocol.UnknownClusterID {
		warnings = append(warnings, nodeprotocol.LateStartProblem)
	} else if clusterID != "" {
		warnings = append(warnings, fmt.Sprintf("these schedulers lack the chunks of cluster %q, and refuse its nodes; correct --archive or --origin and empty their data directories, or if the archive was lost too, restore a backup", clusterID))
	} else if clusterID := status.GetRefusedClusterId(); clusterID != "" {
		warnings = append(warnings, fmt.Sprintf("workers of cluster %q, which has the same credentials, are refused; if these schedulers should continue that cluster, "+
			"their datasets lack its chunks: correct --archive and empty their data directories", clusterID))
	}
	if problem := status.GetArchive().GetProblem(); problem != "" {
		warnings = append(warnings, fmt.Sprintf("no change is acknowledged or published until the archive can be written: %s; remedy: check the origin or store %s, and the schedulers' access to it",
			problem, cmp.Or(status.GetArchive().GetUrl(), "of --archive")))
	}
	if status.GetMassFailure() {
		warnings = append(warnings, "over a third of the workers are silent, so only last copies are repaired; 'node mark-dead --all-suspect' confirms their loss")
	}
	if status.GetRestoring() {
		warnings = append(warnings, "a recovery is waiting for "+cmp.Or(status.GetRestoreWaitingReason(), "the workers' inventories"))
	}
	if status.GetGateways() == 0 {
		warnings = append(warnings, "no gateway is in contact")
	}
	if silent := status.GetSilentGateways(); len(silent) > 0 {
		names := strings.Join(silent[:min(len(silent), maxListedItems)], ", ")
		warnings = append(warnings, fmt.Sprintf("silent gateways (%d): %s; 'node mark-dead NAME' forgets one that is gone for good", len(silent), names))
	}
	if shared := status.GetSharedGatewayNames(); len(shared) > 0 {
		names := strings.Join(shared[:min(len(shared), maxListedItems)], ", ")
		warnings = append(warnings, fmt.Sprintf("gateway names with several processes (%d): %s; each counts as one gateway, so give each process its own token", len(shared), names))
	}
	if detouring := status.GetDetouringGateways(); len(detouring) > 0 {
		names := strings.Join(detouring[:min(len(detouring), maxListedItems)], ", ")
		warning := fmt.Sprintf("gateways that cannot connect to workers which a scheduler reaches (%d): %s; their reads of those take detours", len(detouring), names)
		if status.GetRelays() == 0 {
			warning += " through the schedulers, at a limited rate; start gateways with --relay-listen"
		}
		warnings = append(warnings, warning)
	}
	if problem := status.GetOriginProblem(); problem != "" {
		warnings = append(warnings, "downloads from the origin fail, so uploads and changes wait: "+problem+
			"; remedy: start the origin, or check the network and the schedulers' access to it")
	}
	faulty := status.GetFaultyWorkers()
	for _, worker := range faulty[:min(len(faulty), maxListedItems)] {
		warnings = append(warnings, fmt.Sprintf("worker %s is faulty: %s", worker.GetName(), worker.GetReason()))
	}
	if len(faulty) > maxListedItems {
		warnings = append(warnings, fmt.Sprintf("%d more workers are faulty; see 'node list'", len(faulty)-maxListedItems))
	}
	if versions := status.GetParts().GetFailedJoins(); len(versions) > 0 {
		warnings = append(warnings, fmt.Sprintf("no whole copies have replaced the parts of %s with a wrong object, starting with %v; engine queries fail until they do",
			english.Plural(len(versions), "version", ""), versions[:min(len(versions), maxListedItems)]))
	}
	if versions := status.GetWrongObjects(); len(versions) > 0 {
		warnings = append(warnings, FormatWrongObjects(versions))
	}
	return warnings
}

// FormatWrongObjects is the warning for pb.GetStatusResponse.WrongObjects.
func FormatWrongObjects(versions []uint64) string {
	return fmt.Sprintf("the origin's object is missing or wrong for %s, starting with %v; publish each again, from a gateway or from your own copy",
		english.Plural(len(versions), "version", ""), versions[:min(len(versions), maxListedItems)])
}

// FormatMigration says what a migration is waiting for.
func FormatMigration(migration *pb.MigrationStatus) string {
	workers := english.Plural(int(migration.AdoptingWorkers), "worker", "")
	switch {
	case migration.AdoptingWorkers == 0:
		return "no worker has started with --adopt"
	case !migration.AdoptionFinished:
		return fmt.Sprintf("adoption is in progress, with %d of %s still searching for files and %s being adopted",
			migration.SearchingWorkers, workers, english.Plural(int(migration.AdoptingChunks), "chunk", ""))
	}
	return fmt.Sprintf("adoption has finished on %s, with too few copies of %s; once every worker has started, run 'chunksched migration finish'",
		workers, english.Plural(int(migration.IncompleteChunks), "chunk", ""))
}
