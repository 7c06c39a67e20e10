package streams

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The history holds the deltas of the retention, and older ones up to a quarter of the bytes of a
// full snapshot. It never exceeds that snapshot, which a gateway would get faster. Neither limit is below minHistoryBytes.
const (
	minHistoryBytes         = 4 << 20
	historyBytesPerVersion  = 20
	snapshotBytesPerVersion = 82
	// historyEntryBytes stands for the cost of keeping and sending one more message.
	historyEntryBytes = 128
)

// DeltaHistory holds the recent deltas for gateways that reconnect or restart.
type DeltaHistory struct {
	// updates are encoded pb.GatewayUpdate messages, whose elements are never modified. Each applies to its element of bases.
	updates   [][]byte
	bases     []snapshotIdentity
	byteCount int
}

type snapshotIdentity struct{ number, checksum uint64 }

func identifySnapshot(s snapshot.Outline) snapshotIdentity {
	return snapshotIdentity{s.Number(), s.CombinedChecksum()}
}

// AddDelta returns the encoded update from base to next, or nil if it is too large to be kept.
func (h *DeltaHistory) AddDelta(base, next snapshot.Outline, delta *pb.SnapshotDelta, expiredNumber uint64) []byte {
	getLimit := func(baseNumber uint64) int {
		if baseNumber < expiredNumber {
			return max(minHistoryBytes, historyBytesPerVersion*next.VersionCount())
		}
		return max(minHistoryBytes, snapshotBytesPerVersion*next.VersionCount())
	}
	encoded, err := proto.Marshal(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: delta}})
	if err != nil || len(encoded)+historyEntryBytes > getLimit(base.Number()) {
		*h = DeltaHistory{}
		return nil
	}
	h.updates, h.bases = append(h.updates, encoded), append(h.bases, identifySnapshot(base))
	for h.byteCount += len(encoded) + historyEntryBytes; h.byteCount > getLimit(h.bases[0].number); h.updates, h.bases = h.updates[1:], h.bases[1:] {
		h.byteCount -= len(h.updates[0]) + historyEntryBytes
	}
	return encoded
}

// FindDeltas returns the deltas that follow snapshot `number`, if they are all kept, and that
// snapshot's checksum. newest is the result of the last delta.
func (h *DeltaHistory) FindDeltas(newest snapshot.Outline, number uint64) (updates [][]byte, checksum uint64, found bool) {
	if number == newest.Number() {
		return nil, newest.CombinedChecksum(), true
	}
	index, found := slices.BinarySearchFunc(h.bases, number, func(base snapshotIdentity, number uint64) int { return cmp.Compare(base.number, number) })
	if !found || number == 0 {
		return nil, 0, false
	}
	return h.updates[index:], h.bases[index].checksum, true
}
