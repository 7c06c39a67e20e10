package queryserver

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
)

// AnswerInline is the frames.InlineFunc for an authorized gateway. It answers only from the page cache, and only
// while no read waits for a limit. ServeHTTP gets all other requests, and so does all queueing and error handling.
func (s *Server) AnswerInline(output []byte, request workerapi.ProofRequest) ([]byte, bool) {
	uploadLimiter := s.uploadLimiter.Load()
	if !s.queryLimiter.tryTakeTokens(0) || !uploadLimiter.tryTakeTokens(0) {
		return nil, false
	}
	pin, err := s.config.Store.PinCached(request.Version)
	if err != nil {
		return nil, false
	}
	defer pin.Release()
	body := inlineBody(output)
	err = sendProof(context.Background(), &body, pin, request)
	size := len(body) - len(output)
	if err != nil || !s.queryLimiter.tryTakeTokens(1) || !uploadLimiter.tryTakeTokens(size) {
		return nil, false
	}
	s.counters.requests.Add(1)
	s.counters.queryBytes.Add(uint64(size))
	return body, true
}

// inlineBody is a proofOutput that appends.
type inlineBody []byte

func (b *inlineBody) startProof(size int64) (hasBody bool, err error) {
	if size > frames.MaxBodySize {
		return false, errTooLong
	}
	return true, nil
}

func (b *inlineBody) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	return len(data), nil
}
