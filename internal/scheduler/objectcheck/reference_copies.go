package objectcheck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
)

// This file reads a compared chunk from the workers if the origin does not deliver it, because a correction may be the repair of its object.

const (
	// minCopyHedgeDelay is how long the origin has before the copies are read too, and how long a holder may be silent before the next one is.
	minCopyHedgeDelay = 3 * time.Second
	// maxCopyReadSize is the largest request to a worker.
	maxCopyReadSize = 1 << 20
	// minCopyBytesPerSecond extends the timeout of such a request.
	minCopyBytesPerSecond = 16 << 10
	// maxBudgetWaitCycles covers the 10 cycles for which an urgent download can take a worker's whole budget.
	maxBudgetWaitCycles = 12
	// maxCopyCounts limits the concurrent reads of whole copies, so that each exceeds minCopyBytesPerSecond at a low upload limit.
	maxCopyCounts = 4
)

var (
	errWrongReference = errors.New("its object in the origin is missing or wrong")
	errOriginNotRead  = errors.New("the origin has not been asked yet")
	errNoCopy         = errors.New("no worker has a copy")
	errSlowCopies     = errors.New("the holders are too slow")
)

// firstSource is the source that readOriginOrCopies reads first. Its value is the index of the origin's attempt.
type firstSource int

const (
	originFirst firstSource = iota
	copiesFirst
)

// readOriginOrCopies returns the first result of readOrigin and readCopies, which each read about byteCount
// bytes. It returns the zero value for a chunk that never had valid tables. Any error is a *referenceError.
func readOriginOrCopies[Result any](ctx context.Context, c *Checker, reference objectcore.Reference, first firstSource, byteCount int64, remedy string,
	readOrigin func(context.Context) (Result, error), readCopies func(*io.SectionReader) (Result, error),
) (Result, error) {
	originErr, copyErr := errOriginNotRead, errNoCopy
	if reference.HasWrongObject {
		originErr = errWrongReference
	}
	hedgedByteCount := byteCount
	if _, hasDeadline := ctx.Deadline(); first == copiesFirst && !hasDeadline {
		// The second attempt reads the whole object, so the holders get as long as that would take.
		hedgedByteCount = reference.Spec.GetSize()
	}
	delay := minCopyHedgeDelay + time.Duration(hedgedByteCount/expectedCheckBytesPerSecond)*time.Second
	raceContext, cancelRace := context.WithCancelCause(ctx)
	defer cancelRace(nil)
	result, err := hedge.Race(raceContext, 2, delay, func(ctx context.Context, attempt int, _ func()) (result Result, _ error) {
		if attempt == int(first) {
			if !reference.HasWrongObject {
				result, originErr = readOrigin(ctx)
			}
			if first == copiesFirst && errors.Is(originErr, errOtherContents) {
				// The holders are overdue and the object is overwritten, so the change's deadline starts after one more timeout.
				time.AfterFunc(c.getCopyResponseTimeout(), func() { cancelRace(errSlowCopies) })
			}
			return result, originErr
		}
		if copies := c.listCopies(reference.Version); len(copies) > 0 {
			if byteCount > 0 {
				if copyErr = c.copyCounts.Acquire(ctx, 1); copyErr != nil {
					return result, copyErr
				}
				defer c.copyCounts.Release(1)
			}
			reader := &copyReader{ctx: ctx, checker: c, copies: copies, clients: make([]copyClient, len(copies))}
			defer reader.closeClients()
			size := reference.Spec.GetSize()
			result, copyErr = readCopies(io.NewSectionReader(reader, 0, size))
		}
		return result, copyErr
	}, nil)
	// An unreachable worker may return before the change's deadline.
	hasNoCopy, kind := errors.Is(copyErr, errNoCopy) && ctx.Err() == nil, origin.GetKind(originErr)
	if isInvalid := format.IsInvalid(copyErr) || hasNoCopy && format.IsInvalid(originErr); err == nil || isInvalid && reference.SchemaHash == 0 && byteCount == 0 {
		return result, nil
	}
	isObjectLost := reference.HasWrongObject || isContentsError(originErr) || kind == origin.KindObject || kind == origin.KindAccess
	return result, &referenceError{
		message: fmt.Sprintf("it cannot be compared with chunk %d:%d; repair that chunk's object, or %s: %s, and %s",
			reference.Spec.GetStart(), reference.Spec.GetEnd(), remedy, originErr.Error(), copyErr.Error()),
		isDefinite: format.IsInvalid(copyErr) || hasNoCopy && isObjectLost,
	}
}

func (c *Checker) getCopyResponseTimeout() time.Duration {
	return stallTimeoutFactor*c.process.GetTimeout() + maxBudgetWaitCycles*c.process.GetSettings().Cycle
}

func (c *Checker) listCopies(version uint64) []objectcore.Copy {
	if version == 0 {
		return nil
	}
	view := c.driver.Lock()
	defer view.Unlock()
	return objectcore.ListCopies(view.State.Version(version))
}

// copyReader is an io.ReaderAt of a chunk that verifies the proof of each read. It is not safe for concurrent use.
type copyReader struct {
	ctx     context.Context
	checker *Checker
	copies  []objectcore.Copy
	// clients has the index of copies. An element is zero until its first use.
	clients []copyClient
	// preferredIndex is that of the copy which has answered last, or of the next one if that answer was slow.
	preferredIndex int
}

type copyClient struct {
	http       *http.Client
	versionURL string
}

func (r *copyReader) closeClients() {
	for _, client := range r.clients {
		if client.http != nil {
			client.http.CloseIdleConnections()
		}
	}
}

func (r *copyReader) ReadAt(buffer []byte, offset int64) (total int, _ error) {
	for total < len(buffer) {
		data, err := r.readPrefix(offset+int64(total), min(int64(len(buffer)-total), maxCopyReadSize))
		if err != nil {
			return total, err
		}
		total += copy(buffer[total:], data)
	}
	return total, nil
}

// readPrefix returns fewer than length bytes at the end of a part, and if a response ends early.
func (r *copyReader) readPrefix(offset, length int64) ([]byte, error) {
	var indexes []int
	for index, held := range r.copies {
		if held.Offset <= offset && offset < held.Offset+held.Size {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil, errNoCopy
	}
	if position := slices.Index(indexes, r.preferredIndex); position > 0 {
		indexes = slices.Concat(indexes[position:], indexes[:position])
	}
	type answer struct {
		nextIndex int
		data      []byte
	}
	winner, err := hedge.Race(r.ctx, len(indexes), math.MaxInt64, func(ctx context.Context, attempt int, startNext func()) (answer, error) {
		index := indexes[attempt]
		start, startedAt := offset-r.copies[index].Offset, time.Now()
		data, err := r.readCopy(ctx, index, start, min(start+length, r.copies[index].Size), startNext)
		if err != nil && len(data) == 0 {
			return answer{}, err
		}
		if err != nil || time.Since(startedAt) > minCopyHedgeDelay {
			index = indexes[(attempt+1)%len(indexes)]
		}
		return answer{index, data}, nil
	}, nil)
	if err != nil {
		// A wrapped io.ErrUnexpectedEOF could pass for a defect of the file.
		message, _, _ := strings.Cut(err.Error(), "\n")
		return nil, fmt.Errorf("no worker delivers its copy: %s", message)
	}
	r.preferredIndex = winner.nextIndex
	return winner.data, nil
}

// readCopy returns the bytes [start, end) of the copy at index, or their verified prefix and an error.
// It calls onStall after minCopyHedgeDelay without a byte.
func (r *copyReader) readCopy(ctx context.Context, index int, start, end int64, onStall func()) ([]byte, error) {
	held, client := r.copies[index], &r.clients[index]
	if client.http == nil {
		client.http, client.versionURL = r.checker.openCopy(workerdial.Target{Name: held.Name, Address: held.Address, Relays: held.Relays}, held.Version)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responseTimeout := r.checker.getCopyResponseTimeout()
	timer := time.AfterFunc(responseTimeout, cancel)
	defer timer.Stop()
	stallTimer := time.AfterFunc(minCopyHedgeDelay, onStall)
	defer stallTimer.Stop()
	url := strings.TrimSuffix(client.versionURL, workerapi.GetVersionPath(held.Version)) + workerapi.GetProofPath(held.Version, start, end)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(workerapi.CopyReadField, "1")
	response, err := client.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("worker %q has answered with status %d", held.Name, response.StatusCode)
	}
	timer.Reset(responseTimeout + time.Duration((end-start)/minCopyBytesPerSecond)*time.Second)
	data := make([]byte, end-start)
	body := io.TeeReader(response.Body, writerFunc(func(received []byte) (int, error) {
		stallTimer.Reset(minCopyHedgeDelay)
		return len(received), nil
	}))
	byteCount, err := io.ReadFull(proof.NewVerifier(body, held.Root, held.Size, start, end), data)
	return data[:byteCount], err
}
