package catalog

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/usage"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Ledger returns the closed usage, which only Apply may modify.
func (c *Catalog) Ledger() usage.Ledger { return c.ledger }

// ServedBatches returns the last batch of each gateway process whose bytes the ledger may have. The result must not be modified.
func (c *Catalog) ServedBatches() []*pb.ServedBatch { return c.servedBatches }

// NewUsageEffect adds the periods of accounts to the ledger.
func NewUsageEffect(accounts []*pb.UsageAccount) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_RecordUsage{RecordUsage: &pb.RecordUsage{Accounts: accounts}}}
}

func (c *Catalog) applyRecordUsage(effect *pb.RecordUsage) {
	resolution := usage.GetResolution(c.commit.UnixMilliseconds / 1000)
	for _, account := range effect.GetAccounts() {
		c.ledger.AddAccount(account, resolution)
	}
	c.ledger.EvictAccounts(c.limits.usageAccounts, resolution)
	c.servedBatches = usage.MergeBatches(c.servedBatches, effect.GetServedBatches())
}
