package queryserver

import (
	"errors"
	"io"
	"net/http"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

func serveProof(response *response, pin *chunkstore.Pin) error {
	start, end, err := parseRange(response.request.URL.RawQuery, workerapi.StartParameter, workerapi.EndParameter)
	if err != nil {
		return err
	}
	return sendProof(response, pin, pin, start, end, false)
}

func serveRowsProof(response *response, pin *chunkstore.Pin, version uint64) error {
	request, err := parseRowsRequest(response.request, pin, version)
	if err != nil {
		return err
	}
	sendSpan := func(file io.ReaderAt) error {
		start, end, err := request.index.FindProofSpan(file, request.from, request.to, request.resumeOffset)
		if err != nil {
			return err
		}
		return sendProof(response, pin, file, start, end, true)
	}
	// A short answer normally takes one read of the file: the groups around its index entries.
	window := request.index.FindWindow(request.from, request.to)
	start := window.Start.FileOffset / proof.GroupSize * proof.GroupSize
	end := min(pin.Size(), (window.End.FileOffset/proof.GroupSize+1)*proof.GroupSize)
	if end-start > chunkstore.MaxViewSize {
		return sendSpan(pin)
	}
	return pin.View(start, end, func(data []byte) error {
		return sendSpan(&proof.CachedObject{Object: pin, Data: data, Start: start})
	})
}

// sendProof reads the bytes from file, and the tree from pin.
func sendProof(response *response, pin *chunkstore.Pin, file io.ReaderAt, start, end int64, includeRange bool) error {
	if start < 0 || start > end || end > pin.Size() {
		return newStatusError(http.StatusBadRequest, "range [%d, %d) is outside the size %d", start, end, pin.Size())
	}
	encode, size := proof.Encode, proof.GetEncodedSize(pin.Size(), start, end)
	if includeRange {
		encode, size = proof.EncodeWithRange, size+proof.RangeSize
	}
	tree, err := pin.OpenTree(response.request.Context())
	if err != nil {
		return err
	}
	// No caller reads the Content-Type of a proof, so none is sent.
	hasBody := response.describeBody(nil, size)
	if !hasBody {
		return nil
	}
	err = encode(response, file, tree, pin.Size(), start, end)
	if errors.Is(err, proof.ErrCorruptTree) {
		pin.DiscardTree()
	}
	return err
}
