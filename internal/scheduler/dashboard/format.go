package dashboard

import (
	"fmt"
	"html/template"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var templateFunctions = template.FuncMap{
	"size":           units.FormatSize,
	"count":          formatCount,
	"percent":        formatPercent,
	"ratio":          getRatio[int64],
	"join":           strings.Join,
	"rate":           func(bytesPerSecond float64) string { return units.FormatSize(int64(bytesPerSecond*3600)) + "/h" },
	"frequency":      formatFrequency,
	"throughput":     func(bytesPerSecond float32) string { return units.FormatSize(int64(bytesPerSecond)) + "/s" },
	"latency":        formatLatency,
	"hitRate":        formatHitRate,
	"uplinkUse":      getUplinkUse,
	"duration":       describe.FormatSeconds,
	"bytes":          describe.FormatBytes,
	"byteHours":      describe.FormatByteHours,
	"uptime":         describe.FormatUptime,
	"warnings":       describe.ListWarnings,
	"repair":         describe.FormatRepair,
	"migration":      describe.FormatMigration,
	"submissionTime": describe.FormatSubmissionTime,
	"changeDuration": describe.FormatChangeDuration,
	"ranges":         describe.FormatRanges,
	"relays":         listRelays,
	"kind":           describe.FormatChangeKind,
	"plural":         formatPlural,
	"increment":      func(index int) int { return index + 1 },
	"outcome":        describe.FormatOutcome,
	"enum":           formatEnum,
	"isBulk":         func(change *pb.Change) bool { return change.GetPriority() == pb.ChangePriority_CHANGE_PRIORITY_BULK },
}

func formatCount(value any) (string, error) {
	switch count := value.(type) {
	case int:
		return humanize.Comma(int64(count)), nil
	case int64:
		return humanize.Comma(count), nil
	case uint32:
		return humanize.Comma(int64(count)), nil
	case uint64:
		return humanize.Comma(int64(count)), nil
	}
	return "", fmt.Errorf("cannot format a %T as a count", value)
}

// formatPlural takes a noun whose plural ends in s.
func formatPlural(count any, noun string) (string, error) {
	text, err := formatCount(count)
	if text != "1" {
		noun += "s"
	}
	return text + " " + noun, err
}

// formatFrequency keeps one decimal below 10.
func formatFrequency(perSecond float32) string {
	if perSecond < 10 {
		return humanize.FtoaWithDigits(math.Round(10*float64(perSecond))/10, 1)
	}
	return humanize.Comma(int64(math.Round(float64(perSecond))))
}

func formatLatency(seconds float32) string { return formatFrequency(1000*seconds) + " ms" }

// formatHitRate returns "" for a gateway whose cache had no read.
func formatHitRate(load *pb.GatewayLoad) string {
	if load.CacheHitRatio == nil {
		return ""
	}
	return formatPercent(float64(load.GetCacheHitRatio()))
}

func formatPercent(ratio float64) string { return fmt.Sprintf("%.0f%%", 100*ratio) }

// formatEnum returns the words of a value's name, or "" for the unspecified value.
func formatEnum(value protoreflect.Enum) string {
	if value.Number() == 0 {
		return ""
	}
	return strings.ReplaceAll(enumname.Format(value), "_", " ")
}

// getRatio returns zero if total is zero.
func getRatio[Number int | int64 | float64](part, total Number) float64 {
	if total == 0 {
		return 0
	}
	return float64(part) / float64(total)
}
