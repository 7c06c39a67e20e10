package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A relay is a failure domain, with a price like a site's: no relay should carry every replica of a chunk.
// Fewer replicas may share one, or a fleet with two relays could not fill the workers behind them.

// listCommonRelays returns the relays on which all workers depend. It returns none
// unless one more replica completes the version's floor.
func listCommonRelays(version placement.Version, groups ...[]placement.Worker) (common []*pb.Relay) {
	count := 0
	for _, workers := range groups {
		for _, worker := range workers {
			if !worker.IsRelayed() {
				return nil
			}
			if count++; count == 1 {
				common = slices.Clone(worker.Route().GetRelays())
			}
			common = slices.DeleteFunc(common, func(relay *pb.Relay) bool { return !usesRelay(worker, relay) })
		}
	}
	if count+1 < version.Floor() {
		return nil
	}
	return common
}

func usesRelay(worker placement.Worker, relay *pb.Relay) bool {
	return worker.IsRelayed() && nodeprotocol.FindRelay(worker.Route().GetRelays(), relay.GetAddress()) != nil
}

func usesAnyRelay(worker placement.Worker, relays []*pb.Relay) bool {
	return slices.ContainsFunc(relays, func(relay *pb.Relay) bool { return usesRelay(worker, relay) })
}

// repeatsDomain reports whether the candidate shares a failure domain other than a site with the request's other replicas.
func (s *selector) repeatsDomain(r *request, candidate *fleet.Node) bool {
	return usesAnyRelay(candidate.Worker, r.commonRelays) || s.repeatsCohort(r, candidate) ||
		candidate.HasProvider(r.commonProvider)
}

// keepsIndependentPath is false for a move that would put the last replica behind the relay of all others.
func keepsIndependentPath(version placement.Version, source, destination *fleet.Node) bool {
	if !destination.Worker.IsRelayed() {
		return true
	}
	common := listCommonRelays(version, removeWorker(listHolders(version), source.Worker))
	return !usesAnyRelay(destination.Worker, common) || usesAnyRelay(source.Worker, common)
}
