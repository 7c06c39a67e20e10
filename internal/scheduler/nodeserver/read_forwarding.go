package nodeserver

import (
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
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

// NewReadForwarder returns the server of those reads, which reaches workers through dialer.
func (s *Service) NewReadForwarder(node relay.Node, dialer *workerdial.Dialer) *relay.Server {
	limiter := rate.NewLimiter(forwardedBytesPerSecond, 16*maxForwardedReadSize)
	return relay.NewServer(relay.ServerConfig{Node: node, MemoryLimit: forwardingMemoryLimit, Forward: func(ctx context.Context, name string) (net.Conn, error) {
		var target workerdial.Target
		s.driver.WorkerQueue.RunEvent(func(view driver.View) {
			if worker := view.State.WorkerByName(name); !worker.IsZero() && worker.Liveness() == placement.Alive {
				target = workerdial.NewTarget(worker.ToRouting())
			}
		})
		if target.Name == "" {
			return nil, fmt.Errorf("no alive worker has the name %q", name)
		}
		connection, err := dialer.DialForCaller(ctx, target)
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
