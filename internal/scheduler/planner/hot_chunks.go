package planner

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ListHotChunks returns at most limit chunks, those with the most reads and hits first.
func (p *Planner) ListHotChunks(limit int) (chunks []*pb.HotChunk) {
	sums := map[uint64]readRate{}
	for _, sample := range p.reads.samples.Scan {
		for _, rate := range sample.rates {
			sum := sums[rate.whole]
			sums[rate.whole] = readRate{
				whole: rate.whole, perSecond: sum.perSecond + rate.perSecond, hitRate: sum.hitRate + rate.hitRate,
				byteRate: sum.byteRate + rate.byteRate, refusalRate: sum.refusalRate + rate.refusalRate,
			}
		}
	}
	for _, sum := range slices.SortedFunc(maps.Values(sums), func(a, b readRate) int {
		return cmp.Or(cmp.Compare(b.perSecond+b.hitRate, a.perSecond+a.hitRate), cmp.Compare(a.whole, b.whole))
	}) {
		if len(chunks) == limit {
			break
		}
		if version := p.State.Version(sum.whole); !version.IsZero() && !version.IsPart() {
			chunks = append(chunks, &pb.HotChunk{
				Dataset: version.Dataset().Name(), Start: version.Start(), End: version.End(), Version: version.ID(),
				ReadRate: float32(sum.perSecond), HitRate: float32(sum.hitRate), ByteRate: float32(sum.byteRate),
				RefusalRate: float32(sum.refusalRate), ReplicaCount: uint32(CountServingReplicas(version)),
			})
		}
	}
	return chunks
}
