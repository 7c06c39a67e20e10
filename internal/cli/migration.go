package cli

import (
	"fmt"
	"strconv"

	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	"github.com/spf13/cobra"
)

const migratingSetting = "migrating"

func newMigrationCommand() *cobra.Command {
	start := bindClientCommand(&cobra.Command{
		Use:   "start",
		Short: "Let workers adopt imported chunks before any is downloaded",
		Long: `Until 'migration finish', imported chunks get replicas only from workers started with
--adopt, and nothing is deleted or rebalanced. In a cluster without visible chunks, the
first such worker starts the migration by itself.`,
		Example: "  chunksched migration start",
		Args:    requireArguments(),
	}, func(call invocation) error {
		return setMigrating(call, true, "the migration has started: import the manifest, and start the workers with --adopt")
	})
	finish := &cobra.Command{
		Use:   "finish",
		Short: "Download the missing copies, and resume deletions and rebalancing",
		Long: `Download the copies that no worker has adopted, and resume deletions and rebalancing.
Run it once every worker has started. It is refused while an adoption is in progress.`,
		Example: "  chunksched migration finish",
		Args:    requireArguments(),
	}
	isForced := finish.Flags().Bool("force", false, "finish even if workers are still adopting; their files may be downloaded again")
	bindClientCommand(finish, func(call invocation) error {
		status, err := call.client.GetStatus(call.Context())
		if err != nil {
			return err
		}
		if migration := status.Migration; migration != nil && !migration.AdoptionFinished && !*isForced {
			return fmt.Errorf("the migration cannot finish yet: %s. Wait for `chunksched status` to show that adoption has finished, or pass --force", describe.FormatMigration(migration))
		}
		return setMigrating(call, false, "the migration has finished: missing copies are downloaded, and deletions and rebalancing follow their pause switches")
	})
	return newParentCommand("migration", "Start or finish the adoption of an existing fleet's files", start, finish)
}

func setMigrating(call invocation, isMigrating bool, message string) error {
	if _, err := call.client.UpdateSettings(call.Context(), map[string]string{migratingSetting: strconv.FormatBool(isMigrating)}); err != nil {
		return err
	}
	return call.print(map[string]bool{migratingSetting: isMigrating}, func(output table) { output.addLine("%s", message) })
}
