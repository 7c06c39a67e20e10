package worker

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/protocol/describe"
)

// Usage is what the cluster has credited to the worker; see pb.UsageEntry.
type Usage struct {
	StartUnixMilliseconds int64   `json:"start_unix_milliseconds"`
	StoredByteHours       float64 `json:"stored_byte_hours"`
	UptimeSeconds         float64 `json:"uptime_seconds"`
	ServedBytes           float64 `json:"served_bytes"`
}

// fetchUsage returns nil if no scheduler answers.
func (w *worker) fetchUsage(ctx context.Context) *Usage {
	response, err := w.schedulers.GetOwnUsage(ctx, describe.DefaultUsagePeriod)
	if err != nil {
		w.logger.Warn("cannot look up the usage for the status", "error", err)
		return nil
	}
	usage := &Usage{StartUnixMilliseconds: response.GetStartUnixMilliseconds()}
	for _, entry := range response.GetEntries() {
		usage.StoredByteHours, usage.UptimeSeconds, usage.ServedBytes = entry.GetStoredByteHours(), entry.GetUptimeSeconds(), entry.GetServedBytes()
	}
	return usage
}
