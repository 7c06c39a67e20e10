package queryserver

import (
	"context"
	"crypto/tls"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// NewInlineFunc returns AnswerInline for the connection of an authorized gateway, whose answers count for the uplink.
func (s *Server) NewInlineFunc(gatewayName string, secured *tls.Conn) frames.InlineFunc {
	gateway := getGatewayID(gatewayName, new(secured.ConnectionState()))
	connection, _ := secured.NetConn().(*socket.Conn)
	return func(output []byte, request workerapi.Request) ([]byte, bool) {
		if s.recentProofs.mustRedirect(request, gateway, s.getUptime()) {
			return nil, false
		}
		extended, isAnswered := s.AnswerInline(output, request)
		if isAnswered {
			s.uplink.recordWrite(connection, backlogEntry{gateway, int64(len(extended) - len(output)), true}, 0)
		}
		return extended, isAnswered
	}
}

// AnswerInline is a frames.InlineFunc. It answers only from the page cache, and only
// while no read waits for a limit. ServeHTTP gets all other requests, and so does all queueing and error handling.
func (s *Server) AnswerInline(output []byte, request workerapi.Request) ([]byte, bool) {
	uploadLimiter := s.uploadLimiter.Load()
	body := inlineBody{output: output, maxSize: frames.MaxBodySize}
	if uploadLimiter != nil {
		body.maxSize = min(body.maxSize, int64(uploadLimiter.tokens.Tokens()))
	}
	if s.uplink.isSaturated.Load() || s.queryLimiter != nil && s.queryLimiter.tokens.Tokens() < 1 {
		return nil, false
	}
	pin, err := s.config.Store.PinCached(request.Version)
	if err != nil {
		return nil, false
	}
	defer pin.Release()
	err = sendProof(context.Background(), &body, pin, request)
	size := len(body.output) - len(output)
	if err != nil || !s.queryLimiter.tryTakeTokens(1) || !uploadLimiter.tryTakeTokens(size) {
		return nil, false
	}
	s.counters.requests.Add(1)
	s.counters.queryBytes.Add(uint64(size))
	return body.output, true
}

// inlineBody is a proofOutput that appends.
type inlineBody struct {
	output  []byte
	maxSize int64
}

func (b *inlineBody) startProof(size int64) (hasBody bool, err error) {
	if size > b.maxSize {
		return false, errTooLong
	}
	return true, nil
}

func (b *inlineBody) Write(data []byte) (int, error) {
	b.output = append(b.output, data...)
	return len(data), nil
}
