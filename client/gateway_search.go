package client

import (
	"cmp"
	"errors"
	"fmt"
)

var errStaleGateway = errors.New("the gateway is out of contact with the schedulers")

// gatewayResponse has either an answer or an error.
type gatewayResponse struct {
	answer *Answer
	err    error
	// Neither is set unless the response names a snapshot that the client may read.
	isCurrent, isStale bool
	// needsAllowStale means that the gateway, or another one behind its load balancer, may answer with the parameter allow_stale.
	needsAllowStale bool
}

func (r *gatewayResponse) closeAnswer() {
	if r.answer != nil {
		_ = r.answer.Close()
	}
}

// gatewaySearch prefers any current response of one query to any stale one.
type gatewaySearch struct {
	allowStale   bool
	untriedCount int
	// stale is the newest stale response, until it is selected.
	stale gatewayResponse
	// currentFailure is the last transient error of a current gateway.
	currentFailure error
}

// selectResponse returns the outcome of the attempt that received response.
func (s *gatewaySearch) selectResponse(response gatewayResponse) gatewayResponse {
	s.untriedCount--
	failure, isTransient := errors.AsType[transientError](response.err)
	switch {
	case response.isCurrent:
		s.currentFailure = failure.error
		return response
	case response.isStale && (!isTransient || !s.allowStale):
		s.stale.closeAnswer()
		s.stale = response
		// The URL stays in use, because a load balancer may choose another gateway.
		response = gatewayResponse{err: transientError{error: errStaleGateway}}
	case s.stale.isStale && !isTransient: // A proxy's refusal says nothing about the data.
		response.err = transientError{error: response.err, isNodeUnusable: true}
	}
	if s.allowStale && s.stale.isStale && s.untriedCount <= 0 && s.currentFailure == nil {
		response, s.stale = s.stale, gatewayResponse{}
	}
	return response
}

// explainFailure adds to err, of the last attempt, why a stale response was not selected.
func (s *gatewaySearch) explainFailure(err error) error {
	if !s.stale.isStale || s.allowStale && s.currentFailure == nil {
		return err
	}
	return fmt.Errorf("%w (%w)", cmp.Or(s.currentFailure, ErrStale), err)
}
