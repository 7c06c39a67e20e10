package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file answers a request that repeats an idempotency key, while the history has its change.

const maxIdempotencyKeyLength = 512

// idempotencyReceipt mirrors pb.IdempotencyReceipt.
type idempotencyReceipt struct{ keyHigh, keyLow, requestHash, change uint64 }

func compareReceiptKeys(a, b idempotencyReceipt) int {
	return cmp.Or(cmp.Compare(a.keyHigh, b.keyHigh), cmp.Compare(a.keyLow, b.keyLow))
}

// findReceipt finds nothing for a nil message.
func (h *changeHistory) findReceipt(message *pb.IdempotencyReceipt) (idempotencyReceipt, bool) {
	if message == nil {
		return idempotencyReceipt{}, false
	}
	return h.receiptsByKey.Get(idempotencyReceipt{keyHigh: message.GetKeyHigh(), keyLow: message.GetKeyLow()})
}

func (h *changeHistory) addReceipt(message *pb.IdempotencyReceipt, changeID uint64, limits limits) {
	receipt := idempotencyReceipt{message.GetKeyHigh(), message.GetKeyLow(), message.GetRequestHash(), changeID}
	h.receiptsByKey.Set(receipt)
	h.receiptsByChange.Set(receipt)
	// Identical requests can give one pending change any number of keys.
	if h.receiptsByKey.Len() > limits.idempotencyReceipts {
		oldest, _ := h.receiptsByChange.PopMin()
		h.receiptsByKey.Delete(oldest)
	}
}

func (h *changeHistory) removeReceipts(changeID uint64) {
	var receipts []idempotencyReceipt
	h.receiptsByChange.Ascend(idempotencyReceipt{change: changeID}, func(receipt idempotencyReceipt) bool {
		if receipt.change == changeID {
			receipts = append(receipts, receipt)
		}
		return receipt.change == changeID
	})
	for _, receipt := range receipts {
		h.receiptsByChange.Delete(receipt)
		h.receiptsByKey.Delete(receipt)
	}
}

// CheckIdempotencyKeyLength takes a length in bytes.
func CheckIdempotencyKeyLength(length int) error {
	if length > maxIdempotencyKeyLength {
		return Errorf(Invalid, "the idempotency key has %d bytes, expected at most %d", length, maxIdempotencyKeyLength)
	}
	return nil
}

// FindRepetition returns the change of the request's idempotency key. Both results are nil if the key is empty or new.
func (c *Catalog) FindRepetition(request *pb.ChangeRequest) (*pb.Change, error) {
	if request.GetWriter() != nil {
		return c.findWriterRepetition(request)
	}
	key := request.GetIdempotencyKey()
	if err := CheckIdempotencyKeyLength(len(key)); err != nil {
		return nil, err
	}
	earlier, found := c.history.findReceipt(newIdempotencyReceipt(request))
	if !found && key != "" && request.GetIdempotencyHash() != 0 && len(request.GetAdd()) > 0 {
		// v0.2.0 gave the first change of an import the same kind of key and hash as the others.
		request = &pb.ChangeRequest{
			Dataset: request.GetDataset(), Add: request.GetAdd(), Replace: request.GetReplace(), NewObjects: request.GetNewObjects(),
			IdempotencyKey: fmt.Sprintf("%s/%d", key, request.GetAdd()[0].GetStart()),
		}
		earlier, found = c.history.findReceipt(newIdempotencyReceipt(request))
	}
	if !found {
		return nil, nil
	}
	// Earlier releases stored hashes of fewer inputs.
	matchesRequest := func(inputs hashInputs) bool { return earlier.requestHash == hashRequest(request, inputs) }
	if !slices.ContainsFunc([]hashInputs{{false, true}, {true, true}, {false, false}, {true, false}}, matchesRequest) {
		return nil, Errorf(AlreadyExists, "idempotency key %q was used for change %d, which has other contents", key, earlier.change)
	}
	if dataset := c.Dataset(request.GetDataset()); dataset.IsZero() || earlier.change <= max(dataset.previousDeletion, dataset.deletedBy) {
		return nil, Errorf(AlreadyExists, "idempotency key %q was used for change %d, before dataset %q was deleted", key, earlier.change, request.GetDataset())
	}
	return c.GetChange(earlier.change)
}

// newIdempotencyReceipt returns nil for a request without a key.
func newIdempotencyReceipt(request *pb.ChangeRequest) *pb.IdempotencyReceipt {
	if request.GetWriter() != nil {
		return newWriterReceipt(request)
	} else if request.GetIdempotencyKey() == "" {
		return nil
	}
	// The URLs of new objects are left out, because a rerun uploads a collected object to a new one.
	inputs := hashInputs{includesURLs: !request.GetNewObjects(), includesFormats: true}
	return newReceipt([]byte(request.GetDataset()+"\x00"+request.GetIdempotencyKey()), hashRequest(request, inputs))
}

func newReceipt(keyText []byte, requestHash uint64) *pb.IdempotencyReceipt {
	key := hashText(keyText)
	return &pb.IdempotencyReceipt{
		KeyHigh: binary.BigEndian.Uint64(key[:]), KeyLow: binary.BigEndian.Uint64(key[8:]), RequestHash: requestHash,
	}
}

// hashInputs selects the optional inputs of hashRequest.
type hashInputs struct{ includesURLs, includesFormats bool }

// hashRequest returns a hash that is stored, so its inputs never change.
func hashRequest(request *pb.ChangeRequest, inputs hashInputs) uint64 {
	if stated := request.GetIdempotencyHash(); stated != 0 {
		return stated
	}
	hash := fnv.New64a()
	var buffer []byte
	writeFields := func(text string, numbers ...int64) {
		buffer = append(buffer[:0], text...)
		for _, number := range numbers {
			buffer = binary.BigEndian.AppendUint64(buffer, uint64(number))
		}
		_, _ = hash.Write(buffer) // A hash never fails.
	}
	for _, chunk := range request.GetAdd() {
		objectURL := chunk.GetUrl()
		if inputs.includesFormats {
			objectURL = trimUploadName(objectURL)
		}
		if inputs.includesURLs {
			writeFields(objectURL)
		}
		if inputs.includesFormats {
			writeFields("format", int64(chunk.GetFormat()))
		}
		writeFields(chunk.GetSha256(), chunk.GetStart(), chunk.GetEnd(), chunk.GetSize())
	}
	for _, keys := range request.GetReplace() {
		writeFields("replace", keys.GetStart(), keys.GetEnd())
	}
	if id := request.GetRevertChange(); id != 0 {
		writeFields("revert", int64(id))
	}
	return hash.Sum64()
}
