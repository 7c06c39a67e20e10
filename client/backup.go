package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect/v2"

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

// Restore replaces the cluster's state by a backup, and returns the first number
// of the new epoch. Changes made after the backup are lost.
//
// A restore is not idempotent, so it is sent once, to a scheduler that has just
// answered. After a transport error, GetStatus shows whether it took effect.
//
// It refuses to replace another cluster that has datasets, and a backup whose objects it cannot find.
func (c *Client) Restore(ctx context.Context, backup io.Reader) (uint64, error) {
	return c.restoreBackup(ctx, backup, false)
}

// ForceRestore is Restore without those two refusals.
func (c *Client) ForceRestore(ctx context.Context, backup io.Reader) (uint64, error) {
	return c.restoreBackup(ctx, backup, true)
}

func (c *Client) restoreBackup(ctx context.Context, backup io.Reader, isForced bool) (uint64, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	message := &pb.RestoreRequest{ObservedClusterId: status.GetClusterId(), ObservedSnapshot: status.GetSnapshot()}
	c.identifyRequest(message)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := c.schedulers.GetAll()
	stream, err := c.newSchedulerService(addresses[int(c.schedulerIndex.Load())%len(addresses)]).Restore(ctx)
	if err != nil {
		return 0, err
	}
	for buffer := make([]byte, restoreMessageBytes); ; {
		length, err := backup.Read(buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, fmt.Errorf("read the backup: %w", err)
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
	return response.GetSnapshot(), classifyError(err)
}
