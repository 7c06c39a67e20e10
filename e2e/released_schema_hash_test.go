package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// durationSchema is pyarrow's serialization of valueRow with duration("ns").
const durationSchema = "/////7AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABIAAAABAAAAND///8AAAESEAAAABwAAAAEAAAAAAAAAAUAAAB2YWx1ZQAGAAgABgAGAAAAAAADABAAFAAIAAYABwAMAAAAEAAQAAAAAAABAhAAAAAcAAAABAAAAAAAAAADAAAAa2V5AAgADAAIAAcACAAAAAAAAAFAAAAAAAAAAA=="

func encodeDuration(t *testing.T, key, value int64) string {
	return formattest.EncodeParquet(t, []valueRow[int64]{{key, value}}, parquet.KeyValueMetadata("ARROW:schema", durationSchema))
}

// startClusterWithReleasedDuration imports the chunk 0:1 from the object "first", with the schema_hash that v0.4.0 computes.
func startClusterWithReleasedDuration(t *testing.T) importCluster {
	c, content := startImportCluster(t), encodeDuration(t, 0, 1)
	schema, err := format.ReadSchema(io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))), format.Parquet)
	require.NoError(t, err)
	require.NotEqual(t, schema.ComputeHash(), schema.ComputeHashWithoutDurations())
	record := c.writeManifest("first", 0, 1, content)
	record["schema_hash"] = fmt.Sprintf("%016x", schema.ComputeHashWithoutDurations())
	text, err := json.Marshal(record)
	require.NoError(t, err)
	c.writeFile("manifest.jsonl", string(text))
	c.runCommand(forcedImport)
	return c
}

func TestOverwrittenChunkOfAReleaseMatchesItsDurations(t *testing.T) {
	c := startClusterWithReleasedDuration(t)
	c.writeManifest("first", 0, 1, encodeDuration(t, 0, 2))
	c.runCommand(forcedImport)
}

func TestPlainIntegerNeedsItsFlagBesideAReleasedDuration(t *testing.T) {
	const message = `column "value" has the type INT64, expected DURATION(unit=NANOS)`
	c := startClusterWithReleasedDuration(t)
	c.writeManifest("correction", 0, 1, encodeValue(t, 0, int64(1)))
	c.requireRefusal(message)
	c.writeManifest("second", 1, 2, encodeValue(t, 1, int64(1)))
	c.requireRefusal(message)
	c.runCommand("%s --allow-schema-change", forcedImport)
	c.writeManifest("third", 2, 3, encodeValue(t, 2, int64(1)))
	c.runCommand(forcedImport)
}
