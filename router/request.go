package router

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

type readKind uint8

const (
	kindBytes readKind = iota
	kindRows
	kindEngine
)

// readTarget is the part of a chunk that a stream asks for.
type readTarget struct {
	kind readKind
	// [from, to) are byte offsets for kindBytes, and otherwise keys.
	from, to int64
	// keyField belongs to kindRows and kindEngine.
	keyField string
	// These belong to kindEngine. An operator other than "" limits the replicas.
	engine   *EngineRequest
	operator string
}

// findRoot returns the root against which the worker's answer is verified, or nil.
// A worker's own claim to be old exempts it only until the cluster requires proofs.
func (s *replicaStream) findRoot(worker *Worker) *proof.Root {
	newest, chunk := s.query.router.selector.Snapshot(), s.chunk
	if !chunk.HasRoot() {
		chunk = cmp.Or(newest.Version(chunk.Version), chunk)
	}
	isRequired := worker.FeatureLevel > 0 || newest.AreProofsRequired() || s.query.snapshot.AreProofsRequired()
	if !isRequired || !chunk.HasRoot() || s.target.kind == kindEngine {
		return nil
	}
	return (*proof.Root)(&chunk.Root)
}

// getResumeOffset exceeds s.offset only during findReplacement.
func (s *replicaStream) getResumeOffset() int64 { return s.offset + s.transfer.pendingSize }

// newAttempt asks for the answer from the stream's offset on.
func (s *replicaStream) newAttempt(index int, worker *Worker) *attempt {
	a := &attempt{worker: worker, index: index, root: s.findRoot(worker), request: httpcodec.Request{Method: http.MethodGet}}
	if s.query.stale {
		a.staleQuery = s.query
	}
	switch s.target.kind {
	case kindBytes:
		s.buildBytesRequest(a)
	case kindRows:
		s.buildRowsRequest(a)
	case kindEngine:
		s.buildEngineRequest(a)
	}
	return a
}

func (s *replicaStream) buildBytesRequest(a *attempt) {
	start, end := s.target.from+s.getResumeOffset(), s.target.to
	if a.root != nil {
		a.request.URI = workerapi.GetProofPath(s.chunk.Version, start, end)
		return
	}
	a.request.URI = workerapi.GetVersionPath(s.chunk.Version)
	a.request.Fields = []httpcodec.Field{{Name: "Range", Value: fmt.Sprintf("bytes=%d-%d", start, end-1)}}
	a.contentRange, a.rangeSize = fmt.Sprintf("bytes %d-%d/%d", start, end-1, s.chunk.Size), end-start
}

func (s *replicaStream) buildRowsRequest(a *attempt) {
	version, from, to := s.chunk.Version, s.target.from, s.target.to
	switch {
	case a.root == nil:
		a.request.URI = fmt.Sprintf("%s&%s=%d", workerapi.GetKeyRangePath(version, workerapi.RowsSuffix, from, to), workerapi.SkipParameter, s.getResumeOffset())
	case s.rowsResumeOffset > 0:
		a.request.URI = fmt.Sprintf("%s&%s=%d", workerapi.GetRowsProofPath(version, from, to), workerapi.StartParameter, s.rowsResumeOffset)
	default:
		// Any bytes so far were unproven, and have no known offset in the file.
		a.request.URI, a.repeatedSize = workerapi.GetRowsProofPath(version, from, to), s.getResumeOffset()
	}
}

func (s *replicaStream) buildEngineRequest(a *attempt) {
	engine := s.target.engine
	a.repeatedSize = s.getResumeOffset()
	path := workerapi.GetKeyRangePath(s.chunk.Version, workerapi.QuerySuffix, s.target.from, s.target.to)
	keyField := url.QueryEscape(cmp.Or(s.target.keyField, rows.DefaultKeyField))
	a.request = httpcodec.Request{
		Method: http.MethodPost, URI: path + "&" + workerapi.KeyFieldParameter + "=" + keyField, Body: engine.Body,
		Fields: []httpcodec.Field{{Name: "Content-Type", Value: engine.ContentType}, {Name: "Accept", Value: engine.Accept}},
	}
}
