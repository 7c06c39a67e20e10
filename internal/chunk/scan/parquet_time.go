package scan

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strings"
	"time"
)

// This file converts Parquet's dates, times and timestamps to and from RFC 3339.

const (
	secondsPerDay = 24 * 60 * 60
	// RFC 3339 covers the years 0 to 9999.
	minUnixSeconds, maxUnixSeconds = -62167219200, 253402300799
	// unixEpochJulianDay is the day of 1970-01-01 in an INT96 timestamp.
	unixEpochJulianDay = 2440588
	localLayout        = "2006-01-02T15:04:05.999999999"
	timeLayout         = "15:04:05.999999999"
)

var durationsByUnit = map[string]time.Duration{"MILLIS": time.Millisecond, "MICROS": time.Microsecond, "NANOS": time.Nanosecond}

// excessDigitsPattern matches a fraction that time.Parse would truncate.
var excessDigitsPattern = regexp.MustCompile(`[0-9]{10}`)

// setTemporal reports whether the type is supported.
func (t *valueType) setTemporal(kind string, isUTC bool, unitName string) bool {
	unit, layout := durationsByUnit[unitName], localLayout
	// origin is the time of the value 0, as time.Parse completes it.
	origin := time.Unix(0, 0).UTC()
	t.layout = Layout{Kind: KindTimestamp, Size: 8, Unit: unit, IsUTC: isUTC}
	switch {
	case kind == "DATE" && t.size == 4:
		unit, layout = secondsPerDay*time.Second, time.DateOnly
		t.layout = Layout{Kind: KindDate, Size: 4}
	case unit == 0:
		return false
	case kind == "TIME":
		if t.layout.Kind, t.layout.IsUTC = KindTime, false; unit == time.Millisecond {
			t.layout.Size = 4
		}
		layout, origin = timeLayout, origin.AddDate(-origin.Year(), 0, 0)
		if isUTC {
			layout += "Z"
		}
	case isUTC:
		layout = time.RFC3339Nano
	}
	t.compare, t.example = compareSigned, time.Date(2024, time.January, 31, 23, 59, 59, 0, time.UTC).Format(layout)
	names := listNamedTimes(kind, layout, unit)
	t.appendJSON = func(output, value []byte) ([]byte, error) {
		count := decodeSigned(value)
		for _, name := range names {
			if count == name.count {
				return appendString(output, []byte(name.text)), nil
			}
		}
		if kind == "TIME" && (count < 0 || count > int64(secondsPerDay*time.Second/unit)) {
			return nil, fmt.Errorf("the time %d is outside a day", count)
		}
		if unit > time.Second {
			return appendTime(output, time.Unix(count*secondsPerDay, 0), layout)
		}
		countPerSecond := int64(time.Second / unit)
		return appendTime(output, time.Unix(count/countPerSecond, count%countPerSecond*int64(unit)), layout)
	}
	t.parse = func(text string) ([][]byte, bool) {
		if kind == "TIME" && isUTC && !strings.HasSuffix(text, "Z") {
			text += "Z"
		}
		for _, name := range names {
			if text == name.text {
				return t.encodeInteger(big.NewInt(name.count), 8*t.size)
			}
		}
		parsed, err := time.Parse(layout, strings.Replace(text, " ", "T", 1))
		if err != nil || excessDigitsPattern.MatchString(text) {
			return nil, false
		}
		count := big.NewInt(parsed.Unix() - origin.Unix())
		count.Mul(count, big.NewInt(int64(time.Second))).Add(count, big.NewInt(int64(parsed.Nanosecond())))
		if _, remainder := count.QuoRem(count, big.NewInt(int64(unit)), new(big.Int)); remainder.Sign() != 0 {
			return nil, false
		}
		return t.encodeInteger(count, 8*t.size)
	}
	return true
}

// namedTime is a value that package time can neither format nor parse.
type namedTime struct {
	count int64
	text  string
}

// listNamedTimes returns the end of a day, or the infinities of DuckDB. In nanoseconds, those are ordinary times of other writers.
func listNamedTimes(kind, layout string, unit time.Duration) []namedTime {
	switch {
	case kind == "TIME":
		return []namedTime{{int64(secondsPerDay * time.Second / unit), strings.Replace(layout, timeLayout, "24:00:00", 1)}}
	case kind == "DATE":
		return []namedTime{{math.MaxInt32, "Infinity"}, {-math.MaxInt32, "-Infinity"}}
	case unit > time.Nanosecond:
		return []namedTime{{math.MaxInt64, "Infinity"}, {-math.MaxInt64, "-Infinity"}}
	}
	return nil
}

func appendTime(output []byte, moment time.Time, layout string) ([]byte, error) {
	if seconds := moment.Unix(); seconds < minUnixSeconds || seconds > maxUnixSeconds {
		return nil, fmt.Errorf("a time of %d seconds from 1970 is outside the years 0 to 9999", seconds)
	}
	return append(moment.UTC().AppendFormat(append(output, '"'), layout), '"'), nil
}

func appendInt96(output, value []byte) ([]byte, error) {
	return appendTime(output, decodeInt96(value), localLayout)
}

func decodeInt96(value []byte) time.Time {
	day := int64(int32(binary.LittleEndian.Uint32(value[8:]))) - unixEpochJulianDay
	return time.Unix(day*secondsPerDay, decodeSigned(value[:8]))
}
