package scheduler

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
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

func (s apiService) Restore(ctx context.Context, stream chunkschedv1connect.SchedulerServiceRestoreServerStream) (*pb.RestoreResponse, error) {
	if !s.restoreSlots.TryAcquire(1) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "another restore is in progress")
	}
	defer s.restoreSlots.Release(1)
	// Until its second message is read, the call can be repeated on another leader.
	if err := s.node.Barrier(ctx); err != nil {
		return nil, err
	}
	upload := &backupReader{stream: stream}
	first := upload.receiveMessage()
	if upload.err != nil {
		return nil, upload.err
	}
	base, err := s.claimRestore(ctx, first)
	if err != nil {
		return nil, err
	}
	// The decoder reads the stream, so that the size of a valid backup needs no limit.
	backup, err := migrate.DecodeBackup(upload)
	if err != nil {
		return nil, cmp.Or(upload.err, err)
	}
	call := &restoreCall{s.server, catalog.Rollback{Backup: backup, Base: base, Author: getCaller(ctx).Name}, upload.last.GetForce()}
	restoreBackup := call.rollBackDatasets
	if backup.ClusterID() != s.getClusterID() {
		restoreBackup = call.replaceCluster
	}
	response, err := restoreBackup(ctx)
	if err != nil {
		return nil, err
	}
	s.logger.Warn("restored a backup", "caller", getCaller(ctx).Name, "forced", call.isForced, "replaced_cluster", response.GetReplacedCluster())
	return response, nil
}

// claimRestore admits only the first attempt of a restore, and returns the base of its changes.
func (s *server) claimRestore(ctx context.Context, first *pb.RestoreRequest) (base uint64, err error) {
	claim := rand.Text()
	if firstClaim, err := s.claimCall(ctx, &pb.RestoreRequest{CallId: first.GetCallId()}, claim); err != nil {
		return 0, err
	} else if firstClaim != claim {
		return 0, catalog.Errorf(catalog.AlreadyExists, "a restore with this call_id was attempted already: `change list` shows whether it took effect")
	}
	return readAsLeader(s, func(time.Duration) (uint64, error) {
		return cmp.Or(first.GetObservedSnapshot(), s.machine.State().Number()), s.getCatalog().CheckClusterID(first.GetObservedClusterId())
	})
}

// backupReader reads the messages of a restore.
type backupReader struct {
	stream       chunkschedv1connect.SchedulerServiceRestoreServerStream
	messageCount int
	unread       []byte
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
		r.err = connect.Errorf(connect.CodeInvalidArgument, "the backup was interrupted after %d messages: expected an empty message at its end", r.messageCount)
	case err != nil:
		r.err = err
	case len(message.GetData()) == 0:
		r.last = message
	default:
		r.unread, r.messageCount = message.GetData(), r.messageCount+1
	}
	return message
}
