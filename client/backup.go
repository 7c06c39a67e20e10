package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const restoreMessageBytes = 512 << 10

// Backup writes the catalog, identities and settings to destination. After an
// error, what was written is not a usable backup.
func (c *Client) Backup(ctx context.Context, destination io.Writer) error {
	return c.downloadState(ctx, &pb.BackupRequest{}, destination)
}

// DownloadCheckpoint is Backup with the replica records, as the input of a dry
// run. Restore refuses it.
func (c *Client) DownloadCheckpoint(ctx context.Context, destination io.Writer) error {
	return c.downloadState(ctx, &pb.BackupRequest{Checkpoint: true}, destination)
}

func (c *Client) downloadState(ctx context.Context, request *pb.BackupRequest, destination io.Writer) error {
	return c.retryScheduler(ctx, func(addresses []string, index int, timeout time.Duration) error {
		attemptContext, cancel := context.WithCancel(ctx)
		defer cancel()
		firstMessageTimer := time.AfterFunc(timeout+c.commitDelay.GetDelay(), cancel)
		defer firstMessageTimer.Stop()
		stream, err := c.newSchedulerService(addresses[index]).Backup(attemptContext, request)
		if err != nil {
			return err
		}
		defer stream.Close()
		for writtenBytes := 0; ; {
			message, err := stream.Receive()
			isTimerActive := firstMessageTimer.Stop()
			switch {
			case errors.Is(err, io.EOF):
				return nil
			case err != nil && writtenBytes > 0:
				// The cause is not wrapped: a retry would append a second backup.
				return fmt.Errorf("backup interrupted after %d bytes: %s", writtenBytes, err.Error())
			case err != nil && !isTimerActive:
				return connect.NewError(connect.CodeDeadlineExceeded, err.Error())
			case err != nil:
				return err
			}
			if _, err := destination.Write(message.Data); err != nil {
				return err
			}
			writtenBytes += len(message.Data)
		}
	})
}

// Restore is SubmitRestore, and waits until the gateways serve its result. It returns a snapshot that includes them.
func (c *Client) Restore(ctx context.Context, backup io.Reader) (uint64, error) {
	return c.restoreBackup(ctx, backup, false)
}

// ForceRestore is Restore with isForced.
func (c *Client) ForceRestore(ctx context.Context, backup io.Reader) (uint64, error) {
	return c.restoreBackup(ctx, backup, true)
}

func (c *Client) restoreBackup(ctx context.Context, backup io.Reader, isForced bool) (uint64, error) {
	response, err := c.SubmitRestore(ctx, backup, isForced)
	if err == nil {
		err = c.WaitForRestoredCluster(ctx)
	}
	snapshot := response.GetSnapshot()
	for _, change := range response.GetChanges() {
		if change, err = c.Wait(ctx, change.GetId(), nil); err != nil {
			return 0, err
		}
		snapshot = max(snapshot, change.GetSnapshot())
	}
	return snapshot, err
}

// SubmitRestore returns each dataset to the chunks that it has in a backup of this cluster, by an
// ordinary change. A backup of another cluster replaces this cluster instead.
//
// Unless isForced, it refuses to replace a cluster that has datasets, and a backup whose objects it cannot find.
// It reads backup once, so it does not retry. It can be repeated after an error.
func (c *Client) SubmitRestore(ctx context.Context, backup io.Reader, isForced bool) (*pb.RestoreResponse, error) {
	return c.sendBackup(ctx, backup, isForced, false)
}

type restoreStream interface {
	Send(*pb.RestoreRequest) error
	CloseAndReceive() (*pb.RestoreResponse, error)
}

func (c *Client) sendBackup(ctx context.Context, backup io.Reader, isForced, asCopy bool) (*pb.RestoreResponse, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	message := &pb.RestoreRequest{ObservedClusterId: status.GetClusterId(), ObservedSnapshot: status.GetSnapshot()}
	c.identifyRequest(message)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := c.schedulers.GetAll()
	var stream restoreStream
	if service := c.newSchedulerService(addresses[int(c.schedulerIndex.Load())%len(addresses)]); asCopy {
		stream, err = service.RestoreAsCopy(ctx)
	} else {
		stream, err = service.Restore(ctx)
	}
	if err != nil {
		return nil, err
	}
	for buffer := make([]byte, restoreMessageBytes); ; {
		length, err := backup.Read(buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("read the backup: %w", err)
		}
		// CloseAndReceive returns the reason for a failed Send.
		if message.Data = buffer[:length]; length > 0 && stream.Send(message) != nil {
			break
		}
		if err != nil {
			// An empty message tells the complete backup from an interrupted one.
			message.Data, message.Force = nil, isForced
			_ = stream.Send(message)
			break
		}
	}
	response, err := stream.CloseAndReceive()
	if !response.GetReplacedCluster() {
		return response, classifyError(err)
	}
	if err := c.adoptCopyID(response.GetCopyId()); err != nil {
		return nil, err
	}
	if c.config.ClusterID == "" {
		defer c.clusterID.Store(nil)
	}
	// The replaced cluster answers reads until its schedulers have restarted.
	if err := c.waitForStatus(ctx, func(status *pb.GetStatusResponse) bool { return status.GetSnapshot() >= response.GetSnapshot() }); err != nil {
		return nil, fmt.Errorf("the backup was restored as snapshot %d, but no scheduler serves it yet: %w", response.GetSnapshot(), err)
	}
	return response, nil
}

// WaitForRestoredCluster returns once no gateway in contact serves a history that a backup has replaced. Call it
// after every restore, because one that replaces nothing may repeat one that did.
func (c *Client) WaitForRestoredCluster(ctx context.Context) error {
	if err := c.waitForStatus(ctx, func(status *pb.GetStatusResponse) bool { return !status.GetServesLostHistory() }); err != nil {
		return fmt.Errorf("the backup was restored, but the gateways do not serve it yet, and `chunksched status` says why: %w", err)
	}
	return nil
}

func (c *Client) waitForStatus(ctx context.Context, isAwaited func(*pb.GetStatusResponse) bool) error {
	const pollInterval = 100 * time.Millisecond
	for {
		status, err := c.GetStatus(ctx)
		if err == nil && isAwaited(status) || err != nil && !errors.Is(err, ErrUnavailable) {
			return err
		}
		if !ctxtime.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}
