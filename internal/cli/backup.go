package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backup FILE",
		Short:   "Save the catalog, identities and settings",
		Long:    "Save the catalog, identities and settings. A backup in FILE is replaced only by a complete, later one of the same cluster.",
		Example: "  chunksched backup cluster.backup",
		Args:    requireArguments("FILE"),
	}
	isForced := command.Flags().Bool("force", false, "replace a backup of another cluster, or one with changes that the cluster lacks")
	return bindClientCommand(command, func(call invocation) error {
		path, err := resolveBackupPath(call.arguments[0])
		if err != nil {
			return err
		}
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
		if !*isForced {
			if err := checkReplacement(path, file.Name()); err != nil {
				return err
			}
		}
		if err := file.CloseAtomicallyReplace(); err != nil {
			return err
		}
		if err := fsync.SyncPath(filepath.Dir(path)); err != nil {
			return err
		}
		return call.print(map[string]any{"file": call.arguments[0], "size": info.Size()}, func(output table) {
			output.addLine("wrote %s to %s", units.FormatSize(info.Size()), call.arguments[0])
		})
	})
}

// resolveBackupPath follows symbolic links, also to a file that does not exist yet.
func resolveBackupPath(path string) (string, error) {
	info, err := os.Stat(path)
	switch {
	case err == nil && !info.Mode().IsRegular():
		return "", fmt.Errorf("%s is not a regular file", path)
	case !errors.Is(err, fs.ErrNotExist):
		return filepath.EvalSymlinks(path)
	}
	// Unlike filepath.Dir and Join, Split does not apply ".." to the name of a linked directory.
	directory, name := filepath.Split(path)
	target, err := os.Readlink(path)
	switch {
	case err != nil:
		directory, err = filepath.EvalSymlinks(directory)
		return filepath.Join(directory, name), err
	case filepath.IsAbs(target):
		return resolveBackupPath(target)
	}
	return resolveBackupPath(directory + target)
}

// checkReplacement protects the backup at path from schedulers that have lost their disks, or have restored an earlier backup.
func checkReplacement(path, replacementPath string) error {
	former, formerErr := readBackupHeader(path)
	replacement, err := readBackupHeader(replacementPath)
	switch {
	case former == nil || err != nil:
		return errors.Join(formerErr, err)
	case former.GetClusterId() != replacement.GetClusterId():
		return fmt.Errorf("%s is a backup of cluster %q, and this is cluster %q: restore it if the schedulers have lost their disks, or use another file or --force",
			path, former.GetClusterId(), replacement.GetClusterId())
	case !containsCommit(replacement, former.GetLastNumber()):
		return fmt.Errorf("%s is a backup of snapshot %d, which the cluster, at snapshot %d, has lost or discarded in a restore: use another file or --force",
			path, former.GetLastNumber(), replacement.GetLastNumber())
	}
	return nil
}

func containsCommit(header *pb.CatalogHeader, number uint64) bool {
	return number <= header.GetLastNumber() && !slices.ContainsFunc(header.GetLostHistories(), func(lost *pb.LostHistory) bool {
		return lost.GetLastKnownNumber() < number && number < lost.GetNextNumber()
	})
}

// readBackupHeader returns nil if path does not exist or is no backup.
func readBackupHeader(path string) (*pb.CatalogHeader, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return checkpoint.ReadCatalogHeader(file), nil
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Replace the cluster's state by a backup",
		Long: `Replace the cluster's state by a backup. Changes made after the backup are lost, so
deletions and publishers stay paused until 'chunksched resume deletions'.`,
		Example: "  chunksched restore cluster.backup",
		Args:    requireArguments("FILE"),
	}
	isForced := command.Flags().Bool("force", false, "replace another cluster's datasets, and accept chunks that cannot be downloaded")
	return bindClientCommand(command, func(call invocation) error {
		restoreBackup := call.client.Restore
		if *isForced {
			restoreBackup = call.client.ForceRestore
		}
		file, err := os.Open(call.arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		snapshot, err := restoreBackup(call.Context(), file)
		if err != nil {
			return err
		}
		warnOfWrongObjects(call)
		return call.print(map[string]uint64{"snapshot": snapshot}, func(output table) {
			output.addLine("restored as snapshot %d; deletions are paused until 'chunksched resume deletions'", snapshot)
			output.addLine("publishers wait for that command too: run it after the restore has ended and you have repeated the later changes")
		})
	})
}

// warnOfWrongObjects names the restored versions whose objects are missing. It
// does not fail the command, because a restore must not be repeated.
func warnOfWrongObjects(call invocation) {
	status, err := call.client.GetStatus(call.Context())
	if err != nil {
		call.PrintErrf("warning: cannot check for missing objects: %v\n", err)
	} else if len(status.WrongObjects) > 0 {
		call.PrintErrf("warning: %s\n", describe.FormatWrongObjects(status.WrongObjects))
	}
}
