package catalog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"strings"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file gives every attempt of an API call the outcome of the first, so that one
// which arrives late has no effect.

const (
	// CallKeyBytes is the length of a receipt's key.
	CallKeyBytes           = 16
	omittedRefusalText     = "the first attempt of the request was refused, with too many others to keep the reason: a dry run or a new call_id shows it"
	maxReceiptMessageBytes = 1024
)

// CheckClusterID refuses a call that expects another cluster. An empty ID expects none.
func (c *Catalog) CheckClusterID(expected string) error {
	if expected != "" && expected != c.clusterID {
		return Errorf(Conflict, "the call is for cluster %q, but the schedulers now run cluster %q, which has other snapshots and changes", expected, c.clusterID)
	}
	return nil
}

// GetLastAdministrativeCall returns pb.GetSettingsResponse.LastCall.
func (c *Catalog) GetLastAdministrativeCall() uint64 {
	var keyPrefix [8]byte
	c.calls.byAge.Descend(&callReceipt{sequence: math.MaxUint64}, func(last *callReceipt) bool {
		copy(keyPrefix[:], last.key)
		return false
	})
	return binary.BigEndian.Uint64(keyPrefix[:]) | 1
}

// FindOutcome returns the outcome that any effect of call would have: that of its first attempt, or
// the refusal of its cluster_id or previous_call.
func (c *Catalog) FindOutcome(call *pb.Call) (outcome Outcome, found bool) {
	if call == nil {
		return outcome, false
	}
	if err := c.CheckClusterID(call.GetClusterId()); err != nil {
		return Outcome{Err: err}, true
	}
	earlier, found := c.calls.byKey.Get(&callReceipt{key: string(call.GetReceiptKey())})
	switch previous := call.GetPreviousCall(); {
	case found && earlier.requestHash != call.GetRequestHash():
		outcome.Err = Errorf(AlreadyExists, "the call_id was used for another request: use a new one for each call")
	case found:
		outcome = Outcome{IsRepeated: true, Claim: earlier.message, Err: DecodeRefusal(earlier.toRecord().GetOutcome())}
		if earlier.change != 0 {
			outcome.Change, outcome.Err = c.GetChange(earlier.change)
		}
	case previous != 0 && previous != c.GetLastAdministrativeCall():
		// This refusal is permanent without a receipt, which would in turn refuse each concurrent call.
		return Outcome{Err: Errorf(AlreadyExists, "another administrative call has followed previous_call: %s", nodeprotocol.CallOrderRemedy)}, true
	}
	return outcome, found
}

// recordCallOutcome stores no refusal that a later attempt may overcome.
func (c *Catalog) recordCallOutcome(call *pb.Call, outcome Outcome) (isStored bool) {
	if len(call.GetReceiptKey()) == 0 {
		return false
	}
	stored := cmp.Or(EncodeRefusal(outcome.Err), &pb.CallOutcome{Change: outcome.Change.GetId(), Message: outcome.Claim})
	if code := ErrorCode(stored.GetErrorCode()); code == Unavailable || code == Stale {
		return false
	}
	c.calls.addReceipt(call, stored, c.limits)
	return true
}

// callReceipt mirrors pb.CallReceipt. It is never modified.
type callReceipt struct {
	key, owner  string
	requestHash uint64
	errorCode   ErrorCode
	message     string
	conflict    *pb.Conflict
	change      uint64
	// sequence orders the receipts of one owner.
	sequence uint64
}

func (r *callReceipt) hasRefusalText() bool { return r.errorCode != 0 && r.message != "" }

func (r *callReceipt) toRecord() *pb.CallReceipt {
	return &pb.CallReceipt{
		Call:    &pb.Call{ReceiptKey: []byte(r.key), RequestHash: r.requestHash, Owner: r.owner},
		Outcome: &pb.CallOutcome{ErrorCode: uint32(r.errorCode), Message: r.message, Change: r.change, Conflict: r.conflict},
	}
}

type callReceipts struct {
	byKey, byAge *btree.BTreeG[*callReceipt]
	// textsByAge is the part of byAge that has the text of a refusal.
	textsByAge                  *btree.BTreeG[*callReceipt]
	ownerCounts, ownerTextBytes map[string]int
	lastSequence                uint64
}

func newCallReceipts() callReceipts {
	isOlder := func(a, b *callReceipt) bool {
		return a.owner < b.owner || a.owner == b.owner && a.sequence < b.sequence
	}
	return callReceipts{
		byKey:          btree.NewBTreeGOptions(func(a, b *callReceipt) bool { return a.key < b.key }, btree.Options{NoLocks: true}),
		byAge:          btree.NewBTreeGOptions(isOlder, btree.Options{NoLocks: true}),
		textsByAge:     btree.NewBTreeGOptions(isOlder, btree.Options{NoLocks: true}),
		ownerCounts:    map[string]int{},
		ownerTextBytes: map[string]int{},
	}
}

// addReceipt requires a key that is not yet stored.
func (c *callReceipts) addReceipt(call *pb.Call, outcome *pb.CallOutcome, limits limits) {
	message := outcome.GetMessage()
	c.lastSequence++
	receipt := &callReceipt{
		key: string(call.GetReceiptKey()), owner: call.GetOwner(), requestHash: call.GetRequestHash(), sequence: c.lastSequence,
		errorCode: ErrorCode(outcome.GetErrorCode()), conflict: outcome.GetConflict(), change: outcome.GetChange(),
		message: strings.ToValidUTF8(strings.Clone(message[:min(len(message), maxReceiptMessageBytes)]), ""),
	}
	c.indexReceipt(receipt)
	if c.ownerCounts[receipt.owner] > limits.ownerReceipts {
		c.removeOldest(c.byAge, receipt.owner)
	}
	for c.ownerTextBytes[receipt.owner] > limits.ownerTextBytes {
		shortened := *c.removeOldest(c.textsByAge, receipt.owner)
		shortened.message, shortened.conflict = "", nil
		c.indexReceipt(&shortened)
	}
}

func (c *callReceipts) indexReceipt(receipt *callReceipt) {
	c.byKey.Set(receipt)
	c.byAge.Set(receipt)
	c.ownerCounts[receipt.owner]++
	if receipt.hasRefusalText() {
		c.textsByAge.Set(receipt)
		c.ownerTextBytes[receipt.owner] += len(receipt.message)
	}
}

// removeOldest removes from every index the first receipt that owner has in candidates. There must be one.
func (c *callReceipts) removeOldest(candidates *btree.BTreeG[*callReceipt], owner string) (oldest *callReceipt) {
	candidates.Ascend(&callReceipt{owner: owner}, func(first *callReceipt) bool { oldest = first; return false })
	c.byKey.Delete(oldest)
	c.byAge.Delete(oldest)
	c.ownerCounts[owner]--
	if oldest.hasRefusalText() {
		c.textsByAge.Delete(oldest)
		c.ownerTextBytes[owner] -= len(oldest.message)
	}
	return oldest
}

// EncodeRefusal returns nil unless err is an *Error.
func EncodeRefusal(err error) *pb.CallOutcome {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return &pb.CallOutcome{ErrorCode: uint32(refusal.Code), Message: strings.ToValidUTF8(refusal.Message, ""), Conflict: refusal.Conflict}
	}
	return nil
}

// DecodeRefusal returns nil for a success.
func DecodeRefusal(outcome *pb.CallOutcome) error {
	if outcome.GetErrorCode() == 0 {
		return nil
	}
	return &Error{Code: ErrorCode(outcome.GetErrorCode()), Message: cmp.Or(outcome.GetMessage(), omittedRefusalText), Conflict: outcome.GetConflict()}
}
