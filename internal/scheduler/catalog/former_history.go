package catalog

import (
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// From command version 5 on, this file tells which snapshots of earlier epochs the versions still describe.
//
// Each record has the number that its command takes or would take, and records are in the order of those numbers.
// So an archive with a record of number N+1 has every publication up to N, whatever it lacks after that record.

// maxFormerEpochs bounds the result of ListFormerHistory, which every delta repeats.
const maxFormerEpochs = 64

// CompleteNumber is the highest snapshot of which the catalog is known to have every record.
func (c *Catalog) CompleteNumber() uint64 { return c.completeNumber }

// HistoryStart is a snapshot from which on no visible version has expired.
func (c *Catalog) HistoryStart() uint64 { return c.historyStart }

// NewHistoryStartEffect raises HistoryStart to at least number. It needs command version 5.
func NewHistoryStartEffect(number uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_RaiseHistoryStart{RaiseHistoryStart: number}}
}

func (c *Catalog) raiseHistoryStart(number uint64) {
	if c.commandVersion >= 5 {
		c.historyStart = max(c.historyStart, number)
	}
}

// ListFormerHistory returns pb.SnapshotDelta.FormerHistory.
func (c *Catalog) ListFormerHistory() (ranges []*pb.NumberRange) {
	for _, end := range c.epochEnds[max(len(c.epochEnds)-maxFormerEpochs, 0):] {
		if first := max(end.GetEpochStart(), c.historyStart, 1); first <= end.GetArchivedNumber() {
			ranges = append(ranges, &pb.NumberRange{First: first, Last: end.GetArchivedNumber()})
		}
	}
	return ranges
}
