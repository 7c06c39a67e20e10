package router

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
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
	// countWholeRead, if not nil, counts one read of the chunk for all reads of its parts that reach workers.
	countWholeRead func()
	// isShared means that the cache reads the stream, for any number of queries.
	isShared bool
	// preferredWorkerID is that of gatewaycore.ReadRequest.
	preferredWorkerID uint32
	// mayRedirect lets a worker end the read with errRedirected before its first answer.
	mayRedirect bool
	// recording, if not nil, receives the answer as its worker sends it.
	recording *recording
	// These belong to kindEngine. An operator other than "" limits the replicas.
	engine   *EngineRequest
	operator string
	// isEligible, if not nil, limits them too.
	isEligible func(*Worker) bool
	// onStalledPath is that of the attempts.
	onStalledPath func(*Worker)
}

// getResumeOffset exceeds s.offset only during findReplacement.
func (s *replicaStream) getResumeOffset() int64 { return s.offset + s.transfer.pendingSize }

// estimateSize returns zero for an engine's answer.
func (t *readTarget) estimateSize(chunk *Chunk) int64 {
	const neighborRowCount = 2
	switch t.kind {
	case kindBytes:
		return t.to - t.from
	case kindRows:
		// The unsigned difference cannot overflow.
		keyCount := float64(uint64(t.to-t.from)) + neighborRowCount
		return int64(min(keyCount*getBytesPerKey(chunk), float64(chunk.Size)))
	}
	return 0
}

// isShort predicts whether the whole answer fits one frame.
func (s *replicaStream) isShort() bool {
	// The rest of a frame is for hashes and whole leaves.
	const maxShortSize = frames.MaxBodySize * 7 / 8
	return s.target.kind != kindEngine && s.target.estimateSize(s.chunk) <= maxShortSize
}

// newAttempt asks for the answer from the stream's offset on.
func (s *replicaStream) newAttempt(index int, worker *Worker) *attempt {
	// A frame delivers all bytes or none, so a worker that was too slow for one gets a stream, which can be resumed.
	wasTooSlow := slices.ContainsFunc(s.attempts, func(earlier *attempt) bool { return earlier.cancelled && earlier.worker.Name == worker.Name })
	a := &attempt{worker: worker, index: index, isShort: s.isShort() && !wasTooSlow, onStalledPath: s.target.onStalledPath}
	switch s.target.kind {
	case kindBytes:
		a.proof = workerapi.Request{
			Kind:    workerapi.BytesProof,
			Version: s.chunk.Version,
			From:    s.target.from + s.getResumeOffset(),
			To:      s.target.to,
		}
	case kindRows:
		a.proof = workerapi.Request{
			Kind:         workerapi.RowsProof,
			Version:      s.chunk.Version,
			From:         s.target.from,
			To:           s.target.to,
			ResumeOffset: s.rowsResumeOffset,
		}
	case kindEngine:
		s.buildEngineRequest(a)
	}
	a.proof.MayRedirect = s.target.mayRedirect && s.latestWorker == nil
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
