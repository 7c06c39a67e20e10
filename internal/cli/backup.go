package cli

import (
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/describe"
)

func newBackupCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "backup FILE",
		Short:   "Save the catalog, identities and settings",
		Long:    "Save the catalog, identities and settings. FILE is replaced only by a complete backup.",
		Example: "  chunksched backup cluster.backup",
		Args:    requireArguments("FILE"),
	}, func(call invocation) error {
		path := call.arguments[0]
		file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
		if err != nil {
			return err
		}
		defer func() { _ = file.Cleanup() }()
		if err := call.client.Backup(call.Context(), file); err != nil {
			return err
		}
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if err := file.CloseAtomicallyReplace(); err != nil {
			return err
		}
		if err := fsync.SyncPath(filepath.Dir(path)); err != nil {
			return err
		}
		return call.print(map[string]any{"file": path, "size": info.Size()}, func(output table) {
			output.addLine("wrote %s to %s", units.FormatSize(info.Size()), path)
		})
	})
}

func newRestoreCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:   "restore FILE",
		Short: "Replace the cluster's state by a backup",
		Long: `Replace the cluster's state by a backup. Changes made after the backup are lost, so
deletions stay paused until 'chunksched resume deletions'.`,
		Example: "  chunksched restore cluster.backup",
		Args:    requireArguments("FILE"),
	}, func(call invocation) error {
		file, err := os.Open(call.arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		snapshot, err := call.client.Restore(call.Context(), file)
		if err != nil {
			return err
		}
		warnOfWrongObjects(call)
		return call.print(map[string]uint64{"snapshot": snapshot}, func(output table) {
			output.addLine("restored as snapshot %d; deletions are paused until 'chunksched resume deletions'", snapshot)
		})
	})
}

// warnOfWrongObjects names the restored versions whose objects origin gc has deleted. It
// does not fail the command, because a restore must not be repeated.
func warnOfWrongObjects(call invocation) {
	status, err := call.client.GetStatus(call.Context())
	if err != nil {
		call.PrintErrf("warning: cannot check for missing objects: %v\n", err)
	} else if len(status.WrongObjects) > 0 {
		call.PrintErrf("warning: %s\n", describe.FormatWrongObjects(status.WrongObjects))
	}
}
