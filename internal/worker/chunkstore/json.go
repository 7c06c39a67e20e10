package chunkstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
)

// checksumKey starts the last member of a JSON object: the CRC-32C of the bytes before it.
const checksumKey = `,"crc32c":`

func appendJSONChecksum(prefix []byte) []byte {
	return fmt.Appendf(nil, "%s%s%d}", prefix, checksumKey, crc32.Checksum(prefix, castagnoli))
}

// EncodeJSON encodes a struct that has at least one member, and adds a checksum.
func EncodeJSON(value any) ([]byte, error) {
	data, err := json.Marshal(value)
	return appendJSONChecksum(bytes.TrimSuffix(data, []byte("}"))), err
}

// DecodeJSON is the inverse of EncodeJSON. It accepts an object without a checksum, as earlier releases wrote it.
func DecodeJSON(data []byte, value any) error {
	prefix, _, hasChecksum := bytes.Cut(data, []byte(checksumKey))
	if hasChecksum && !bytes.Equal(bytes.TrimSpace(data), appendJSONChecksum(prefix)) {
		return errors.New("the file is damaged: checksum mismatch")
	}
	return json.Unmarshal(data, value)
}
