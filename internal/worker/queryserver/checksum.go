package queryserver

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// This file computes the CRC-32 of a ZIP table, so that a gateway need not download the table to check it.

// maxCachedChecksums take about 4 MiB.
const maxCachedChecksums = 1 << 14

// checksumTable lets all requests for a range share one pass over its bytes.
type checksumTable struct {
	cached *lru.Cache[string, uint32]
	reads  singleflight.Group
}

func newChecksumTable() *checksumTable {
	cached, _ := lru.New[string, uint32](maxCachedChecksums) // The size is positive.
	return &checksumTable{cached: cached}
}

// serveChecksum finishes its pass even if the caller has left, so that a repeated request succeeds.
func (t *checksumTable) serveChecksum(response *response, pin *chunkstore.Pin, request workerapi.Request) error {
	start, end, seed := request.From, request.To, request.Seed
	if start < 0 || end > pin.Size() {
		return newStatusError(http.StatusBadRequest, "range [%d, %d) is outside the size %d", start, end, pin.Size())
	}
	key := fmt.Sprintf("%s %d %d %d", pin.Path(), start, end, seed)
	result, err, _ := t.reads.Do(key, func() (any, error) {
		if checksum, isCached := t.cached.Get(key); isCached {
			return checksum, nil
		}
		checksum, err := computeChecksum(pin, start, end, seed)
		if err == nil {
			t.cached.Add(key, checksum)
		}
		return checksum, err
	})
	if err == nil && response.describeBody(bytesContentType, crc32.Size) {
		_, err = response.Write(binary.BigEndian.AppendUint32(nil, result.(uint32)))
	}
	return err
}

// computeChecksum reads only the directory for a table that the download has validated.
func computeChecksum(pin *chunkstore.Pin, start, end int64, seed uint32) (uint32, error) {
	if pin.HasValidTables() && seed == 0 {
		tables, err := format.ListTables(io.NewSectionReader(pin, 0, pin.Size()))
		if err != nil {
			return 0, err
		}
		for _, table := range tables {
			if table.Offset == start && table.Size == end-start && table.Checksum != 0 {
				return table.Checksum, nil
			}
		}
	}
	checksum := format.RunningChecksum{Value: seed}
	err := pin.WriteRange(&checksum, start, end)
	return checksum.Value, err
}
