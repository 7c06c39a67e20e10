package catalog

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func FuzzVersionSurvivesItsRowAndItsPage(f *testing.F) {
	for _, objectURL := range []string{"", "HASH", "s3://bucket/events/HASH.token", "https://10.0.0.1:7402/2024/01/x-HASH/HASH?a=/", "s3://b/0001-0002/é%2F.parquet"} {
		f.Add(objectURL, int64(math.MinInt64), int64(math.MaxInt64), uint64(1<<53))
		f.Add(objectURL, int64(-5), int64(7), uint64(0))
	}
	f.Fuzz(func(t *testing.T, objectURL string, start, end int64, number uint64) {
		c, hash, root := New(), sha256.Sum256(nil), sha256.Sum256([]byte("root"))
		dataset := c.addDataset(&pb.CatalogDataset{Id: 3, Definition: &pb.Dataset{}})
		_, _ = c.decodeVersionPage([]byte(objectURL)) // No input may cause a panic.
		var records []*pb.CatalogVersion
		var rows []versionRow
		for index := range uint64(3) {
			records = append(records, &pb.CatalogVersion{
				Id: number + index, Dataset: 3, Start: start, End: end, Size: 9, Url: strings.ReplaceAll(objectURL, "HASH", hex.EncodeToString(hash[:])), Sha256: hash[:], Root: root[:],
				Format: pb.ChunkFormat_CHUNK_FORMAT_PARQUET, RootSource: pb.RootSource_ROOT_SOURCE_ORIGIN, ObjectState: ObjectAdopted, Phase: uint32(Visible), NeedsSchemaCheck: index == 1, NeedsTableCheck: index == 0,
				VisibleFrom: number + 5*index, Stamp: number + 6, StampChange: 7 * index, SchemaHash: index % 2,
			})
			records[index].Tables = [][]*pb.TableSummary{
				{{Name: "a.b", Format: format.JSONLines, RowCount: 300, Size: 1 << 40}, {Name: "c", Format: format.Parquet}}, nil, format.SummarizeRows(128),
			}[(index+number)%3]
			version, err := DecodeVersion(records[index], dataset)
			require.NoError(t, err)
			rows = append(rows, *version.versionRow)
		}
		page := appendVersionPage(nil, rows)
		decoded, err := c.decodeVersionPage(page)
		require.NoError(t, err)
		for index, record := range records {
			require.True(t, proto.Equal(record, EncodeVersion(decoded[index])), "%v, expected %v", EncodeVersion(decoded[index]), record)
		}
		_, err = c.decodeVersionPage(page[:len(page)-1])
		require.Error(t, err)
	})
}
