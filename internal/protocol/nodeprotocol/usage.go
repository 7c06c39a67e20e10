package nodeprotocol

import (
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// CollectUsage joins the pages of GetUsage. It starts again if the period's start moves between two of them.
func CollectUsage(since time.Duration, byOperator bool, getPage func(*pb.GetUsageRequest) (*pb.GetUsageResponse, error)) (*pb.GetUsageResponse, error) {
	request := &pb.GetUsageRequest{SinceMilliseconds: since.Milliseconds(), ByOperator: byOperator}
	var entries []*pb.UsageEntry
	for start := int64(0); ; {
		page, err := getPage(request)
		if err != nil {
			return nil, err
		}
		if request.Cursor != "" && page.StartUnixMilliseconds != start {
			request.Cursor, entries = "", nil
			continue
		}
		entries, start = append(entries, page.Entries...), page.StartUnixMilliseconds
		if request.Cursor = page.NextCursor; request.Cursor == "" {
			page.Entries = entries
			return page, nil
		}
	}
}
