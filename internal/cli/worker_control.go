package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	"github.com/fathom-archive/chunksched/internal/worker"
)

const leavePollInterval = 500 * time.Millisecond

// bindWorkerControl makes command call run on the worker of --data-dir, and print
// the status that it returns.
func bindWorkerControl(command *cobra.Command, run func(*cobra.Command, *worker.ControlClient) (*worker.Status, error)) *cobra.Command {
	dataDirectory := command.Flags().String("data-dir", "", "data `DIR` of the running worker")
	asJSON := addJSONFlag(command)
	markRequired(command, "data-dir")
	command.Args = requireArguments()
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := run(command, worker.NewControlClient(*dataDirectory))
		if err != nil {
			return err
		}
		return printResult(command.OutOrStdout(), *asJSON, status, func(output table) { writeWorkerStatus(output, status) })
	}
	return command
}

func newWorkerStatusCommand() *cobra.Command {
	return bindWorkerControl(&cobra.Command{
		Use:     "status --data-dir DIR",
		Short:   "Show what the worker on this machine holds, and why",
		Example: "  chunksched worker status --data-dir /var/lib/chunksched/worker",
	}, func(command *cobra.Command, control *worker.ControlClient) (*worker.Status, error) {
		return control.GetStatus(command.Context(), true)
	})
}

func newWorkerLeaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "leave --data-dir DIR",
		Short: "Drain the worker on this machine, and return when it is safe to switch off",
		Long: `Drain the worker on this machine, and return when it is safe to switch off. That takes
the time to copy its replicas, plus grace_window and max_query_duration. The drain
continues if the command is interrupted.`,
		Example: "  chunksched worker leave --data-dir /var/lib/chunksched/worker",
	}
	wait := command.Flags().Bool("wait", true, "return only when it is safe to switch off, or with --cancel when the drain has ended")
	cancel := command.Flags().Bool("cancel", false, "withdraw the request to leave, which ends the drain unless an administrator has ordered one too")
	return bindWorkerControl(command, func(command *cobra.Command, control *worker.ControlClient) (*worker.Status, error) {
		progress := newProgressLine(command.ErrOrStderr())
		defer progress.erase()
		status, err := control.SetLeaving(command.Context(), !*cancel)
		if err == nil && *wait && !*cancel && !status.SafeToSwitchOff {
			// The replica count stays constant during the retention, which looks like a stall.
			command.PrintErrln("each replica is copied to another worker, and then retained for the cluster's grace_window + max_query_duration")
		}
		isDone := func() bool {
			if *cancel {
				return !status.Draining || status.DrainedByAdministrator || !status.InContact
			}
			return status.SafeToSwitchOff
		}
		for err == nil && *wait && !isDone() {
			if status.Leaving && *cancel {
				return nil, errors.New("the request to leave was made again")
			} else if !status.Leaving && !*cancel {
				return nil, errors.New("the request to leave was withdrawn")
			}
			progress.update("%s", describeWorkerCondition(status))
			if !ctxtime.Sleep(command.Context(), leavePollInterval) {
				return nil, errors.New("interrupted: the drain continues, and it is not yet safe to switch off")
			}
			status, err = control.GetStatus(command.Context(), false)
		}
		return status, err
	})
}

func newWorkerSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set --data-dir DIR",
		Short:   "Change the limits of the worker on this machine, without a restart",
		Example: "  chunksched worker set --data-dir /var/lib/chunksched/worker --capacity 500GB --upload-limit 10MB/s",
	}
	var changes worker.LimitChanges
	addParsedFlag(command.Flags(), &changes.Capacity, parseOptional(parsePositiveSize), "capacity", "", capacityUsage)
	addParsedFlag(command.Flags(), &changes.DownloadBudget, parseOptional(parsePositiveRate), "download-budget", "", downloadBudgetUsage)
	addParsedFlag(command.Flags(), &changes.UploadLimit, parseOptional(units.ParseByteRate), "upload-limit", "", uploadLimitUsage)
	command.MarkFlagsOneRequired("capacity", "download-budget", "upload-limit")
	return bindWorkerControl(command, func(command *cobra.Command, control *worker.ControlClient) (*worker.Status, error) {
		return control.SetLimits(command.Context(), changes)
	})
}

func parseOptional[T any](parse func(string) (T, error)) func(string) (*T, error) {
	return func(text string) (*T, error) {
		value, err := parse(text)
		return &value, err
	}
}

func writeWorkerStatus(output table, status *worker.Status) {
	uploadLimit := "none"
	if status.UploadLimit > 0 {
		uploadLimit = units.FormatSize(int64(status.UploadLimit)) + "/s"
	}
	output.addRow("worker", fmt.Sprintf("%s of operator %s, at %s", status.Name, status.Operator, status.Address))
	if status.Site != "" {
		output.addRow("site", status.Site)
	}
	if status.Provider != "" {
		output.addRow("provider", status.Provider)
	}
	if len(status.Relays) > 0 {
		output.addRow("relayed", fmt.Sprintf("through %s; %s", strings.Join(status.Relays, " and "), status.RelayReason))
	}
	output.addRow("state", describeWorkerCondition(status))
	for _, warning := range status.Warnings {
		output.addRow("warning", warning)
	}
	output.addRow("disk", fmt.Sprintf("%s of %s used", units.FormatSize(status.UsedBytes), units.FormatSize(cmp.Or(status.UsableCapacity, status.Capacity))))
	output.addRow("replicas", fmt.Sprintf("%d; %d downloading, %d failed", status.EntryCount, status.DownloadCount, status.FailureCount))
	output.addRow("download budget", units.FormatSize(int64(status.DownloadBudget*3600))+"/h")
	output.addRow("upload limit", uploadLimit)
	if usage := status.Usage; usage != nil {
		output.addRow("usage", fmt.Sprintf("%s stored, %s of uptime and %s served %s", describe.FormatByteHours(usage.StoredByteHours),
			describe.FormatUptime(usage.UptimeSeconds), describe.FormatBytes(usage.ServedBytes), describe.FormatUsageStart(usage.StartUnixMilliseconds)))
	}
	if len(status.Replicas) > 0 {
		output.addLine("")
		output.addRow("VERSION", "DATASET", "RANGE", "STATE", "SIZE", "EXPLANATION")
	}
	for _, replica := range status.Replicas {
		explanation := replica.Explanation
		if replica.Error != "" {
			explanation += ": " + replica.Error
		}
		keys := "-"
		if replica.Range != nil {
			keys = fmt.Sprintf("%d:%d", replica.Range.Start, replica.Range.End)
		}
		output.addRow(replica.Version, cmp.Or(replica.Dataset, "-"), keys, replica.State, units.FormatSize(replica.Size), explanation)
	}
}

func describeWorkerCondition(status *worker.Status) string {
	switch {
	case status.SafeToSwitchOff && status.DrainedByAdministrator:
		return "drained by an administrator, until `node undrain`: it is safe to switch off"
	case status.SafeToSwitchOff:
		return "drained: it is safe to switch off"
	case status.Problem != "":
		return "not ready: " + status.Problem
	case status.DrainedByAdministrator:
		return fmt.Sprintf("draining by an administrator's order, until `node undrain`, with %s left: do not switch off yet", formatCount(status.EntryCount, "replica"))
	case status.Leaving || status.Draining:
		return fmt.Sprintf("draining, with %s left: do not switch off yet", formatCount(status.EntryCount, "replica"))
	}
	return "serving"
}

// Usages of the limits, which worker and worker set share.
const (
	capacityUsage       = "`SIZE` of the chunks to store, such as 200GB, if the file system has the space"
	downloadBudgetUsage = "`RATE` limit on downloads and on uploads to peers, such as 50GB/h"
	uploadLimitUsage    = "`RATE` limit on all responses, such as 10MB/s; 0 for none"
)
