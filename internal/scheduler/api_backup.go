package scheduler

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const backupMessageBytes = 256 << 10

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
	if _, err := readLinearizable(ctx, s.server, func(now time.Duration) (any, error) { return nil, s.core.CheckNotAwaitingRestore(now) }); err != nil {
		return err
	}
	current := s.beginCheckpoint()
	defer current.Release()
	writer := bufio.NewWriterSize(backupWriter{stream}, backupMessageBytes)
	encode := checkpoint.EncodeCatalog
	if request.GetCheckpoint() {
		encode = checkpoint.Encode
	}
	if err := encode(writer, current.view, &s.mutex); err != nil {
		return err
	}
	return writer.Flush()
}

func (s apiService) Restore(context.Context, chunkschedv1connect.SchedulerServiceRestoreServerStream) (*pb.RestoreResponse, error) {
	return nil, connect.NewError(connect.CodeUnimplemented, "restore is not yet implemented for command version 4")
}

// backupReader reads the messages of a restore, and keeps their data.
type backupReader struct {
	stream chunkschedv1connect.SchedulerServiceRestoreServerStream
	parts  net.Buffers
	unread []byte
	// last is the empty message that ends the backup.
	last *pb.RestoreRequest
	err  error
}

func (r *backupReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 && r.last == nil && r.err == nil {
		r.receiveMessage()
	}
	if len(r.unread) == 0 {
		return 0, cmp.Or(r.err, io.EOF)
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *backupReader) receiveMessage() *pb.RestoreRequest {
	message, err := r.stream.Receive()
	switch {
	case errors.Is(err, io.EOF):
		// A relay or client that fails can still close its stream cleanly.
		r.err = connect.Errorf(connect.CodeInvalidArgument, "the backup was interrupted after %d messages: expected an empty message at its end", len(r.parts))
	case err != nil:
		r.err = err
	case len(message.GetData()) == 0:
		r.last = message
	default:
		r.unread, r.parts = message.GetData(), append(r.parts, message.GetData())
	}
	return message
}
