package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newStatusCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "status",
		Short:   "Summarize the cluster, and say which schedulers are safe to restart",
		Example: "  chunksched status --json",
		Args:    requireArguments(),
	}, func(call invocation) error {
		status, err := call.client.GetStatus(call.Context())
		if errors.Is(err, client.ErrUnavailable) {
			return reportOutage(call, err)
		}
		if err != nil {
			return err
		}
		result := convertMessage(status)
		result[migratingSetting] = status.Migration != nil
		return call.print(result, func(output table) { writeStatus(output, status) })
	})
}

// reportOutage prints why no leader answers. It returns statusErr if no scheduler can say.
func reportOutage(call invocation, statusErr error) error {
	// The timeout covers two silent addresses, and a scheduler's own queries of its peers.
	ctx, cancel := context.WithTimeout(call.Context(), client.DefaultAttemptTimeout)
	defer cancel()
	outage, err := call.client.ListSchedulers(ctx)
	if err != nil {
		return fmt.Errorf("%w; start the schedulers, or check their addresses in the client configuration", statusErr)
	}
	leader, summary := "", "the cluster has no leader"
	for _, scheduler := range outage.Schedulers {
		if scheduler.State == string(consensus.StateLeader) {
			leader, summary = scheduler.Name, "the leader has not committed in time"
		}
	}
	if outage.Cause == "" {
		summary = "the leader has not answered in time"
		outage.Cause = fmt.Sprintf("the schedulers commit, but the call failed: %v", statusErr)
		outage.Remedy = "repeat the command; if it fails again, check the firewall and the MTU on the paths to the leader"
	}
	result := convertMessage(outage)
	result["leader"] = leader
	err = call.print(result, func(output table) {
		output.addField("leader", "%s", cmp.Or(leader, "none"))
		output.addLine("")
		writeSchedulers(output, outage.Schedulers)
	})
	return errors.Join(err, fmt.Errorf("%s\ncause: %s\nremedy: %s", summary, outage.Cause, outage.Remedy))
}

func writeStatus(output table, status *pb.GetStatusResponse) {
	paused := "nothing"
	if len(status.Paused) > 0 {
		paused = strings.Join(status.Paused, ", ")
	}
	output.addField("cluster", "%s", status.ClusterId)
	output.addField("leader", "%s", status.Leader)
	output.addField("snapshot", "%d", status.Snapshot)
	output.addField("watermark", "%d, %s behind", status.Watermark, describe.FormatSeconds(status.WatermarkAgeSeconds))
	output.addField("archive", "%s; %s and %s behind", cmp.Or(status.Archive.GetUrl(), "none yet"),
		formatCount(int(status.Archive.GetUnarchivedRecords()), "record"), describe.FormatSeconds(status.Archive.GetLagSeconds()))
	output.addField("workers", "%d alive, %d suspect, %d dead; %d lagging, %d draining",
		status.AliveWorkers, status.SuspectWorkers, status.DeadWorkers, status.LaggingWorkers, status.DrainingWorkers)
	output.addField("gateways", "%d; %d lagging, %d silent", status.Gateways, status.LaggingGateways, len(status.SilentGateways))
	if status.Relays > 0 || status.RelayedWorkers > 0 {
		output.addField("relays", "%d, for %s", status.Relays, formatCount(int(status.RelayedWorkers), "worker"))
	}
	remark := ""
	if status.CountingChunks {
		remark = " so far; the leader is still counting"
	}
	output.addField("chunks", "%d visible; %d below their floor, %d unavailable%s", status.VisibleChunks, status.ChunksBelowFloor, status.UnavailableChunks, remark)
	if status.ChunksBelowFloor > 0 {
		output.addField("repair", "%s; see 'chunk below-floor'", describe.FormatRepair(status.RepairRemainingBytes, status.NextRepairSeconds))
	}
	if status.VersionsWithoutRoot > 0 {
		output.addField("proofs", "%s without a root", formatCount(int(status.VersionsWithoutRoot), "version"))
	}
	if status.PendingChanges > 0 {
		output.addField("changes", "%d pending, the oldest for %s", status.PendingChanges, describe.FormatSeconds(status.OldestChangeSeconds))
	} else {
		output.addField("changes", "0 pending")
	}
	output.addField("disk", "%s of %s used; %s listed, %s retired", units.FormatSize(status.UsedBytes), units.FormatSize(status.CapacityBytes),
		units.FormatSize(status.ListedBytes), units.FormatSize(status.RetiredBytes))
	if parts := status.GetParts(); parts.GetEnabled() {
		output.addField("parts", "%s served in parts; %s used, with retained parts", formatCount(int(parts.SplitChunks), "chunk"), units.FormatSize(parts.UsedBytes))
	}
	output.addField("downloads", "%d", status.Downloads)
	output.addField("paused", "%s", paused)
	if status.Migration != nil {
		output.addField("migration", "%s", describe.FormatMigration(status.Migration))
	}
	for _, warning := range describe.ListWarnings(status) {
		output.addField("warning", "%s", warning)
	}
	output.addLine("")
	writeSchedulers(output, status.Schedulers)
	writeSites(output, status.Sites)
}

func writeSites(output table, sites []*pb.SiteInfo) {
	if len(sites) == 0 {
		return
	}
	output.addLine("")
	output.addRow("SITE", "WORKERS", "ALIVE", "GATEWAYS", "LISTED", "CAPACITY")
	for _, site := range sites {
		output.addRow(cmp.Or(site.Name, "(none)"), site.Workers, site.AliveWorkers, site.Gateways, units.FormatSize(site.ListedBytes), units.FormatSize(site.CapacityBytes))
	}
}

func writeSchedulers(output table, schedulers []*pb.SchedulerInfo) {
	output.addRow("SCHEDULER", "ADDRESS", "STATE", "SAFE TO RESTART")
	for _, scheduler := range schedulers {
		safety := formatBoolean(scheduler.SafeToRestart)
		if scheduler.SafeToRestartProcess && !scheduler.SafeToRestart {
			safety = "process only; scheduling pauses meanwhile"
		}
		output.addRow(scheduler.Name, scheduler.Address, scheduler.State, safety)
	}
}

func formatBoolean(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}
