//go:build linux

package history

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const tablesDataset = "tables"

// tableFormats has the tables of each chunk of tablesDataset.
var tableFormats = map[string]string{"blocks": "parquet", "logs": "parquet", "traces": "jsonl"}

var tableNames = []string{"blocks", "logs", "traces"}

const tablePaddingBytes = 600

func (c *cluster) encodeTable(table string, revision int) []byte {
	rows := buildTableRows(table, revision, tablePaddingBytes)
	if tableFormats[table] == "parquet" {
		return c.encodeParquet(rows)
	}
	var file bytes.Buffer
	for _, row := range rows {
		c.checkError(json.NewEncoder(&file).Encode(row))
	}
	return file.Bytes()
}

// packTables writes the ZIP file itself, so that the checker knows the chunk's bytes.
func (c *cluster) packTables(revision int) []byte {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for _, table := range tableNames {
		member, err := archive.CreateHeader(&zip.FileHeader{Name: table + "." + tableFormats[table], Method: zip.Store})
		c.checkError(err)
		_, err = member.Write(c.encodeTable(table, revision))
		c.checkError(err)
	}
	c.checkError(archive.Close())
	return file.Bytes()
}

// revisionRead is an answer from a dataset with one chunk, whose every row names its revision.
type revisionRead struct {
	Read          read
	Dataset, Path string
	// Requested is the snapshot of the listing that began at ListedAt.
	Requested uint64
	ListedAt  time.Duration
	// HasSubmittedContent means that the answer is that of the revision in the listing.
	HasSubmittedContent bool
}

// runTableReader joins tables like an indexer: it reads or filters each on any gateway, at the snapshot of one listing.
func (c *cluster) runTableReader(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, 200*time.Millisecond) {
		var first read
		var listing struct{ Chunks []listedVersion }
		_ = json.Unmarshal(c.sendQuery(&first, chooseElement(random, c.gateways), "/v1/datasets/"+tablesDataset+"/chunks"), &listing)
		for _, listed := range listing.Chunks {
			value, _ := c.revisions.Load(listed.SHA256)
			revision, _ := value.(int)
			for _, table := range tableNames {
				c.sleepUpTo(random, 300*time.Millisecond)
				r := revisionRead{Read: read{AllowStale: true}, Dataset: tablesDataset, Requested: first.Snapshot, ListedAt: first.Start}
				if gateway := chooseElement(random, c.gateways); random.IntN(3) == 0 {
					c.readTableFile(&r, gateway, table, revision)
				} else {
					c.readFilteredRows(random, &r, gateway, table, revision)
				}
				appendRecord(c, &c.history.RevisionReads, r)
			}
		}
	}
}

func (c *cluster) readTableFile(r *revisionRead, gateway *node, table string, revision int) {
	var listing struct{ Chunks []listedVersion }
	r.Path = fmt.Sprintf("/v1/datasets/%s/chunks?table=%s&snapshot=%d&allow_stale=true", r.Dataset, table, r.Requested)
	if _ = json.Unmarshal(c.sendQuery(&r.Read, gateway, r.Path), &listing); len(listing.Chunks) == 1 && r.Read.Snapshot == r.Requested {
		r.Path = strings.TrimPrefix(listing.Chunks[0].URL, "http://"+gateway.listenAddress)
		file := c.sendQuery(&r.Read, gateway, r.Path)
		r.HasSubmittedContent = len(file) == listing.Chunks[0].Size && bytes.Equal(file, c.encodeTable(table, revision))
	}
}

func (c *cluster) readFilteredRows(random *rand.Rand, r *revisionRead, gateway *node, table string, revision int) {
	from, to := random.Int64N(tableKeyCount/2), tableKeyCount-random.Int64N(tableKeyCount/2)
	addresses := []string{fmt.Sprint("address-", random.IntN(addressCount)), fmt.Sprint("address-", random.IntN(2*addressCount))}
	r.Path = fmt.Sprintf("/v1/datasets/%s/rows?table=%s&snapshot=%d&allow_stale=true&from=%d&to=%d&where=address:%s&fields=padding,revision,key",
		r.Dataset, table, r.Requested, from, to, strings.Join(addresses, ","))
	var expected []byte
	for _, row := range buildTableRows(table, revision, tablePaddingBytes) {
		if from <= row.Key && row.Key < to && slices.Contains(addresses, row.Address) {
			expected = fmt.Appendf(expected, `{"padding":%q,"revision":%d,"key":%d}`+"\n", row.Padding, row.Revision, row.Key)
		}
	}
	r.HasSubmittedContent = bytes.Equal(c.sendQuery(&r.Read, gateway, r.Path), expected) && r.Read.Snapshot == r.Requested
}

func (c *checker) checkRevisionReads() {
	for _, r := range c.RevisionReads {
		isExcused := r.Read.Failure != "" && c.mayLackSnapshot(snapshotRead{r.Read, r.Requested, r.ListedAt}, r.Dataset, 0, tableKeyCount)
		c.checkRule(ruleMixedTables, r.HasSubmittedContent && r.Read.Failure == "" || isExcused, "%+v", r)
	}
}
