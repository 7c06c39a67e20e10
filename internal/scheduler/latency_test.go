package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// roundTripMilliseconds is indexed by two sites. Scheduler i is at site i.
var roundTripMilliseconds = [3][3]int{{2, 90, 180}, {90, 2, 220}, {180, 220, 2}}

// openDelayedPort returns the address at which a node of site reaches the scheduler of targetSite.
func (c *cluster) openDelayedPort(site, targetSite int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	delay := time.Duration(roundTripMilliseconds[site][targetSite]) * time.Millisecond / 2
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", c.members[targetSite].address)
			if err != nil {
				client.Close()
				continue
			}
			go copyWithDelay(server, client, delay)
			go copyWithDelay(client, server, delay)
		}
	}()
	return listener.Addr().String()
}

func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type segment struct {
		data  []byte
		dueAt time.Time
	}
	segments := make(chan segment, 1024)
	defer close(segments)
	go func() {
		defer destination.Close()
		for next := range segments {
			time.Sleep(time.Until(next.dueAt))
			_, _ = destination.Write(next.data) // The other direction sees the failure.
		}
	}()
	buffer := make([]byte, 32<<10)
	for {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		segments <- segment{slices.Clone(buffer[:count]), time.Now().Add(delay)}
	}
}

// watchChanges sends to visible whenever a change reaches the gateway's stream.
func (c *cluster) watchChanges(scheduler *member, name string, visible chan<- struct{}) {
	stream := c.openGatewayStream(scheduler, name, newHello())
	go func() {
		for routing := snapshot.Empty(); ; {
			update, err := stream.Receive()
			if err != nil {
				return
			}
			next, err := routing.Apply(update.GetDelta())
			if err != nil {
				continue
			}
			if next.LastChange() > routing.LastChange() {
				visible <- struct{}{}
			}
			routing = next
		}
	}()
}

// BenchmarkThreeSites measures the time from a submission until a gateway at each site has the
// change, at the default settings. The transfer takes no time, as in an undo. Use -benchtime 20x:
// the streams of the gateways end after testTimeout.
func BenchmarkThreeSites(b *testing.B) {
	for _, leaderSite := range []int{0, 2} {
		b.Run(fmt.Sprintf("leader_%d/nearest_scheduler", leaderSite), func(b *testing.B) { benchmarkThreeSites(b, leaderSite, [3]int{0, 1, 2}) })
		b.Run(fmt.Sprintf("leader_%d/farthest_scheduler", leaderSite), func(b *testing.B) { benchmarkThreeSites(b, leaderSite, [3]int{2, 2, 1}) })
	}
}

func benchmarkThreeSites(b *testing.B, leaderSite int, schedulerSites [3]int) {
	c := newCluster(b, "")
	for site, m := range c.members {
		m.config.InitialSettings = nil
		for peerSite, peer := range c.members {
			m.config.Peers[peer.name] = c.openDelayedPort(site, peerSite)
		}
	}
	c.startMembers(c.members...)
	leader := c.members[leaderSite]
	c.waitUntil("leaderSite has the leader", func() bool {
		response, _ := leader.admin.TransferLeader(b.Context(), &pb.TransferLeaderRequest{Name: leader.name})
		return response.GetLeader() == leader.name
	})
	_, err := leader.admin.CreateDataset(b.Context(), &pb.CreateDatasetRequest{Dataset: &pb.Dataset{Name: "blocks"}})
	require.NoError(b, err)
	visible := make(chan struct{}, len(schedulerSites))
	for site, schedulerSite := range schedulerSites {
		scheduler := &member{name: c.members[schedulerSite].name, address: c.openDelayedPort(site, schedulerSite)}
		c.startWorker(scheduler.address, fmt.Sprint("worker-", site))
		c.watchChanges(scheduler, fmt.Sprint("gateway-", site), visible)
	}
	publishChunk := func(key int64) time.Duration {
		request, startedAt := c.writeRowObject(key), time.Now()
		c.submitChange(leader, request)
		for range schedulerSites {
			select {
			case <-visible:
			case <-time.After(testTimeout):
				b.Fatal("the change has not reached every gateway")
			}
		}
		return time.Since(startedAt)
	}
	publishChunk(0)
	var durations []time.Duration
	for b.Loop() {
		// The submission must not be in phase with the periodic cycle.
		time.Sleep(rand.N(time.Second))
		durations = append(durations, publishChunk(int64(len(durations)+1)))
	}
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(durations[len(durations)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(slices.Max(durations).Milliseconds()), "max-ms")
}
