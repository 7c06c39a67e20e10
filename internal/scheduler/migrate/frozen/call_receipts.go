package frozen

import (
	"cmp"
	"errors"
	"iter"
	"strings"

	"github.com/tidwall/btree"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file stores the first outcomes of API calls. calls.go has the rules.

const (
	// CallKeyBytes is the length of a receipt's key.
	CallKeyBytes = 16
	// maxOwnerReceipts is more than one call can have. Each owner has its own limits,
	// so that no publisher can displace another caller's receipts.
	maxOwnerReceipts = 1 << 18
	// Above maxOwnerTextBytes, the oldest refusals lose their texts, but still stand.
	maxOwnerTextBytes      = 32 << 20
	omittedRefusalText     = "the first attempt of the request was refused, with too many others to keep the reason: a dry run or a new call_id shows it"
	maxReceiptMessageBytes = 1024
)

// callReceipt is a pb.CallOutcome with the fields of its pb.Call. It is never modified.
type callReceipt struct {
	key, owner  string
	requestHash uint64
	errorCode   ErrorCode
	message     string
	change      uint64
	// sequence orders the receipts of one owner.
	sequence uint64
}

func (r *callReceipt) hasRefusalText() bool { return r.errorCode != 0 && r.message != "" }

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

// findReceipt returns nil if there is none.
func (c *callReceipts) findReceipt(key []byte) *callReceipt {
	receipt, _ := c.byKey.Get(&callReceipt{key: string(key)})
	return receipt
}

// addReceipt ignores a receipt without a key, or with one that is stored already.
func (c *callReceipts) addReceipt(receipt callReceipt) {
	if _, found := c.byKey.Get(&receipt); found || receipt.key == "" {
		return
	}
	if len(receipt.message) > maxReceiptMessageBytes {
		receipt.message = strings.ToValidUTF8(strings.Clone(receipt.message[:maxReceiptMessageBytes]), "")
	}
	c.lastSequence++
	receipt.sequence = c.lastSequence
	c.indexReceipt(&receipt)
	if c.ownerCounts[receipt.owner] > maxOwnerReceipts {
		c.removeOldest(c.byAge, receipt.owner)
	}
	for c.ownerTextBytes[receipt.owner] > maxOwnerTextBytes {
		shortened := *c.removeOldest(c.textsByAge, receipt.owner)
		shortened.message = ""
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

// inheritReceipts follows a restore, which must not let a late attempt repeat a call that it has undone.
func (c *callReceipts) inheritReceipts(replaced *callReceipts) {
	for earlier := range replaced.byAge.Scan {
		receipt := *earlier
		if receipt.errorCode == 0 && receipt.message == "" {
			receipt.errorCode, receipt.message = Conflict, "a restore has followed the first attempt of this call: to repeat it, use a new call_id"
		}
		c.addReceipt(receipt)
	}
}

func iterateCallReceiptRecords(byAge *btree.BTreeG[*callReceipt]) iter.Seq[*pb.CheckpointRecord] {
	return func(yield func(*pb.CheckpointRecord) bool) {
		byAge.Scan(func(receipt *callReceipt) bool {
			return yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_CallReceipt{CallReceipt: &pb.CallReceiptRecord{
				Call:    &pb.Call{ReceiptKey: []byte(receipt.key), RequestHash: receipt.requestHash, Owner: receipt.owner},
				Outcome: &pb.CallOutcome{ErrorCode: uint32(receipt.errorCode), Message: receipt.message, Change: receipt.change},
			}}})
		})
	}
}

func newCallReceipt(key []byte, call *pb.Call, outcome *pb.CallOutcome) callReceipt {
	return callReceipt{
		key: string(key), owner: call.GetOwner(), requestHash: call.GetRequestHash(),
		errorCode: ErrorCode(outcome.GetErrorCode()), message: strings.ToValidUTF8(outcome.GetMessage(), ""), change: outcome.GetChange(),
	}
}

// EncodeRefusal returns nil unless err is an *Error.
func EncodeRefusal(err error) *pb.CallOutcome {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return &pb.CallOutcome{ErrorCode: uint32(refusal.Code), Message: refusal.Message}
	}
	return nil
}

// DecodeRefusal returns nil for a success.
func DecodeRefusal(outcome *pb.CallOutcome) error {
	if outcome.GetErrorCode() == 0 {
		return nil
	}
	return &Error{Code: ErrorCode(outcome.GetErrorCode()), Message: cmp.Or(outcome.GetMessage(), omittedRefusalText)}
}
