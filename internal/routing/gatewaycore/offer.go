package gatewaycore

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// offer is a snapshot that may spare the next stream a full transfer: a stored one, or the pages
// of an interrupted transfer. No rule relies on it before a scheduler has accepted it.
type offer struct {
	snapshot  *snapshot.Snapshot
	pageCount uint32
}

// OfferSnapshot takes the last snapshot of an earlier process, or nil. It must precede the first stream.
func (c *Core) OfferSnapshot(stored *snapshot.Snapshot) { c.offer = offer{snapshot: stored} }

func (o offer) toProto() *pb.SnapshotOffer {
	if o.snapshot == nil {
		return nil
	}
	return &pb.SnapshotOffer{Number: o.snapshot.Number(), Checksum: o.snapshot.CombinedChecksum(), PageCount: o.pageCount}
}

// getTransferNumber returns pb.GatewayReport.TransferNumber.
func (o offer) getTransferNumber() uint64 {
	if o.pageCount == 0 {
		return 0
	}
	return o.snapshot.Number()
}

func (c *Core) receiveAcceptedOffer(accepted *pb.SnapshotOffer, now time.Duration) error {
	if c.offer.pageCount > 0 || !proto.Equal(accepted, c.offer.toProto()) {
		return fmt.Errorf("scheduler accepted snapshot %d, which was not offered", accepted.GetNumber())
	}
	c.AdoptSnapshot(c.offer.snapshot, now)
	return nil
}
