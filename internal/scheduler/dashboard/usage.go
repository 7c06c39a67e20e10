package dashboard

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type usagePage struct {
	// Operator selects the workers of one operator. Without it, each entry is an operator.
	Operator   string
	Period     string
	MatchCount int
	Entries    []*pb.UsageEntry
}

func loadUsage(source Source, request *http.Request) (any, error) {
	operator := strings.TrimSpace(request.URL.Query().Get("operator"))
	usage, err := nodeprotocol.CollectUsage(describe.DefaultUsagePeriod, operator == "", func(page *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
		return source.GetUsage(request.Context(), page)
	})
	if err != nil {
		return nil, err
	}
	entries := slices.DeleteFunc(usage.GetEntries(), func(entry *pb.UsageEntry) bool { return operator != "" && entry.GetOperator() != operator })
	slices.SortStableFunc(entries, func(a, b *pb.UsageEntry) int { return cmp.Compare(b.GetStoredByteHours(), a.GetStoredByteHours()) })
	return &usagePage{operator, describe.FormatUsageStart(usage.GetStartUnixMilliseconds()), len(entries), truncateRows(entries, maxWorkerRows)}, nil
}
