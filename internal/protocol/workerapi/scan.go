package workerapi

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The path and the limits of a scan request. Its body is a pb.ScanRequest.
const (
	ScanPath = "/v1/scans"
	// TargetsParameter is a pb.ScanTargets, in unpadded URL-safe Base64.
	TargetsParameter   = "targets"
	MaxScanTargetCount = 32
	MaxScanBodySize    = 16 << 20
	// ScanAnswerHeaderSize covers the target's position and the answer's size, as big-endian 32-bit integers.
	ScanAnswerHeaderSize = 8
)

func encodeScanTargets(targets []*pb.ScanTarget) string {
	encoded, _ := proto.Marshal(&pb.ScanTargets{Targets: targets}) // It has only integers.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func decodeScanTargets(text string) ([]*pb.ScanTarget, error) {
	var decoded pb.ScanTargets
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		err = proto.Unmarshal(encoded, &decoded)
	}
	if count := len(decoded.Targets); err != nil || count == 0 || count > MaxScanTargetCount {
		return nil, fmt.Errorf(
			"invalid %s %.40q: expected 1 to %d encoded targets",
			TargetsParameter,
			text,
			MaxScanTargetCount,
		)
	}
	return decoded.Targets, nil
}

// EncodeScanAnswer returns one element of a response, which has one for each target, in any order.
func EncodeScanAnswer(position int, answer *pb.ScanAnswer) ([]byte, error) {
	size := proto.Size(answer)
	header := binary.BigEndian.AppendUint32(make([]byte, 0, ScanAnswerHeaderSize+size), uint32(position))
	return proto.MarshalOptions{
		UseCachedSize: true,
	}.MarshalAppend(
		binary.BigEndian.AppendUint32(header, uint32(size)),
		answer,
	)
}

// ReadScanAnswerHeader precedes the read of size bytes of a pb.ScanAnswer.
func ReadScanAnswerHeader(body io.Reader) (position int, size int64, _ error) {
	var header [ScanAnswerHeaderSize]byte
	_, err := io.ReadFull(body, header[:])
	return int(binary.BigEndian.Uint32(header[:])), int64(binary.BigEndian.Uint32(header[4:])), err
}
