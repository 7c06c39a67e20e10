package client

import (
	"context"
	"fmt"
	"io"

	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// DeclareCopy makes schedulers that have no leader a copy of their cluster, with a new cluster ID. It dials only the
// configured addresses. The client then belongs to the copy, and so does the file of LoadConfig, which gets its
// copy_id.
func (c *Client) DeclareCopy(ctx context.Context) (*pb.RecoveryResponse, error) {
	c.forgetLearnedAddresses()
	response, err := callScheduler(ctx, c, schedulerService.DeclareCopy, &pb.RecoveryRequest{})
	if err != nil {
		return nil, err
	}
	return response, c.adoptCopyID(response.GetCopyId())
}

// RestoreAsCopy is SubmitRestore for a backup of another cluster, of which this one becomes
// a copy with a new cluster ID. It selects addresses and stores the copy ID like DeclareCopy.
func (c *Client) RestoreAsCopy(ctx context.Context, backup io.Reader, isForced bool) (*pb.RestoreResponse, error) {
	c.forgetLearnedAddresses()
	return c.sendBackup(ctx, backup, isForced, true)
}

// forgetLearnedAddresses is for copied credentials, which have learned the addresses of the source.
func (c *Client) forgetLearnedAddresses() {
	c.schedulers.SetCopyID(c.schedulers.GetCopyID())
	c.schedulerIndex.Store(0)
}

// adoptCopyID follows a call that has replaced the schedulers' cluster.
func (c *Client) adoptCopyID(copyID string) error {
	if copyID == c.schedulers.GetCopyID() {
		return nil
	}
	if c.schedulers.SetCopyID(copyID); c.config.path == "" {
		return nil
	}
	if err := clientfile.WriteCopyID(c.config.path, copyID); err != nil {
		return fmt.Errorf(
			"the call has taken effect, but later ones need 'copy_id: %q' in %s: %w",
			copyID,
			c.config.path,
			err,
		)
	}
	return nil
}
