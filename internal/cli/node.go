package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/base/units"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newNodeCommand() *cobra.Command {
	return newParentCommand("node", "List, drain and revoke nodes",
		newNodeListCommand(),
		newNodeActionCommand("drain", "Move a worker's replicas to other workers", (*client.Client).DrainNode,
			"is draining; it can be switched off once 'node list' shows it as drained"),
		newNodeActionCommand("undrain", "End the drain of a worker", (*client.Client).UndrainNode,
			"accepts replicas again"),
		newNodeRevokeCommand(),
		newNodeMarkDeadCommand())
}

func newNodeListCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "list",
		Short:   "List schedulers, workers and gateways",
		Example: "  chunksched node list",
		Args:    requireArguments(),
	}, func(call invocation) error {
		nodes, err := call.client.ListNodes(call.Context())
		if err != nil {
			return err
		}
		return call.print(convertMessage(nodes), func(output table) {
			writeSchedulers(output, nodes.Schedulers)
			output.addLine("")
			output.addRow("WORKER", "OPERATOR", "SITE", "PROVIDER", "ADDRESS", "REPLICAS", "DOWNLOADS", "USED", "CAPACITY", "STATE")
			for _, worker := range nodes.Workers {
				output.addRow(worker.Name, worker.Operator, worker.Spec.GetSite(), worker.Spec.GetProvider(),
					worker.Spec.GetAddress(), worker.ReplicaCount, worker.DownloadCount,
					units.FormatSize(worker.UsedBytes), units.FormatSize(worker.Spec.GetCapacity()), describeWorkerState(worker))
			}
			output.addLine("")
			output.addRow("GATEWAY", "SITE", "SNAPSHOT", "STATE")
			for _, gateway := range nodes.Gateways {
				output.addRow(gateway.Name, gateway.Site, gateway.Applied, describeGatewayState(gateway))
			}
		})
	})
}

func describeGatewayState(gateway *pb.GatewayInfo) string {
	switch {
	case gateway.Silent:
		return "silent"
	case gateway.Lagging:
		return "lagging"
	case gateway.RelayAddress != "":
		return "in contact, relays at " + gateway.RelayAddress
	}
	return "in contact"
}

func describeWorkerState(worker *pb.WorkerInfo) string {
	status := worker.GetStatus()
	states := []string{enumname.Format(status.GetLiveness())}
	if worker.Revoked {
		states = append(states, "revoked")
	}
	if worker.Lagging {
		states = append(states, "lagging")
	}
	if status.GetDraining() && worker.ReplicaCount == 0 {
		states = append(states, "drained")
	} else if status.GetDraining() {
		states = append(states, "draining")
	}
	if status.GetProbeError() != "" {
		states = append(states, "unreachable: "+status.GetProbeError())
	} else if status.GetLiveness() == pb.Liveness_LIVENESS_ALIVE && (!status.GetReconciled() || !status.GetReachable()) {
		states = append(states, "starting")
	}
	if offered := worker.Spec.GetOfferedCapacity(); offered > worker.Spec.GetCapacity() {
		states = append(states, "lacks space for the "+units.FormatSize(offered)+" that it offers")
	}
	var relayNames []string
	for _, relay := range status.GetRoute().GetRelays() {
		relayNames = append(relayNames, relay.GetName())
	}
	if len(relayNames) > 0 {
		states = append(states, "relayed by "+strings.Join(relayNames, " and "))
	}
	if worker.Problem != "" {
		states = append(states, "faulty: "+worker.Problem)
	}
	return strings.Join(states, ", ")
}

// newNodeActionCommand returns a command that applies action to one node, and
// then prints the node's name followed by outcome.
func newNodeActionCommand(name, summary string, action func(*client.Client, context.Context, string) error, outcome string) *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     name + " NAME",
		Short:   summary,
		Example: "  chunksched node " + name + " worker-7",
		Args:    requireArguments("NAME"),
	}, func(call invocation) error {
		node := call.arguments[0]
		if err := action(call.client, call.Context(), node); err != nil {
			return err
		}
		return call.print(map[string]string{"name": node}, func(output table) { output.addLine("%s %s", node, outcome) })
	})
}

func newNodeMarkDeadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mark-dead NAME... | --all-suspect",
		Short: "Repair the replicas of silent workers without waiting for repair_delay, or forget silent gateways",
		Example: `  chunksched node mark-dead worker-7 worker-9
  chunksched node mark-dead --all-suspect`,
	}
	allSuspect := command.Flags().Bool("all-suspect", false, "select every suspect worker, which confirms a mass failure")
	return bindClientCommand(command, func(call invocation) error {
		if *allSuspect == (len(call.arguments) > 0) {
			return addUsageHint(call.Command, errors.New("expected either worker names or --all-suspect"))
		}
		if err := call.client.MarkNodesDead(call.Context(), call.arguments...); err != nil {
			return err
		}
		return call.print(map[string]any{"names": append([]string{}, call.arguments...)}, func(output table) {
			if *allSuspect {
				output.addLine("marked dead: every suspect worker")
			} else {
				output.addLine("marked dead: %s", strings.Join(call.arguments, ", "))
			}
		})
	})
}
