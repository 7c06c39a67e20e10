package scheduler

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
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
	upload := &backupReader{stream: stream}
	first := upload.receiveMessage()
	if upload.err != nil {
		return nil, upload.err
	}
	checkOrder, err := s.claimRestore(ctx, first)
	if err != nil {
		return nil, err
	}
	// A trial load keeps a damaged backup out of the log, which every start replays. It
	// reads the stream, so that the size of a valid backup needs no limit.
	backup, err := placement.InspectBackup(upload)
	if err != nil {
		return nil, cmp.Or(upload.err, err)
	}
	schedulercore.NewMachine(backup)
	missingVersions, err := s.checkRestore(ctx, backup, upload.last.GetForce())
	if err != nil {
		return nil, err
	}
	options := &pb.RestoreOptions{UnixMilliseconds: s.readMedianClock().UnixMilli(), MissingVersions: missingVersions, Force: upload.last.GetForce()}
	if options.NodeEpoch, err = readLocal(s.server, func(time.Duration) (uint64, error) { return s.core.FindRefusedEpoch(backup), nil }); err != nil {
		return nil, err
	}
	header := bytes.NewBufferString(optionsPrefix)
	if _, err := protodelim.MarshalTo(header, options); err != nil {
		return nil, err
	}
	if err := checkOrder(); err != nil {
		return nil, err
	}
	if err := s.node.Restore(ctx, io.MultiReader(header, &upload.parts)); err != nil {
		return nil, err
	}
	s.logger.Warn("restored a backup", "caller", getCaller(ctx).Name, "forced", upload.last.GetForce())
	return readLocal(s.server, func(time.Duration) (*pb.RestoreResponse, error) {
		return &pb.RestoreResponse{Snapshot: s.machine.State().Number()}, nil
	})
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
