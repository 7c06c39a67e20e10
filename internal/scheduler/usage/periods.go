// Package usage stores what workers have contributed, in bounded space (journal/accounting.md).
// It is part of the replicated state, so it is deterministic, and uses no floating point to update it.
package usage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/varints"
)

const (
	secondsPerHour = 3600
	secondsPerDay  = 24 * secondsPerHour
	// Usage is stored by the hour for at least a day, and then by day, by month, and as one sum.
	minDailyDays     = 31
	minMonthlyMonths = 12
)

// Period is the usage from Start until the start of the next one.
type Period struct {
	// Start is a whole hour, in Unix seconds.
	Start                                       int64
	StoredByteHours, UptimeSeconds, ServedBytes int64
}

// AddSaturating adds values that are not negative.
func AddSaturating(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

func (p *Period) addPeriod(other Period) {
	p.StoredByteHours = AddSaturating(p.StoredByteHours, other.StoredByteHours)
	p.UptimeSeconds = AddSaturating(p.UptimeSeconds, other.UptimeSeconds)
	p.ServedBytes = AddSaturating(p.ServedBytes, other.ServedBytes)
}

// EncodePeriods writes four varints for each period: the hours since the previous start, and the values.
// The starts must ascend.
func EncodePeriods(periods ...Period) []byte {
	var buffer [2048]byte
	encoded, previousStart := buffer[:0], int64(0)
	for _, period := range periods {
		hours := (period.Start - previousStart) / secondsPerHour
		encoded = varints.Append(encoded, uint64(hours), uint64(period.StoredByteHours), uint64(period.UptimeSeconds), uint64(period.ServedBytes))
		previousStart = period.Start
	}
	return slices.Clone(encoded)
}

func appendPeriods(periods []Period, encoded []byte) []Period {
	reader, start := varints.Reader{Unread: encoded}, int64(0)
	for len(reader.Unread) > 0 {
		start += int64(reader.ReadUint()) * secondsPerHour
		periods = append(periods, Period{start, int64(reader.ReadUint()), int64(reader.ReadUint()), int64(reader.ReadUint())})
	}
	return periods
}

// Resolution holds the times from which usage is stored by hour, by day and by month. They only
// advance, and each is a boundary of the coarser periods.
type Resolution struct{ hourlyFrom, dailyFrom, monthlyFrom int64 }

// GetResolution returns the resolution at a time in Unix seconds.
func GetResolution(now int64) Resolution {
	dailyFrom := getMonthStart(now-minDailyDays*secondsPerDay, 0)
	return Resolution{(now/secondsPerDay - 1) * secondsPerDay, dailyFrom, getMonthStart(now, -minMonthlyMonths)}
}

func getMonthStart(seconds int64, monthOffset time.Month) int64 {
	year, month, _ := time.Unix(seconds, 0).UTC().Date()
	return time.Date(year, month+monthOffset, 1, 0, 0, 0, 0, time.UTC).Unix()
}

// GetPeriodStart rounds a time down to the start of its period.
func (r Resolution) GetPeriodStart(seconds int64) int64 {
	switch {
	case seconds <= 0 || seconds < r.monthlyFrom:
		return 0
	case seconds < r.dailyFrom:
		return getMonthStart(seconds, 0)
	case seconds < r.hourlyFrom:
		return seconds - seconds%secondsPerDay
	}
	return seconds - seconds%secondsPerHour
}

// mergePeriods adds two encoded lists. It deletes nothing by age, so a wrong clock can only cost resolution.
func (r Resolution) mergePeriods(first, second []byte) []byte {
	var buffer [160]Period
	periods := appendPeriods(appendPeriods(buffer[:0], first), second)
	slices.SortFunc(periods, func(a, b Period) int { return cmp.Compare(a.Start, b.Start) })
	merged := periods[:0]
	for _, period := range periods {
		period.Start = r.GetPeriodStart(period.Start)
		if last := len(merged) - 1; last >= 0 && merged[last].Start == period.Start {
			merged[last].addPeriod(period)
		} else {
			merged = append(merged, period)
		}
	}
	return EncodePeriods(merged...)
}

// sumPeriods returns the usage from start on, with the start of the last period.
func sumPeriods(encoded []byte, start int64) (sum Period) {
	var buffer [160]Period
	for _, period := range appendPeriods(buffer[:0], encoded) {
		if sum.Start = period.Start; period.Start >= start {
			sum.addPeriod(period)
		}
	}
	return sum
}
