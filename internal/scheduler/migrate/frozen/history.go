package frozen

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/fnv"
	"path"
	"slices"

	"github.com/tidwall/btree"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// changeHistory remembers ended changes. Receipts, outcomes, tombstones and deletions are never
// removed, because a retry may come at any time. The first two take about 100 bytes
// a change, and a tombstone has 48 bytes.
type changeHistory struct {
	receipts   *btree.BTreeG[receipt]
	outcomes   *btree.Map[uint64, outcome]
	recent     *btree.Map[uint64, changeDetails]
	tombstones *btree.BTreeG[tombstone]
	// deletions is by change ID.
	deletions *btree.Map[uint64, deletion]
	// recentBytes is the encoded size of recent.
	recentBytes int
	// recentRanges indexes the bounds of recent. A clone does not have it.
	recentRanges rangeIndex
}

// receipt maps a hash of the dataset and the idempotency key to a change.
type receipt struct {
	keyHigh, keyLow uint64
	requestHash     uint64
	change          uint64
}

type outcome struct {
	dataset *Dataset
	state   pb.ChangeState
	// number is the snapshot of a visible change, or the successor of a superseded one.
	number uint64
}

func newChangeHistory() changeHistory {
	isLess := func(a, b receipt) bool {
		return a.keyHigh < b.keyHigh || (a.keyHigh == b.keyHigh && a.keyLow < b.keyLow)
	}
	return changeHistory{
		receipts:   btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}),
		outcomes:   &btree.Map[uint64, outcome]{},
		recent:     &btree.Map[uint64, changeDetails]{},
		deletions:  &btree.Map[uint64, deletion]{},
		tombstones: btree.NewBTreeGOptions(func(a, b tombstone) bool { return bytes.Compare(a.key[:], b.key[:]) < 0 }, btree.Options{NoLocks: true}),
	}
}

// clone is copy-on-write, and takes constant time.
func (h *changeHistory) clone() changeHistory {
	return changeHistory{h.receipts.Copy(), h.outcomes.Copy(), h.recent.Copy(), h.tombstones.Copy(), h.deletions.Copy(), h.recentBytes, rangeIndex{}}
}

func (h *changeHistory) recordOutcome(dataset *Dataset, status *pb.Change) {
	h.outcomes.Set(status.GetId(), outcome{dataset, status.GetState(), max(status.GetSnapshot(), status.GetSupersededBy())})
}

func (o outcome) toProto(id uint64) *pb.Change {
	status := &pb.Change{Id: id, Dataset: o.dataset.Name, State: o.state}
	if o.state == pb.ChangeState_CHANGE_STATE_SUPERSEDED {
		status.SupersededBy = o.number
	} else {
		status.Snapshot = o.number
	}
	return status
}

// hashInputs selects the optional inputs of hashRequest.
type hashInputs struct{ includesURLs, includesFormats bool }

// selectHashInputs leaves out the URLs of new objects, because a rerun uploads a collected object to a
// new one. Command version 2 leaves out all URLs, and versions below 3 the formats.
func (s *State) selectHashInputs(request *pb.ChangeRequest) hashInputs {
	return hashInputs{includesURLs: !s.HasVersion2() || (s.HasVersion3() && !request.GetNewObjects()), includesFormats: s.HasVersion3()}
}

// matchesRequest does not know with which inputs the receipt was stored.
func (r receipt) matchesRequest(request *pb.ChangeRequest) bool {
	return slices.ContainsFunc([]hashInputs{{false, true}, {true, true}, {false, false}, {true, false}},
		func(inputs hashInputs) bool { return r.requestHash == hashRequest(request, inputs) })
}

func newReceipt(dataset, idempotencyKey string, requestHash uint64) receipt {
	key := sha256.Sum256([]byte(dataset + "\x00" + idempotencyKey))
	return receipt{keyHigh: binary.BigEndian.Uint64(key[:]), keyLow: binary.BigEndian.Uint64(key[8:]), requestHash: requestHash}
}

// hashRequest returns a hash that is stored, so its inputs never change.
func hashRequest(request *pb.ChangeRequest, inputs hashInputs) uint64 {
	contents := fnv.New64a()
	var buffer []byte
	write := func(text string, numbers ...int64) {
		buffer = append(buffer[:0], text...)
		for _, number := range numbers {
			buffer = binary.BigEndian.AppendUint64(buffer, uint64(number))
		}
		_, _ = contents.Write(buffer) // A hash never fails.
	}
	for _, chunk := range request.GetAdd() {
		objectURL := chunk.GetUrl()
		if inputs.includesFormats && HasUploadName(objectURL) {
			// A rerun's upload can have another generation and token.
			objectURL, _ = path.Split(objectURL)
		}
		if inputs.includesURLs {
			write(objectURL)
		}
		if inputs.includesFormats {
			write("format", int64(chunk.GetFormat()))
		}
		write(chunk.GetSha256(), chunk.GetStart(), chunk.GetEnd(), chunk.GetSize())
	}
	for _, keys := range request.GetReplace() {
		write("replace", keys.GetStart(), keys.GetEnd())
	}
	if id := request.GetRevertChange(); id != 0 {
		write("revert", int64(id))
	}
	return contents.Sum64()
}

// GetChange returns a new message with the committed status of a change. Of a
// change that ended long ago, only the outcome is known.
func (s *State) GetChange(id uint64) (*pb.Change, error) {
	if change := s.PendingChange(id); change != nil {
		return change.toProto(), nil
	}
	if details, found := s.history.recent.Get(id); found {
		return details.decode().GetStatus(), nil
	}
	if ending, found := s.history.outcomes.Get(id); found {
		return ending.toProto(id), nil
	}
	return nil, Errorf(NotFound, "change %d does not exist", id)
}
