package worker

import (
	"context"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxPartLookups limits the concurrent requests for the holders of one join's parts.
const maxPartLookups = 8

// partHolders has the holders of the parts of each assigned join, from the arrival of its order.
// Engine queries wait for such a join, so it must not need a scheduler after that.
type partHolders struct {
	mutex sync.Mutex
	// joinedParts is keyed by the version of a join, and holders by that of a part. A nil value is an unanswered lookup.
	joinedParts map[uint64][]*pb.JoinedPart
	holders     map[uint64]*pb.GetChunkSourcesResponse
	// omittedJoins is nil except between the pages of a full assignment, which has not named them so far.
	omittedJoins map[uint64][]*pb.JoinedPart
}

// observeJoins records or looks up the holders of the assignment's new joins, and forgets those of the ended ones.
func (f *fetcher) observeJoins(ctx context.Context, assignment *pb.Assignment) {
	if assignment == nil {
		return
	}
	p := &f.partHolders
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.holders == nil {
		p.joinedParts, p.holders = map[uint64][]*pb.JoinedPart{}, map[uint64]*pb.GetChunkSourcesResponse{}
	}
	if assignment.GetFull() && p.omittedJoins == nil {
		p.omittedJoins = maps.Clone(p.joinedParts)
	}
	for _, entry := range assignment.GetEntries() {
		delete(p.omittedJoins, entry.GetVersion())
		switch version, parts := entry.GetVersion(), entry.GetDownload().GetParts(); {
		case len(parts) == 0:
			p.forgetJoin(version)
		case p.joinedParts[version] == nil:
			p.joinedParts[version] = parts
			var unresolvedParts []*pb.JoinedPart
			for _, part := range parts {
				holders := &pb.GetChunkSourcesResponse{Peers: part.GetHolders()}
				if len(f.listPeers(holders)) == 0 {
					holders, unresolvedParts = nil, append(unresolvedParts, part)
				}
				p.holders[part.GetVersion()] = holders
			}
			go f.lookUpParts(ctx, unresolvedParts)
		}
	}
	if !assignment.GetMorePages() {
		for version := range p.omittedJoins {
			p.forgetJoin(version)
		}
		p.omittedJoins = nil
	}
}

func (p *partHolders) forgetJoin(version uint64) {
	for _, part := range p.joinedParts[version] {
		delete(p.holders, part.GetVersion())
	}
	delete(p.joinedParts, version)
}

func (f *fetcher) lookUpParts(ctx context.Context, parts []*pb.JoinedPart) {
	var lookups errgroup.Group
	lookups.SetLimit(maxPartLookups)
	for _, part := range parts {
		lookups.Go(func() error {
			f.refreshPartHolders(ctx, part.GetVersion())
			return nil
		})
	}
	_ = lookups.Wait() // No lookup returns an error.
}

// refreshPartHolders keeps the known holders if no scheduler answers. It ignores a version that is no part of a join.
func (f *fetcher) refreshPartHolders(ctx context.Context, version uint64) {
	p := &f.partHolders
	if _, isJoined := p.getHolders(version); !isJoined {
		return
	}
	holders, err := f.schedulers.GetChunkPeers(ctx, version)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isJoined := p.holders[version]; isJoined && err == nil && len(f.listPeers(holders)) > 0 {
		p.holders[version] = holders
	}
}

func (p *partHolders) getHolders(version uint64) (holders *pb.GetChunkSourcesResponse, isJoined bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	holders, isJoined = p.holders[version]
	return holders, isJoined
}
