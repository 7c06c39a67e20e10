package scheduler

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/origin"
	schedulercore "github.com/fathom-archive/chunksched/internal/scheduler/core"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// backgroundBytesPerSecond limits all checks of visible versions together. It is
	// enough for 900 patched chunks of 500 MB an hour.
	backgroundBytesPerSecond = 125e6
	objectBufferBytes        = 256 << 10
	// wrongObjectAttempts must agree that an object is wrong, because that fails its change.
	wrongObjectAttempts = 3
	// stallTimeoutFactor times getTimeout is how long the origin may send nothing.
	stallTimeoutFactor = 2
)

var errOtherContents = errors.New("the object has other contents")

// CheckObject implements schedulercore.Output.
func (s *server) CheckObject(check schedulercore.ObjectCheck) {
	s.tasks.Go(func() {
		report := s.checkObject(check)
		for attempt := 1; attempt < wrongObjectAttempts && report.GetState() == state.ObjectWrong; attempt++ {
			ctxtime.Sleep(s.ctx, s.getSettings().Cycle)
			report = s.checkObject(check)
		}
		if s.ctx.Err() == nil {
			s.runEvent(func(now time.Duration) { s.core.ObjectChecked(report, now) })
		}
	})
}

func (s *server) checkObject(check schedulercore.ObjectCheck) *pb.ObjectReport {
	report := &pb.ObjectReport{Version: check.Version}
	err := s.readObject(check, report)
	if err == nil {
		return report
	}
	report.State, report.Error = state.ObjectUnchecked, err.Error()
	if s.isObjectAtFault(check, err) {
		report.State = state.ObjectWrong
	} else {
		s.observeOriginFailure(&pb.ProbeOriginRequest{Object: check.Spec})
	}
	return report
}

func (s *server) isObjectAtFault(check schedulercore.ObjectCheck, err error) bool {
	if origin.GetKind(err) != origin.KindAccess {
		return origin.GetKind(err) == origin.KindObject || format.IsInvalid(err) || errors.Is(err, errOtherContents)
	}
	if check.Reference == nil {
		return s.findPeerWithOriginAccess(&pb.ProbeOriginRequest{Object: check.Spec}) == ""
	}
	return s.probeOrigin(s.ctx, &pb.ProbeOriginRequest{Object: check.Reference}) == nil
}

// readObject fills in report, unless it fails.
func (s *server) readObject(check schedulercore.ObjectCheck, report *pb.ObjectReport) error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	timeout := stallTimeoutFactor * s.getTimeout()
	stallTimer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the origin has sent nothing for %s", timeout)) })
	defer stallTimer.Stop()
	url, err := s.origins.ResolveURL(ctx, check.Spec.GetUrl())
	if err != nil {
		return err
	}
	object := originObject{ctx: ctx, client: s.originClient, url: url, size: check.Spec.GetSize()}
	if !check.ReadsContents {
		// The answer to a ranged request states the object's size.
		report.State = state.ObjectPresent
		return object.copyRange(io.Discard, 0, min(object.size, 1))
	}
	progress := writerFunc(func(data []byte) (int, error) {
		s.metrics.objectCheckBytes.Add(float64(len(data)))
		stallTimer.Reset(timeout)
		if !check.IsBackground {
			return len(data), nil
		}
		return len(data), s.backgroundReads.WaitN(ctx, len(data))
	})
	return verifyContents(object, check, progress, report)
}

// verifyContents sets the root and the format of report.
func verifyContents(object originObject, check schedulercore.ObjectCheck, progress io.Writer, report *pb.ObjectReport) (err error) {
	spec, hash := check.Spec, sha256.New()
	tree, validator := &proof.Builder{}, format.NewValidator(spec, check.KeyField)
	// Workers have validated bytes with this hash against a known root and format.
	isDescribed := spec.GetRoot() != "" && spec.GetFormat() != format.Unspecified
	outputs := []io.Writer{progress, hash}
	if !isDescribed {
		outputs = append(outputs, tree, validator)
	}
	if err := object.copyRange(io.MultiWriter(outputs...), 0, object.size); err != nil {
		return err
	}
	actual := hex.EncodeToString(hash.Sum(nil))
	if actual != spec.GetSha256() {
		return fmt.Errorf("%w: the SHA-256 of %s is %s, expected %s", errOtherContents, spec.GetUrl(), actual, spec.GetSha256())
	}
	if isDescribed {
		report.Format = spec.GetFormat()
		report.Root, err = hex.DecodeString(spec.GetRoot())
		return err
	}
	root, _ := tree.Finish()
	if spec.GetRoot() != "" && root.String() != spec.GetRoot() {
		return fmt.Errorf("%w: the root of %s is %s, expected %s", errOtherContents, spec.GetUrl(), root, spec.GetRoot())
	}
	result, err := validator.Finish(object)
	report.Root, report.Format = root[:], result.Format
	if check.IsBackground && errors.Is(err, format.ErrInvalidParquet) {
		// An earlier release has published it unchecked, and it still needs its root.
		return nil
	}
	return err
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// originObject is an io.ReaderAt that makes one request for each read.
type originObject struct {
	ctx    context.Context
	client *origin.Client
	url    string
	size   int64
}

func (o originObject) copyRange(output io.Writer, offset, length int64) error {
	body, err := o.client.OpenRange(o.ctx, o.url, origin.Range{Offset: offset, Length: length, ObjectSize: o.size})
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.CopyBuffer(output, body, make([]byte, min(length+1, objectBufferBytes)))
	return err
}

func (o originObject) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if offset < o.size {
		err = o.copyRange(writerFunc(func(data []byte) (int, error) {
			count += copy(buffer[count:], data)
			return len(data), nil
		}), offset, min(int64(len(buffer)), o.size-offset))
	}
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}
