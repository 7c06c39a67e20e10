package generation

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Position is a point in a History. Only schedulers decode it: other nodes store its encoding, and return that.
type Position struct {
	// LineageID and SealID are those of the last seal up to Sequence.
	LineageID, SealID uint64
	// Sequence is that of a record, and Hash covers all records up to it.
	Sequence, Hash uint64
	// Number is a committed snapshot number, whose generation was reserved up to Sequence.
	Number uint64
}

const (
	positionVersion = 1
	macLength       = 16
)

// ErrNotAuthentic means that no scheduler with this key and cluster ID has issued a position.
var ErrNotAuthentic = errors.New("the position is not authentic")

// ParsePosition reverses ToProto.
func ParsePosition(message *pb.Position) Position {
	return Position{
		LineageID: message.GetLineageId(), SealID: message.GetSealId(),
		Sequence: message.GetSequence(), Hash: message.GetHash(), Number: message.GetNumber(),
	}
}

// ToProto returns the form in which schedulers exchange and store a position.
func (p Position) ToProto() *pb.Position {
	return &pb.Position{LineageId: p.LineageID, SealId: p.SealID, Sequence: p.Sequence, Hash: p.Hash, Number: p.Number}
}

// Encode returns a version byte, the fields in big-endian order, and an HMAC-SHA-256 of those and clusterID.
// key derives from the CA.
func (p Position) Encode(key []byte, clusterID string) []byte {
	encoded, _ := binary.Append([]byte{positionVersion}, binary.BigEndian, p) // Position has a fixed size.
	return append(encoded, computeMAC(key, clusterID, encoded)...)
}

// DecodePosition returns the receiver of Position.Encode. Its error matches ErrNotAuthentic.
func DecodePosition(encoded, key []byte, clusterID string) (position Position, err error) {
	length := 1 + binary.Size(position)
	if len(encoded) != length+macLength || encoded[0] != positionVersion {
		return Position{}, fmt.Errorf(
			"%w: expected %d bytes of version %d, and got %d",
			ErrNotAuthentic,
			length+macLength,
			positionVersion,
			len(encoded),
		)
	}
	if !hmac.Equal(encoded[length:], computeMAC(key, clusterID, encoded[:length])) {
		return Position{}, ErrNotAuthentic
	}
	_, err = binary.Decode(encoded[1:], binary.BigEndian, &position)
	return position, err
}

func computeMAC(key []byte, clusterID string, fields []byte) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write(fields)
	hash.Write([]byte(clusterID))
	return hash.Sum(nil)[:macLength]
}
