package client

import (
	"cmp"
	"fmt"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// warnOfUncheckedContent reports a check that was skipped without the caller's request.
func warnOfUncheckedContent(object Object, dataset *pb.Dataset, inspection format.Result, onWarning func(string)) {
	isDetected := cmp.Or(object.Format, dataset.Format) == format.Unspecified
	if inspection.Format == format.Opaque && isDetected {
		onWarning(fmt.Sprintf("the file is neither JSON Lines in UTF-8 nor Parquet, so dataset %q gets the format opaque, without checks or row queries", dataset.Name))
	}
}
