package router

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"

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

// getResumeOffset exceeds s.offset only during findReplacement.
func (s *replicaStream) getResumeOffset() int64 { return s.offset + s.transfer.pendingSize }

// newAttempt asks for the answer from the stream's offset on.
func (s *replicaStream) newAttempt(index int, worker *Worker) *attempt {
	a := &attempt{worker: worker, index: index, request: httpcodec.Request{Method: http.MethodGet}}
	switch s.target.kind {
	case kindBytes:
		a.request.URI = workerapi.GetProofPath(s.chunk.Version, s.target.from+s.getResumeOffset(), s.target.to)
	case kindRows:
		a.request.URI = workerapi.GetRowsProofPath(s.chunk.Version, s.target.from, s.target.to)
		if s.rowsResumeOffset > 0 {
			a.request.URI += fmt.Sprintf("&%s=%d", workerapi.StartParameter, s.rowsResumeOffset)
		}
	case kindEngine:
		s.buildEngineRequest(a)
	}
	return a
}

func (s *replicaStream) buildEngineRequest(a *attempt) {
	engine := s.target.engine
	path := workerapi.GetKeyRangePath(s.chunk.Version, workerapi.QuerySuffix, s.target.from, s.target.to)
	keyField := url.QueryEscape(cmp.Or(s.target.keyField, rows.DefaultKeyField))
	a.request = httpcodec.Request{
		Method: http.MethodPost, URI: path + "&" + workerapi.KeyFieldParameter + "=" + keyField, Body: engine.Body,
		Fields: []httpcodec.Field{{Name: "Content-Type", Value: engine.ContentType}, {Name: "Accept", Value: engine.Accept}},
	}
}
