package gatewaycore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReadTakesADetourOnlyWithoutAReachableReplica(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	read := startRead(h.Selector(), h.Snapshot(), 1, h.now)
	for range 3 {
		require.NotEqual(t, gatewaycore.DetourAttempt, read.attempts[len(read.attempts)-1].kind)
		read.finishLast(gatewaycore.Unreachable)
	}
	for seed := range uint64(20) {
		read = startRead(h.Selector(), h.Snapshot(), seed, h.now)
		require.Equal(t, gatewaycore.DetourAttempt, read.attempts[0].kind, "a completed detour shows nothing about the worker's own path")
		read.finishLast(gatewaycore.Succeeded)
		read.Complete(h.now)
	}
	h.advanceTime(heartbeatInterval)
	assert.Equal(t, []uint32{1, 2, 3}, h.getLastReport().ProbeRequests)

	h.ProbeFinished(2, true)
	read = startRead(h.Selector(), h.Snapshot(), 1, h.now)
	assert.Equal(t, []uint32{2}, read.listWorkerIDs())
	assert.Equal(t, gatewaycore.FirstAttempt, read.attempts[0].kind)
}

func TestRelayedReplicaIsAvoidedOnlyIfItIsSlower(t *testing.T) {
	delta := &pb.SnapshotDelta{}
	for _, id := range []uint32{1, 2} {
		worker := newWorker(id, pb.Liveness_LIVENESS_ALIVE)
		worker.Address, worker.Relays = nodeprotocol.GetRelayedAddress(worker.Name), []*pb.Relay{{Name: "relay", Address: "relay:1"}}
		delta.Workers = append(delta.Workers, worker)
	}
	fleet, _ := advanceSnapshot(t, buildFleet(t, 3, 1), delta)
	var selector *gatewaycore.Selector
	countDirectReads := func(relayDelay time.Duration) (count int) {
		selector = gatewaycore.NewSelector(fleet, "")
		for seed := range uint64(300) {
			read := startRead(selector, fleet, seed, time.Duration(seed)*time.Second/10)
			if read.now += 10 * time.Millisecond; read.attempts[0].worker.IsRelayed() {
				read.now += relayDelay
			} else {
				count++
			}
			read.finishLast(gatewaycore.Succeeded)
		}
		return count
	}
	assert.InDelta(t, 100, countDirectReads(0), 30)
	assert.Greater(t, countDirectReads(70*time.Millisecond), 200)

	// The selector has measured the slower relay. Reads that are not cancelled stay pending.
	countDirectStarts := func(isCancelled bool) (count int) {
		for seed := range uint64(200) {
			read := startRead(selector, fleet, seed, 30*time.Second)
			if !read.attempts[0].worker.IsRelayed() {
				count++
			}
			if isCancelled {
				read.Cancel()
			}
		}
		return count
	}
	assert.Greater(t, countDirectStarts(true), 185)
	assert.Less(t, countDirectStarts(false), 170, "relayed replicas take reads from a busy direct one")
}

func TestForwardersOfThirdSitesComeFirst(t *testing.T) {
	var relays []*pb.Relay
	for index, site := range []string{"own", "own", "own", "far", "far", "far", "third", "third", "third"} {
		relays = append(relays, &pb.Relay{Address: fmt.Sprint(index, ":1"), Site: site})
	}
	var sites []string
	for _, relay := range gatewaycore.SelectForwarders(relays, &snapshot.Worker{Name: "worker", Site: "far"}, "own") {
		sites = append(sites, relay.Site)
	}
	assert.Equal(t, []string{"third", "far", "own", "third", "far"}, sites)
}
