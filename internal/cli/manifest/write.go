package manifest

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// WriteRecord writes chunk as one line of JSON, in one write.
func WriteRecord(output io.Writer, chunk *pb.ChunkSpec) error {
	var schemaHash, checksum string
	if chunk.OriginChecksum != 0 {
		checksum = fmt.Sprintf("%016x", chunk.OriginChecksum)
	}
	if chunk.SchemaHash != 0 {
		schemaHash = fmt.Sprintf("%016x", chunk.SchemaHash)
	}
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(struct {
		Start         int64    `json:"start"`
		End           int64    `json:"end"`
		URL           string   `json:"url"`
		Size          int64    `json:"size"`
		SHA256        string   `json:"sha256"`
		BLAKE3        string   `json:"blake3"`
		Format        string   `json:"format"`
		SchemaHash    string   `json:"schema_hash,omitempty"`
		ValidatedKeys string   `json:"validated_keys,omitempty"`
		PatchURL      string   `json:"patch_url,omitempty"`
		PatchSize     int64    `json:"patch_size,omitempty"`
		BaseSHA256    []string `json:"base_sha256,omitempty"`
		Checksum      string   `json:"origin_checksum,omitempty"`
		Tables        string   `json:"table_summaries,omitempty"`
		PartHashes    string   `json:"part_hashes,omitempty"`
		PartClaims    string   `json:"part_claims,omitempty"`
		PartsDigest   string   `json:"parts_digest,omitempty"`
	}{
		chunk.Start, chunk.End, chunk.Url, chunk.Size, chunk.Sha256, chunk.Root, format.GetName(chunk.Format), schemaHash, chunk.ValidatedKeys,
		chunk.Patch.GetUrl(), chunk.Patch.GetSize(), chunk.Patch.GetBaseSha256(), checksum,
		format.EncodeTables(chunk.Tables), formatParts(chunk), formatPartClaims(chunk), chunk.PartsDigest,
	})
}
