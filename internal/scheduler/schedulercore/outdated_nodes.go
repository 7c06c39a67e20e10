package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// refuseOutdatedNode returns the refusal of a node of an earlier release.
func (c *Core) refuseOutdatedNode(name string, isGateway bool, _ *pb.Hello, _ time.Duration) error {
	const refusal = "%s %q runs an earlier release than the schedulers: upgrade it %s, and keep its data directory"
	if isGateway {
		return catalog.Errorf(catalog.Conflict, refusal, "gateway", name, "before its lease ends")
	}
	return catalog.Errorf(catalog.Conflict, refusal, "worker", name, "to keep its copies")
}
