package scheduler

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// peerCall asks a peer to repeat an access that has failed on this scheduler.
type peerCall func(context.Context, chunkschedv1connect.PeerServiceClient) error

// findSucceedingPeer returns the name of another scheduler on which call succeeds, or "".
//
// A leader that can dial neither peer leads only through connections that it already had,
// and can open none to a worker or the origin either. So it transfers leadership.
func (s *server) findSucceedingPeer(timeout time.Duration, call peerCall) string {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	names, addresses := slices.Sorted(slices.Values(s.memberNames)), s.node.GetAdvertisedAddresses()
	ownIndex, peerCount := slices.Index(names, s.name), len(names)-1
	var dialFailureCount atomic.Int64
	name, _ := hedge.Race(ctx, peerCount, 0, func(ctx context.Context, offset int, _ func()) (string, error) {
		index := (ownIndex + 1 + offset) % len(names)
		err := call(ctx, chunkschedv1connect.NewPeerServiceClient(s.newPeerClient(ctx, names[index], addresses[index])))
		if isDialFailure(err) {
			dialFailureCount.Add(1)
		}
		return names[index], err
	}, nil)
	if int(dialFailureCount.Load()) == peerCount && s.node.TransferLeadership(s.ctx, "") == nil {
		s.logger.Error("this scheduler can open no connection, so it has transferred leadership")
	}
	return name
}

func isDialFailure(err error) bool {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && failure.Op == "dial"
}
