package scan

import (
	"context"
	"io"
	"math"
	"runtime"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
)

// WriteRowHashes writes the SHA-256 of each row of a table as a scan returns it, in the order of the file. Like
// BuildIndex, it uses all processors, and about 100 bytes of memory for each row.
func WriteRowHashes(ctx context.Context, output io.Writer, source Source, keyField string) error {
	table, err := openLocalTable(ctx, newLocalResources(), source, keyField)
	defer table.closeTable()
	if err != nil {
		return err
	}
	if len(table.groups) > 0 {
		table.parquet.keyRange = span{math.MinInt64, math.MaxInt64}
	}
	pieces, tasks := table.planBuild(nil)
	if err := table.runPieces(tasks, runtime.GOMAXPROCS(0)); err != nil {
		return err
	}
	for _, piece := range pieces {
		for _, row := range piece.Rows {
			if _, err := output.Write(row.Hash[:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// newLocalResources returns those of a publisher, whose process has no other scans to share them with.
func newLocalResources() Resources {
	processorCount := runtime.GOMAXPROCS(0)
	return Resources{
		Processors: NewProcessors(2 * processorCount), Budget: new(memorybudget.Budget), MaxCPUTime: math.MaxInt64,
		RequiredScopes: []memorybudget.Scope{
			{Description: "a local table", Limit: (processorCount + 1) * MaxJobMemory},
		},
	}
}
