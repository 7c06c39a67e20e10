//go:build linux

package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
)

// tableKeyCount keys of two rows each give a table of about 15 budgets of a cycle.
const tableKeyCount, addressCount = 100, 5

// tableRow is a row of the Parquet files.
type tableRow struct {
	Key      int64  `parquet:"key" json:"key"`
	Revision int64  `parquet:"revision" json:"revision"`
	Address  string `parquet:"address" json:"address"`
	Padding  string `parquet:"padding,plain" json:"padding"`
}

// buildTableRows returns rows that differ in every revision, also in which of them have a given address.
func buildTableRows(table string, revision, paddingBytes int) (rows []tableRow) {
	generator, padding := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, table, revision))), make([]byte, paddingBytes/2)
	for index := range int64(2 * tableKeyCount) {
		_, _ = generator.Read(padding)
		rows = append(rows, tableRow{index / 2, int64(revision), fmt.Sprint("address-", generator.Uint64()%addressCount), fmt.Sprintf("%x", padding)})
	}
	return rows
}

// encodeParquet leaves the pages uncompressed, so that a forger finds their padding.
func (c *cluster) encodeParquet(rows []tableRow) []byte {
	var file bytes.Buffer
	c.checkError(parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(50), parquet.PageBufferSize(16<<10), parquet.SkipPageBounds("padding")))
	return file.Bytes()
}

// remoteFile reads a version with one request for each call, as Parquet libraries do.
type remoteFile struct {
	cluster *cluster
	gateway *node
	version listedVersion
	// failed is the last request that has failed.
	failed *read
}

func (f remoteFile) ReadAt(buffer []byte, offset int64) (int, error) {
	r := read{AllowStale: true, ByteRange: fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buffer))-1)}
	if int(offset)+len(buffer) == f.version.Size {
		r.ByteRange = fmt.Sprint("bytes=-", len(buffer))
	}
	body := f.cluster.sendQuery(&r, f.gateway, strings.TrimPrefix(f.version.URL, "http://"+f.gateway.listenAddress))
	if r.Failure != "" {
		*f.failed = r
		return 0, errors.New(r.Failure)
	}
	return copy(buffer, body), nil
}

// runParquetReader decodes the listed file. Its requests span corrections, reverts and joins.
func (c *cluster) runParquetReader(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, 200*time.Millisecond) {
		gateway := chooseElement(random, c.gateways)
		versions, _ := c.listVersions(gateway, true)
		for _, version := range versions {
			content := c.getContent(version.SHA256)
			expected, err := parquet.Read[tableRow](bytes.NewReader(content), int64(len(content)))
			if err != nil {
				continue // The version has another format.
			}
			r := byteRangeRead{Read: read{interval: interval{Start: c.getTime()}, Gateway: gateway.name, AllowStale: true}, ListedAt: version.listedAt, Version: version.Version, StaleSnapshot: version.staleSnapshot}
			rows, err := parquet.Read[tableRow](remoteFile{c, gateway, version, &r.Read}, int64(version.Size))
			r.Read.End, r.HasSubmittedBytes = c.getTime(), err == nil && slices.Equal(rows, expected)
			appendRecord(c, &c.history.ParquetReads, r)
		}
	}
}
