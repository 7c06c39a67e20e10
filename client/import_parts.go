package client

import (
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// omitExcessParts returns the chunks without parts if the leader would ignore so many. They take 20 times the other bytes of a request.
func omitExcessParts(chunks []*pb.ChunkSpec) []*pb.ChunkSpec {
	partCount := 0
	for _, chunk := range chunks {
		partCount += len(chunk.GetParts())
	}
	if partCount <= parts.MaxCountInChange {
		return chunks
	}
	reduced := make([]*pb.ChunkSpec, len(chunks))
	for index, chunk := range chunks {
		reduced[index] = proto.CloneOf(chunk)
		reduced[index].Parts, reduced[index].PartsDigest = nil, ""
	}
	return reduced
}
