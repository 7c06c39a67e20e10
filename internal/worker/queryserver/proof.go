package queryserver

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// errTooLong is no failure: the gateway repeats the request over HTTP.
var errTooLong = newStatusError(frames.StatusTooLong, "the proof exceeds the %d bytes of a frame", frames.MaxBodySize)

// proofOutput is a response or an inlineBody.
type proofOutput interface {
	// startProof precedes the writes, of size bytes in total.
	startProof(size int64) (hasBody bool, err error)
	io.Writer
}

func (r *response) startProof(size int64) (hasBody bool, err error) {
	if r.isFrame() && size > frames.MaxBodySize {
		return false, errTooLong
	}
	if r.remainingSize = size; r.isGateway() {
		if err := r.server.uplink.checkBacklog(r.gateway, size, r.isShort()); err != nil {
			return false, err
		}
	}
	// No caller reads the Content-Type of a proof, so none is sent.
	return r.describeBody(nil, size), nil
}

func sendProof(ctx context.Context, output proofOutput, pin *chunkstore.Pin, request workerapi.Request) error {
	index := pin.Index()
	switch {
	case request.From > request.To:
		return newStatusError(http.StatusBadRequest, "from %d is above to %d", request.From, request.To)
	case request.Kind == workerapi.BytesProof:
		return encodeProof(ctx, output, pin, pin, request.From, request.To, false)
	case index == nil:
		return newStatusError(workerapi.StatusNotRows, "version %d is not in the JSON Lines format", request.Version)
	}
	sendSpan := func(file io.ReaderAt) error {
		start, end, err := index.FindProofSpan(file, request.From, request.To, request.ResumeOffset)
		if err != nil {
			return err
		}
		return encodeProof(ctx, output, pin, file, start, end, true)
	}
	// A short answer normally takes one read of the file: the groups around its index entries.
	window := index.FindWindow(request.From, request.To)
	start := window.Start.FileOffset / proof.GroupSize * proof.GroupSize
	end := min(pin.Size(), (window.End.FileOffset/proof.GroupSize+1)*proof.GroupSize)
	if end-start > chunkstore.MaxViewSize {
		return sendSpan(pin)
	}
	return pin.View(start, end, func(data []byte) error {
		return sendSpan(&proof.CachedObject{Object: pin, Data: data, Start: start})
	})
}

// encodeProof reads the bytes from file, and the tree from pin.
func encodeProof(ctx context.Context, output proofOutput, pin *chunkstore.Pin, file io.ReaderAt, start, end int64, includeRange bool) error {
	if start < 0 || start > end || end > pin.Size() {
		return newStatusError(http.StatusBadRequest, "range [%d, %d) is outside the size %d", start, end, pin.Size())
	}
	encode, size := proof.Encode, proof.GetEncodedSize(pin.Size(), start, end)
	if includeRange {
		encode, size = proof.EncodeWithRange, size+proof.RangeSize
	}
	tree, err := pin.OpenTree(ctx)
	if err != nil {
		return err
	}
	if hasBody, err := output.startProof(size); !hasBody {
		return err
	}
	err = encode(output, file, tree, pin.Size(), start, end)
	if errors.Is(err, proof.ErrCorruptTree) {
		pin.DiscardTree()
	}
	return err
}
