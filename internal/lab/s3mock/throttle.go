package s3mock

import (
	"context"
	"net/http"
	"slices"

	"golang.org/x/time/rate"
)

const (
	// connectionRate is the bytes per second of one request.
	connectionRate = 100e6
	maxWriteSize   = 256 << 10
	// burstSize makes up for timers that are up to 20 ms late.
	burstSize = 2 << 20
)

// NewLimiter returns a link of that many bytes per second, for Config.GetLink.
func NewLimiter(bytesPerSecond float64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), burstSize)
}

// throttle is a writer that only waits until its limiters admit the bytes.
type throttle struct {
	ctx      context.Context
	limiters []*rate.Limiter
}

func (s *Server) newThrottle(request *http.Request) throttle {
	t := throttle{request.Context(), []*rate.Limiter{NewLimiter(connectionRate)}}
	if s.config.GetLink != nil {
		if link := s.config.GetLink(request); link != nil {
			t.limiters = append(t.limiters, link)
		}
	}
	return t
}

func (t throttle) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, maxWriteSize) {
		for _, limiter := range t.limiters {
			if err := limiter.WaitN(t.ctx, len(piece)); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

type throttledResponse struct {
	http.ResponseWriter
	throttle throttle
}

func (r throttledResponse) Write(data []byte) (int, error) {
	if _, err := r.throttle.Write(data); err != nil {
		return 0, err
	}
	return r.ResponseWriter.Write(data)
}
