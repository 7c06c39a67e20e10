package catalog

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// From command version 5 on, the catalog has what a recovery needs to continue the retention.

// CommitAges returns the last recorded lower bounds, or nil. The result must not be modified.
func (c *Catalog) CommitAges() *pb.CommitAges { return c.commitAges }

// NewCommitAgesEffect replaces CommitAges. It needs command version 5.
func NewCommitAgesEffect(ages *pb.CommitAges) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_RecordCommitAges{RecordCommitAges: ages}}
}
