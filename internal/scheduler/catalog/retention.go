package catalog

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// From command version 5 on, the catalog has what a recovery needs to continue the retention.

// HistoryStart is a snapshot from which on the versions give the chunks of every snapshot. It is zero below command version 5.
func (c *Catalog) HistoryStart() uint64 { return c.historyStart }

func (c *Catalog) raiseHistoryStart(number uint64) {
	if c.commandVersion >= 5 {
		c.historyStart = max(c.historyStart, number)
	}
}

// EndHistory makes the snapshots before this epoch unreadable. Like InheritUploads, it has no record.
func (c *Catalog) EndHistory() { c.raiseHistoryStart(c.epochStart) }

// CommitAges returns the last recorded lower bounds, or nil. The result must not be modified.
func (c *Catalog) CommitAges() *pb.CommitAges { return c.commitAges }

// NewCommitAgesEffect replaces CommitAges. It needs command version 5.
func NewCommitAgesEffect(ages *pb.CommitAges) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_RecordCommitAges{RecordCommitAges: ages}}
}
