package cli

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"
)

func newNodeRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NAME | --operator NAME",
		Short: "Invalidate every certificate and token of a name or an operator, permanently",
		Example: `  chunksched node revoke worker-7
  chunksched node revoke --operator alice`,
	}
	operator := command.Flags().String("operator", "", "revoke all workers, tokens and invitations of the operator `NAME`")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *operator == "" {
			return requireArguments("NAME")(command, arguments)
		}
		if len(arguments) > 0 {
			return addUsageHint(command, errors.New("expected either a node's name or --operator"))
		}
		return nil
	}
	return bindClientCommand(command, func(call invocation) error {
		if *operator != "" {
			return revokeOperator(call, *operator)
		}
		node := call.arguments[0]
		if err := call.client.RevokeNode(call.Context(), node); err != nil {
			return err
		}
		return call.print(map[string]string{"name": node}, func(output table) { output.addLine("%s is revoked", node) })
	})
}

func revokeOperator(call invocation, operator string) error {
	workers, err := call.client.RevokeOperator(call.Context(), operator)
	if err != nil {
		return err
	}
	return call.print(map[string]any{"operator": operator, "workers": append([]string{}, workers...)}, func(output table) {
		output.addLine("operator %s is revoked; its registered workers: %s", operator, cmp.Or(strings.Join(workers, ", "), "none"))
	})
}
