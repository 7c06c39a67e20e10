package scheduler

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect/v2"

	schedulercore "github.com/fathom-archive/chunksched/internal/scheduler/core"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	backupMessageBytes = 256 << 10
	maxBackupBytes     = 1 << 30
)

type backupWriter struct {
	stream chunkschedv1connect.SchedulerServiceBackupServerStream
}

func (w backupWriter) Write(data []byte) (int, error) {
	if err := w.stream.Send(&pb.BackupResponse{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s apiService) Backup(ctx context.Context, request *pb.BackupRequest, stream chunkschedv1connect.SchedulerServiceBackupServerStream) error {
	if err := s.node.Barrier(ctx); err != nil {
		return err
	}
	checkpoint := s.beginCheckpoint()
	defer checkpoint.Release()
	writer := bufio.NewWriterSize(backupWriter{stream}, backupMessageBytes)
	encode := checkpoint.view.EncodeBackup
	if request.GetCheckpoint() {
		encode = checkpoint.view.Encode
	}
	if err := encode(writer, &s.mutex); err != nil {
		return err
	}
	return writer.Flush()
}

func (s apiService) Restore(ctx context.Context, stream chunkschedv1connect.SchedulerServiceRestoreServerStream) (*pb.RestoreResponse, error) {
	if !s.restoreSlots.TryAcquire(1) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "another restore is in progress")
	}
	defer s.restoreSlots.Release(1)
	// Until its second message is read, the call can be repeated on another leader.
	if err := s.node.Barrier(ctx); err != nil {
		return nil, err
	}
	entry := []byte(backupPrefix)
	for {
		message, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			// A relay or client that fails can still close its stream cleanly.
			return nil, connect.Errorf(connect.CodeInvalidArgument,
				"the backup was interrupted after %d bytes: expected an empty message at its end", len(entry)-len(backupPrefix))
		}
		if err != nil {
			return nil, err
		}
		if len(message.GetData()) == 0 {
			break
		}
		if entry = append(entry, message.GetData()...); len(entry) > maxBackupBytes {
			return nil, connect.Errorf(connect.CodeResourceExhausted, "the backup exceeds the limit of %d MiB", maxBackupBytes>>20)
		}
	}
	// A trial load keeps a damaged backup out of the log, which every start replays.
	trial, err := state.DecodeBackup(bytes.NewReader(entry[len(backupPrefix):]), state.New())
	if err != nil {
		return nil, err
	}
	schedulercore.NewMachine(trial)
	if err := s.node.Restore(ctx, bytes.NewReader(entry)); err != nil {
		return nil, err
	}
	s.logger.Warn("restored a backup", "caller", getCaller(ctx).Name)
	return readLocal(s.server, func(time.Duration) (*pb.RestoreResponse, error) {
		return &pb.RestoreResponse{Snapshot: s.machine.State().Number()}, nil
	})
}
