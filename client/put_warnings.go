package client

import (
	"cmp"
	"fmt"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// minUnreportedSizeRatio is the size of an object, over that of the keys that it replaces,
// below which it may be incomplete.
const minUnreportedSizeRatio = 0.5

// warnOfUncheckedContent reports a check that was skipped without the caller's request.
func warnOfUncheckedContent(object Object, dataset *pb.Dataset, inspection format.Result, onWarning func(string)) {
	isDetected := cmp.Or(object.Format, dataset.Format) == format.Unspecified
	if inspection.Format == format.Opaque && isDetected {
		onWarning(fmt.Sprintf("the file is neither JSON Lines in UTF-8 nor Parquet, so dataset %q gets the format opaque, without checks or row queries", dataset.Name))
	}
}

// warnOfSmallerContent reports the output of a producer that failed after a whole row, or
// a file that has only the new or corrected rows of its range.
func warnOfSmallerContent(size int64, replaced replacedChunks, onWarning func(string)) {
	chunks, _ := replaced.listChunks() // The warning is optional.
	var replacedBytes float64
	for _, info := range chunks {
		replacedBytes += estimateBytesInRange(info.Chunk, replaced.keys)
	}
	if float64(size) < minUnreportedSizeRatio*replacedBytes {
		onWarning(fmt.Sprintf("the file has only %s, and replaces all %s of the keys %d:%d; if it lacks rows, 'change revert' restores them",
			units.FormatSize(size), units.FormatSize(int64(replacedBytes)), replaced.keys.Start, replaced.keys.End))
	}
}
