package consensus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// A waiting node writes its process ID to the request file, and an administrator renames
// that to the grant file. So a grant is void for any other process, also in a copy of the disk.
const (
	vouchRequestFileName = "vouch.request"
	vouchGrantFileName   = "vouch.grant"
	vouchTimeout         = 5 * time.Second
	vouchPollInterval    = 100 * time.Millisecond
)

// VouchForDisk tells the node that is waiting on directory that its disk has lost nothing.
func VouchForDisk(ctx context.Context, directory string) error {
	grantPath := filepath.Join(directory, vouchGrantFileName)
	err := os.Rename(filepath.Join(directory, vouchRequestFileName), grantPath)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("no scheduler is waiting for proof of %s: it is not running, needs no proof, or knows that the disk is empty or old, or has not caught up since", directory)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	isAccepted := ctxtime.Poll(ctx, vouchPollInterval, func() bool {
		_, err := os.Stat(grantPath)
		return errors.Is(err, os.ErrNotExist)
	})
	if !isAccepted {
		return errors.Join(fmt.Errorf("no scheduler on %s answered within %s: start it first", directory, vouchTimeout), os.Remove(grantPath))
	}
	return nil
}

// acceptVouch waits for an administrator's grant until the node is ready. After both
// answers, it can still wait for a position that only a failed peer has.
func (n *Node) acceptVouch() {
	requestPath, grantPath := filepath.Join(n.config.Directory, vouchRequestFileName), filepath.Join(n.config.Directory, vouchGrantFileName)
	_ = os.Remove(requestPath) // That of an earlier process is void, even if it stays.
	defer os.Remove(requestPath)
	if !n.recovery.getEvidence().showsLostData() {
		// The operation is repeated until it succeeds.
		_ = n.store.disk.runOperation("writing "+vouchRequestFileName, func() error { return os.WriteFile(requestPath, []byte(n.processID), 0o600) })
	}
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.recovery.ready:
			return
		case <-time.After(vouchPollInterval):
		}
		grant, err := os.ReadFile(grantPath)
		if err == nil && string(grant) == n.processID {
			n.logger.Warn("an administrator has vouched for the disk", "directory", n.config.Directory)
			n.recovery.recordVouch()
			_ = os.Remove(grantPath) // VouchForDisk reports a failure.
		}
	}
}
