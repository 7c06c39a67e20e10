package worker

import (
	"fmt"
	"log/slog"
	"math"

	"github.com/fathom-archive/chunksched/internal/base/units"
)

// Limits are the values that an operator can change while the worker runs.
type Limits struct {
	// Capacity is the bytes of chunks that the worker stores.
	Capacity int64 `json:"capacity"`
	// DownloadBudget limits downloads and uploads to peers, in bytes per second.
	DownloadBudget float64 `json:"download_budget"`
	// UploadLimit limits all responses, in bytes per second. Zero is unlimited.
	UploadLimit float64 `json:"upload_limit"`
}

// LogValue logs each limit as an attribute of its own, under its JSON name.
func (l Limits) LogValue() slog.Value {
	return slog.GroupValue(slog.Int64("capacity", l.Capacity),
		slog.String("download_budget", units.FormatExactByteRate(l.DownloadBudget)),
		slog.String("upload_limit", units.FormatExactByteRate(l.UploadLimit)))
}

func (l Limits) validate() error {
	switch {
	case l.Capacity <= 0:
		return fmt.Errorf("invalid capacity %d: expected a size above 0, such as 200GB", l.Capacity)
	case !(l.DownloadBudget > 0) || math.IsInf(l.DownloadBudget, 0):
		return fmt.Errorf("invalid download budget %g: expected a rate above 0, such as 50GB/h", l.DownloadBudget)
	case !(l.UploadLimit >= 0) || math.IsInf(l.UploadLimit, 0):
		return fmt.Errorf("invalid upload limit %g: expected a rate such as 10MB/s, or 0 for no limit", l.UploadLimit)
	}
	return nil
}

// LimitChanges names the limits to change. A nil field keeps its value.
type LimitChanges struct {
	Capacity       *int64   `json:"capacity,omitempty"`
	DownloadBudget *float64 `json:"download_budget,omitempty"`
	UploadLimit    *float64 `json:"upload_limit,omitempty"`
}

func (l Limits) applyChanges(changes LimitChanges) Limits {
	if changes.Capacity != nil {
		l.Capacity = *changes.Capacity
	}
	if changes.DownloadBudget != nil {
		l.DownloadBudget = *changes.DownloadBudget
	}
	if changes.UploadLimit != nil {
		l.UploadLimit = *changes.UploadLimit
	}
	return l
}
