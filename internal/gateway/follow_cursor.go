package gateway

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
)

// followCursor is the state of a followed stream after a batch. It refers to no state of a gateway.
type followCursor struct {
	// clusterHash and createdAt identify the cluster and the dataset's creation.
	clusterHash, createdAt uint64
	// The client has the rows of snapshot in [from, nextKey). fingerprint is the dataset's in that snapshot.
	snapshot, fingerprint uint64
	from, nextKey         int64
	// reachedKey is at least nextKey. The stream does not wait at a gap below it.
	reachedKey int64
}

const followCursorFormatVersion = 2

// appendEncoded ends with a checksum that also covers the dataset's name.
func (c followCursor) appendEncoded(text []byte, dataset string) []byte {
	data := append(make([]byte, 0, 128), followCursorFormatVersion)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, c.clusterHash), c.fingerprint)
	data = binary.AppendUvarint(binary.AppendUvarint(data, c.createdAt), c.snapshot)
	for _, key := range [...]int64{c.from, c.nextKey, c.reachedKey} {
		data = binary.AppendVarint(data, key)
	}
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(append(data, dataset...)))
	return base64.RawURLEncoding.AppendEncode(text, data)
}

func decodeFollowCursor(text, dataset string) (c followCursor, _ error) {
	const fixedSize = 1 + 2*8
	data, _ := base64.RawURLEncoding.DecodeString(text) // The comparison below detects every error.
	if len(data) > fixedSize {
		c.clusterHash, c.fingerprint = binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint64(data[1+8:])
		data = data[fixedSize:]
		for _, number := range []*uint64{&c.createdAt, &c.snapshot} {
			var size int
			*number, size = binary.Uvarint(data)
			data = data[max(size, 0):]
		}
		for _, key := range []*int64{&c.from, &c.nextKey, &c.reachedKey} {
			var size int
			*key, size = binary.Varint(data)
			data = data[max(size, 0):]
		}
	}
	if string(c.appendEncoded(nil, dataset)) != text || c.from > c.nextKey || c.nextKey > c.reachedKey {
		return c, newProblem(codeInvalidCursor,
			"invalid cursor %.200q: expected that of a marker with status 206 of dataset %q", text, dataset)
	}
	return c, nil
}
