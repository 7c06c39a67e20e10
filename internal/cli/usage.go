package cli

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/protocol/describe"
)

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage",
		Short: "Show what each worker or operator has contributed",
		Long: `Show the stored byte-hours, the uptime and the served bytes, as the schedulers and
gateways saw them. The period starts at a whole UTC hour; beyond a day, at a
whole day; beyond 31 days, at a whole month; and beyond a year, at the beginning.

Uptime and byte-hours count while a worker is alive, reachable and not quarantined.
Served bytes are those that gateways verified, without test reads, engine answers or
uploads to peers. They appear within about a minute for each 2,000 workers, and
within 11 minutes in any fleet.

A gateway that crashes loses the bytes that it has not reported. The archive gets the
figures every 5 minutes, and before this command shows them, unless it is unavailable.
Above 100,000 workers, those that have been inactive for longest are summed by operator.`,
		Example: "  chunksched usage --since 30d --by operator",
		Args:    requireArguments(),
	}
	var since time.Duration
	var byOperator bool
	addParsedFlag(command.Flags(), &since, parseUsagePeriod, "since", "30d", "`DURATION` of the period that ends now, or all")
	addParsedFlag(command.Flags(), &byOperator, parseUsageGrouping, "by", "worker", "`KIND` of each row: worker or operator")
	return bindClientCommand(command, func(call invocation) error {
		usage, err := call.client.GetUsage(call.Context(), since, byOperator)
		if err != nil {
			return err
		}
		return call.print(convertMessage(usage), func(output table) {
			addRow := func(operator, worker, stored, uptime, served string) {
				if byOperator {
					output.addRow(operator, stored, uptime, served)
				} else {
					output.addRow(operator, worker, stored, uptime, served)
				}
			}
			output.addLine("usage %s", describe.FormatUsageStart(usage.StartUnixMilliseconds))
			addRow("OPERATOR", "WORKER", "STORED", "UPTIME", "SERVED")
			for _, entry := range usage.Entries {
				addRow(entry.Operator, cmp.Or(entry.Worker, "(former workers)"),
					describe.FormatByteHours(entry.StoredByteHours), describe.FormatUptime(entry.UptimeSeconds), describe.FormatBytes(entry.ServedBytes))
			}
		})
	})
}

func parseUsagePeriod(text string) (time.Duration, error) {
	if strings.EqualFold(text, "all") {
		return 0, nil
	}
	period, err := parsePeriod(text)
	// Zero would select all time.
	return max(period, time.Millisecond), err
}

func parseUsageGrouping(text string) (byOperator bool, err error) {
	if text = strings.ToLower(text); text != "worker" && text != "operator" {
		return false, errors.New("expected worker or operator")
	}
	return text == "operator", nil
}
