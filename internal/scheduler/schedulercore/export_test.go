package schedulercore

import (
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// GetServedNumber returns the highest number whose changes count as served.
func (c *Core) GetServedNumber(now time.Duration) uint64 { return c.leader.getServedNumber(now) }

func (c *Core) ComputeProofMAC(clusterID string, proof *pb.ArchiveProof) []byte {
	return c.computeProofMAC(clusterID, proof)
}
