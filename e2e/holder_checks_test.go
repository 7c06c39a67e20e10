package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// These tests publish with SHA-256 states and row counts, which holders confirm in place of the schedulers.

type byteCountingWriter struct {
	http.ResponseWriter
	byteCount *atomic.Int64
}

func (w byteCountingWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

const correctionCommand = "chunk import events manifest --format %s --force --allow-schema-change --wait"

// publishSmallBase creates a dataset whose only chunk has pathRowCount short rows.
func (c pathCluster) publishSmallBase(dataset string) {
	base := sampleFile{dataset + "-base", format.JSONLines, buildRows(0, pathRowCount, 0)}
	c.writeFile("objects/"+base.name, base.content)
	c.runCommand("dataset create %s --replicas 1", dataset)
	c.writeFile("list.csv", fmt.Sprintf("0,%d,%s/%s\n", pathRowCount, c.originURL, base.name))
	c.writeFile("manifest", c.runCommand("chunk manifest list.csv"))
	c.runCommand("chunk import %s manifest --wait", dataset)
}

func listSampleFilesOfEachFormat(t *testing.T) []sampleFile {
	valid, _ := buildSampleFiles(t)
	return append(valid, sampleFile{"opaque", format.Opaque, valid[0].content})
}

func TestSchedulersReadAtMostTheFootersOfARewrite(t *testing.T) {
	t.Parallel()
	for _, file := range listSampleFilesOfEachFormat(t) {
		t.Run(file.name, func(t *testing.T) {
			c := startPathCluster(t, "parts", []sampleFile{file}, nil)
			c.publishSmallBase("events")
			c.writeRecord(describeAsValid(t, file, c.originURL+"/"+file.name, pathPartSize))
			c.runCommand(correctionCommand, file.name)
			require.NotEmpty(
				t,
				runJSONCommand[struct{ Versions []struct{ Parts []chunk } }](c.workspace, "chunk explain events 0").Versions[0].Parts,
			)
			if format.HasSchema(file.format) {
				assert.Less(t, c.schedulerBytes.Load(), int64(len(file.content))/2)
			} else {
				assert.Zero(t, c.schedulerBytes.Load())
			}
		})
	}
}

// wrongObjectCase edits the description of a valid file, or the bytes that the origin has.
type wrongObjectCase struct {
	name, expected string
	// formats selects the files. Empty selects all.
	formats []pb.ChunkFormat
	edit    func(chunk *pb.ChunkSpec, content []byte) (stored []byte)
}

func editDescription(edit func(chunk *pb.ChunkSpec)) func(*pb.ChunkSpec, []byte) []byte {
	return func(chunk *pb.ChunkSpec, content []byte) []byte {
		edit(chunk)
		return content
	}
}

func listWrongObjectCases() []wrongObjectCase {
	const otherHash = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"
	withJSON, opaque := []pb.ChunkFormat{format.JSONLines, format.Zip}, []pb.ChunkFormat{format.Opaque}
	getLastTable := func(chunk *pb.ChunkSpec) *pb.TableSummary { return chunk.Tables[len(chunk.Tables)-1] }
	getLastSpan := func(chunk *pb.ChunkSpec) *pb.RowSpan { return chunk.Parts[len(chunk.Parts)-2].RowSpans[0] }
	return []wrongObjectCase{
		{"flipped-byte", "SHA-256", nil, func(_ *pb.ChunkSpec, content []byte) []byte {
			content[len(content)*2/3] ^= 1
			return content
		}},
		{"flipped-last-byte", "SHA-256", opaque, func(_ *pb.ChunkSpec, content []byte) []byte {
			content[len(content)-1] ^= 1
			return content
		}},
		{"swapped-parts", "do not lead to the stated state", opaque, func(chunk *pb.ChunkSpec, content []byte) []byte {
			first, second := chunk.Parts[0], chunk.Parts[1]
			first.Sha256, first.Root, second.Sha256, second.Root = second.Sha256, second.Root, first.Sha256, first.Root
			return slices.Concat(content[first.Size:2*first.Size], content[:first.Size], content[2*first.Size:])
		}},
		{
			"missing-part",
			"the parts have",
			opaque,
			editDescription(func(chunk *pb.ChunkSpec) { chunk.Parts = chunk.Parts[1:] }),
		},
		{"wrong-state", "do not lead to the stated state", nil, editDescription(func(chunk *pb.ChunkSpec) {
			chunk.Parts[2].Sha256State = otherHash + chunk.Parts[2].Sha256State[len(otherHash):]
		})},
		{"wrong-hash", "do not lead to the stated state", opaque, editDescription(func(chunk *pb.ChunkSpec) {
			chunk.Sha256, chunk.Parts[len(chunk.Parts)-1].Sha256State = otherHash, otherHash
		})},
		{"shorter", "bytes", opaque, func(_ *pb.ChunkSpec, content []byte) []byte { return content[:len(content)-1] }},
		{"longer", "bytes", opaque, func(_ *pb.ChunkSpec, content []byte) []byte { return append(content, '\n') }},
		{"wrong-count-of-parts", "row counts are wrong", withJSON, editDescription(func(chunk *pb.ChunkSpec) {
			getLastTable(chunk).RowCount++
			getLastSpan(chunk).RowCount++
		})},
		{
			"wrong-sum",
			"row counts are wrong",
			append(withJSON, format.Parquet),
			editDescription(func(chunk *pb.ChunkSpec) { getLastTable(chunk).RowCount++ }),
		},
		{"wrong-count-of-whole-copies", "row counts are wrong", withJSON, editDescription(func(chunk *pb.ChunkSpec) {
			getLastTable(chunk).RowCount++
			chunk.Parts = nil
		})},
		{
			"unchecked-table",
			"no row span",
			[]pb.ChunkFormat{format.Zip},
			editDescription(func(chunk *pb.ChunkSpec) { chunk.Parts[len(chunk.Parts)-2].RowSpans = nil }),
		},
		{"unsorted-keys", "rows must be sorted", withJSON, func(chunk *pb.ChunkSpec, content []byte) []byte {
			span := getLastSpan(chunk)
			formatKey := func(offset int64) []byte { return fmt.Appendf(nil, `{"key":%d,`, span.Keys.Start+offset) }
			content = bytes.Replace(content, formatKey(5), formatKey(1), 1)
			rehashDescription(chunk, content)
			return content
		}},
	}
}

// rehashDescription gives chunk and its parts the hashes of content, which has the same size.
func rehashDescription(chunk *pb.ChunkSpec, content []byte) {
	chunk.Sha256, chunk.Root = fmt.Sprintf("%x", sha256.Sum256(content)), fmt.Sprintf("%x", blake3.Sum256(content))
	objectHash := sha256.New()
	for _, part := range chunk.Parts {
		data := content[:part.Size]
		content = content[part.Size:]
		objectHash.Write(data)
		part.Sha256, part.Root = fmt.Sprintf("%x", sha256.Sum256(data)), fmt.Sprintf("%x", blake3.Sum256(data))
		part.Sha256State = fmt.Sprintf("%x", parts.GetEndState(objectHash, len(content) == 0))
	}
}

func TestWrongObjectStaysInvisibleWithoutAReadByTheSchedulers(t *testing.T) {
	t.Parallel()
	for _, file := range listSampleFilesOfEachFormat(t) {
		for _, test := range listWrongObjectCases() {
			if test.formats != nil && !slices.Contains(test.formats, file.format) {
				continue
			}
			t.Run(file.name+"/"+test.name, func(t *testing.T) {
				c := startPathCluster(t, "parts", nil, nil)
				c.publishSmallBase("events")
				expected := c.listChunks()[0].Version
				chunk := describeAsValid(t, file, c.originURL+"/object", pathPartSize)
				c.writeFile("objects/object", string(test.edit(chunk, []byte(file.content))))
				parts.UpdateDigest(chunk)
				c.writeRecord(chunk)
				assert.Contains(t, c.runFailingCommand(correctionCommand, file.name), test.expected)
				assert.Equal(t, expected, c.listChunks()[0].Version)
			})
		}
	}
}

// The workers have every part, from a former version of another object.
func TestHeldPartsDoNotHideAWrongDescriptionOrObject(t *testing.T) {
	valid, invalid := buildSampleFiles(t)
	held, other := sampleFile{
		"held",
		format.Opaque,
		valid[0].content,
	}, sampleFile{
		"other",
		format.Opaque,
		invalid[0].content,
	}
	c := startPathCluster(t, "parts", []sampleFile{held, other}, nil)
	c.runCommand("%s", c.prepareCommand(held))
	c.runCommand("chunk delete held --range 0:%d --force --wait", pathRowCount)
	c.runCommand("dataset create events --replicas 1 --format opaque")

	withOtherHash := describeAsValid(t, held, c.originURL+"/held", pathPartSize)
	withOtherHash.Sha256 = fmt.Sprintf("%x", sha256.Sum256([]byte(other.content)))
	withOtherHash.Parts[len(withOtherHash.Parts)-1].Sha256State = withOtherHash.Sha256
	withOtherObject := describeAsValid(t, held, c.originURL+"/other", pathPartSize)
	for _, chunk := range []*pb.ChunkSpec{withOtherHash, withOtherObject} {
		parts.UpdateDigest(chunk)
		c.writeRecord(chunk)
		assert.Contains(t, c.runFailingCommand(correctionCommand, "opaque"), "SHA-256")
		assert.Empty(t, c.listChunks())
	}
}

// Parts do not prove the root of their chunk.
func TestJoinReplacesAWrongRoot(t *testing.T) {
	file := listSampleFilesOfEachFormat(t)[3]
	c := startPathCluster(t, "parts", []sampleFile{file}, nil)
	c.runCommand("dataset create events --replicas 1 --format opaque")
	described := describeAsValid(t, file, c.originURL+"/"+file.name, pathPartSize)
	root := described.Root
	described.Root = described.Sha256
	parts.UpdateDigest(described)
	c.writeRecord(described)
	c.runCommand(correctionCommand, file.name)
	waitUntil(t, "a whole copy is listed under the true root", func() bool {
		version := runJSONCommand[struct{ Versions []struct{ Parts []chunk } }](c.workspace, "chunk explain events 0").Versions[0]
		return len(version.Parts) == 0 && strings.Contains(c.runCommand("chunk list events --json"), root)
	})
}

// The root of a chunk in parts is unconfirmed until its join, so it must not select cached values of another chunk.
func TestRootOfAnotherChunkDoesNotSelectItsCachedSchema(t *testing.T) {
	files := listSampleFilesOfEachFormat(t)
	file := files[1]
	other := sampleFile{"other", format.Parquet, formattest.EncodeParquet(t, []struct {
		Key   int64 `parquet:"key"`
		Index int64 `parquet:"index"`
		Extra int64 `parquet:"column_of_other"`
	}{{}})}
	c := startPathCluster(t, "parts", []sampleFile{file, other}, nil)
	describeDataset := func(name string) string {
		status, body := fetchText(t, c.gateway.URL+"/v1/datasets/"+name)
		require.Equal(t, http.StatusOK, status, body)
		return body
	}
	c.runCommand("%s", c.prepareCommand(other))
	require.Contains(t, describeDataset(other.name), "column_of_other")

	command := c.prepareCommand(file)
	described := describeAsValid(t, file, c.originURL+"/"+file.name, pathPartSize)
	described.Root = fmt.Sprintf("%x", blake3.Sum256([]byte(other.content)))
	parts.UpdateDigest(described)
	c.writeRecord(described)
	c.runCommand("%s", command)
	assert.NotContains(t, describeDataset(file.name), "column_of_other")
}

// The workers have every part, from a former version with the same URL, so none of them reads the object.
func TestPartsOfAnObjectThatWasOverwrittenSinceAFormerVersionStayInvisible(t *testing.T) {
	file := listSampleFilesOfEachFormat(t)[3]
	c := startPathCluster(t, "parts", []sampleFile{file}, nil)
	c.runCommand("dataset create events --replicas 1 --format opaque")
	c.writeRecord(describeAsValid(t, file, c.originURL+"/"+file.name, pathPartSize))
	c.runCommand(correctionCommand, file.name)
	c.runCommand("chunk delete events --range 0:%d --force --wait", pathRowCount)

	c.writeFile("objects/"+file.name, "x"+file.content[1:])
	assert.Contains(t, c.runFailingCommand(correctionCommand, file.name), "SHA-256")
	assert.Empty(t, c.listChunks())

	c.writeFile("objects/"+file.name, file.content)
	c.runCommand(correctionCommand, file.name)
}

func TestStoredRowCountsNeedNoObjectAndNoHolder(t *testing.T) {
	c := startImportCluster(t)
	c.statesTables = true
	c.writeManifest("former.jsonl", 0, 100, buildPaddedRows(100, 20e3))
	c.runCommand(forcedImport)
	c.writeManifest("few.jsonl", 0, 100, buildPaddedRows(49, 20e3))
	c.hideFormerChunks(func() { c.requireRefusal("only 49 rows would replace all 100 rows") })

	c.failsFormerObjects.Store(false)
	c.writeManifest("half.jsonl", 0, 100, buildPaddedRows(50, 20e3))
	change := runJSONCommand[struct{ Changes []struct{ ID uint64 } }](c.workspace, forcedImport).Changes[0]
	c.runCommand("change revert %d --wait", change.ID)
	c.writeManifest("few.jsonl", 0, 100, buildPaddedRows(49, 20e3))
	c.hideFormerChunks(func() { c.requireRefusal("only 49 rows would replace all 100 rows") })
}

func TestHoldersCountAVersionThatHasNoStoredCounts(t *testing.T) {
	t.Parallel()
	lines := buildPaddedRows(pathRowCount, 300e3)
	packTable := func(lines string) string {
		var packed bytes.Buffer
		require.NoError(
			t,
			format.PackTables(&packed, formattest.BuildDirectory(map[string]string{"logs.jsonl": lines})),
		)
		return packed.String()
	}
	fewLines := buildPaddedRows(10, 300e3)
	for chunkFormat, contents := range map[pb.ChunkFormat][2]string{format.JSONLines: {lines, fewLines}, format.Zip: {packTable(lines), packTable(fewLines)}} {
		t.Run(format.GetName(chunkFormat), func(t *testing.T) {
			former, few := sampleFile{"former", chunkFormat, contents[0]}, sampleFile{"few", chunkFormat, contents[1]}
			c := startPathCluster(t, "two workers", []sampleFile{former, few}, nil)
			c.runCommand("dataset create events --replicas 2")
			c.writeFile("list.csv", fmt.Sprintf("0,%d,%s/former\n", pathRowCount, c.originURL))
			c.writeFile(
				"manifest",
				strings.Replace(c.runCommand("chunk manifest list.csv"), "table_summaries", "ignored", 1),
			)
			c.runCommand("chunk import events manifest --wait")
			c.writeFile("list.csv", fmt.Sprintf("0,%d,%s/few\n", pathRowCount, c.originURL))
			c.writeFile("manifest", c.runCommand("chunk manifest list.csv"))
			c.schedulerBytes.Store(0)
			assert.Contains(
				t,
				c.runFailingCommand("chunk import events manifest --force --wait"),
				"only 10 rows would replace all 300 rows",
			)
			assert.Less(t, c.schedulerBytes.Load(), int64(len(lines)))
		})
	}
}
