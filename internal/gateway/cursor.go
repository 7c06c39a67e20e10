package gateway

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
)

const cursorFormatVersion = 1

// cursor is the rest of a chunk listing. It refers to no state of a gateway, so any gateway can continue it.
type cursor struct {
	ClusterID string
	Snapshot  uint64
	Dataset   string
	// Table is the parameter table, which each page must repeat.
	Table    string
	From, To int64
}

// cursorRecord is the binary form. The checksum also covers the dataset name, the cluster ID and the table: it
// detects a damaged or misdirected cursor, which would silently skip chunks.
type cursorRecord struct {
	FormatVersion uint8
	Snapshot      uint64
	From, To      int64
}

func (c cursor) encode() string {
	// Append fails only for a type without a fixed size.
	data, _ := binary.Append(nil, binary.BigEndian, cursorRecord{cursorFormatVersion, c.Snapshot, c.From, c.To})
	checksum := crc32.Update(crc32.ChecksumIEEE(data), crc32.IEEETable, []byte(c.Dataset+c.ClusterID+c.Table))
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, checksum))
}

func decodeCursor(text, dataset, table, clusterID string) (cursor, error) {
	var record cursorRecord
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		_, err = binary.Decode(data, binary.BigEndian, &record)
	}
	decoded := cursor{ClusterID: clusterID, Snapshot: record.Snapshot, Dataset: dataset, Table: table, From: record.From, To: record.To}
	if err != nil || decoded.encode() != text {
		return cursor{}, newProblem(codeInvalidCursor, "invalid cursor %q: expected the next_cursor of a listing of dataset %q in this cluster, with the same parameter table", text, dataset)
	}
	return decoded, nil
}
