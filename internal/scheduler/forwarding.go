package scheduler

import (
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
)

// A scheduler is the last path of a gateway that reaches no replica: every gateway in contact reaches one,
// and one reaches every alive worker. These limits keep such reads from delaying the control plane.
const (
	forwardedBytesPerSecond = 16e6
	maxForwardedReadSize    = 64 << 10
	forwardingMemoryLimit   = 256 << 20
)

// newForwarder also creates the dialer of probes and audits.
func (s *server) newForwarder() *relay.Server {
	node, limiter := relay.Node{Credentials: s.credentials, GetSettings: s.getSettings}, rate.NewLimiter(forwardedBytesPerSecond, 16*maxForwardedReadSize)
	s.workerDialer.Client = relay.NewClient(s.ctx, node)
	return relay.NewServer(relay.ServerConfig{Node: node, MemoryLimit: forwardingMemoryLimit, Forward: func(ctx context.Context, name string) (net.Conn, error) {
		var target workerdial.Target
		s.runQueuedEvent(&s.workerQueue, func(time.Duration) {
			if worker := s.machine.State().WorkerByName(name); !worker.IsZero() && worker.Liveness() == placement.Alive {
				target = workerdial.NewTarget(worker.ToRouting())
			}
		})
		if target.Name == "" {
			return nil, fmt.Errorf("no alive worker has the name %q", name)
		}
		connection, err := s.workerDialer.Dial(ctx, target)
		if err != nil {
			return nil, err
		}
		return limitedConn{connection, limiter}, nil
	}})
}

// limitedConn limits the rate of its reads.
type limitedConn struct {
	net.Conn
	limiter *rate.Limiter
}

func (c limitedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), maxForwardedReadSize)])
	time.Sleep(c.limiter.ReserveN(time.Now(), count).Delay())
	return count, err
}
