package queryserver

import (
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// serveRowCounts spares the leader the read of a version whose counts the catalog lacks. A copy without a row index
// must be a ZIP chunk.
func serveRowCounts(response *response, pin *chunkstore.Pin) (err error) {
	counts := &pb.CountRowsResponse{}
	if index := pin.Index(); index != nil {
		counts.Counts = map[string]int64{format.Table{Format: format.JSONLines}.GetFileName(): index.RowCount}
	} else if counts.Counts, err = format.CountJSONRows(io.NewSectionReader(pin, 0, pin.Size()), format.Zip); format.IsInvalid(err) {
		return newStatusError(workerapi.StatusNotRows, "the copy is neither JSON Lines nor a ZIP file of tables")
	} else if err != nil {
		return err
	}
	encoded, err := proto.Marshal(counts)
	if err == nil && response.describeBody(bytesContentType, int64(len(encoded))) {
		_, err = response.Write(encoded)
	}
	return err
}
