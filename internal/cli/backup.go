package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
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
		return fmt.Errorf("%s is a backup of snapshot %d, which the cluster, at snapshot %d, has lost: use another file or --force",
			path, former.GetLastNumber(), replacement.GetLastNumber())
	}
	return nil
}

func containsCommit(header *pb.CatalogHeader, number uint64) bool {
	return number <= header.GetLastNumber() && !catalog.IsNumberLost(header.GetLostHistories(), header.GetEpochEnds(), number)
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
	reader := bufio.NewReader(file)
	if header := migrate.ReadEarlierBackupHeader(reader); header != nil {
		return header, nil
	}
	return checkpoint.ReadCatalogHeader(reader), nil
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Return the datasets to a backup, or fill a new cluster",
		Long: `Return each dataset to the chunks that it has in a backup of this cluster, by an ordinary change that can be
reverted. A dataset that the backup lacks is emptied. Settings and revocations stay as they are.

A backup of another cluster replaces this cluster, with its settings and identities.
If this cluster has datasets, that needs --force, and cannot be undone.

Only the keys whose contents differ are changed. A concurrent change of those is a conflict,
as is any pending change that followed the backup.

A chunk whose object is missing needs --force, which leaves its keys as they are. A new
cluster lists such a chunk in status, and its reads fail unless a worker has a copy.`,
		Example: "  chunksched restore cluster.backup",
		Args:    requireArguments("FILE"),
	}
	isForced := command.Flags().Bool("force", false, "replace another cluster's datasets, and continue although objects are missing")
	asCopy := command.Flags().Bool("as-copy", false, "fill this cluster under a new cluster ID, because the backup's cluster still exists")
	flags := waitFlags{wait: true}
	flags.bind(command)
	return bindClientCommand(command, func(call invocation) error {
		file, err := os.Open(call.arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		var response *pb.RestoreResponse
		changes, err := flags.produceChanges(call, func(ctx context.Context, progress *progressLine) (_ []*pb.Change, err error) {
			restoreBackup := call.client.SubmitRestore
			if *asCopy {
				restoreBackup = call.client.RestoreAsCopy
			}
			if response, err = restoreBackup(ctx, file, *isForced); err == nil && flags.wait {
				if status, _ := call.client.GetStatus(ctx); status.GetServesLostHistory() {
					progress.update("waiting until the gateways serve the backup: start a worker, and stop each gateway of a replaced cluster or empty its data directory; " +
						"'chunksched status' names the downloads that remain")
				}
				err = call.client.WaitForRestoredCluster(ctx)
			}
			return response.GetChanges(), err
		})
		if err != nil {
			return err
		}
		response.Changes = changes
		for _, change := range changes {
			response.Snapshot = max(response.Snapshot, change.Snapshot)
		}
		return printRestore(call, response, *asCopy)
	})
}

func printRestore(call invocation, response *pb.RestoreResponse, isCopy bool) error {
	if response.MissingCount > 0 {
		consequence := "whose keys were not restored"
		if response.ReplacedCluster {
			consequence = "whose reads fail unless a worker has a copy; 'chunksched status' lists them"
		}
		call.PrintErrf("warning: the origin lacks the object of %s, %s\n", formatCount(int(response.MissingCount), "chunk"), consequence)
	}
	return call.print(convertMessage(response), func(output table) {
		isPending := false
		for _, change := range response.Changes {
			output.addLine("change %d of %s %s: %s", change.Id, change.Dataset, describeEffect(change), describeChangeState(change))
			isPending = isPending || change.State == pb.ChangeState_CHANGE_STATE_PENDING
		}
		if !isPending {
			output.addLine("restored as snapshot %d", response.Snapshot)
		}
		if response.ReplacedCluster && !isCopy {
			output.addLine("the changes, settings and revocations that followed the backup are lost: repeat them")
		}
	})
}
