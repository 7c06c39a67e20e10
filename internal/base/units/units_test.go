package units_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/units"
)

func TestParseSize(t *testing.T) {
	for text, expected := range map[string]int64{"0": 0, "12": 12, "500MB": 500e6, "500 mb": 500e6, "1.5GiB": 3 << 29, "1KiB": 1024, "4.1GB": 41e8, "2.01kB": 2010} {
		size, err := units.ParseSize(text)
		require.NoError(t, err, text)
		assert.Equal(t, expected, size, text)
	}
	for _, text := range []string{"", "GB", "-1GB", "1,5GB", "1.2.3MB", "5 apples", "10EB", "99999999999999999999"} {
		_, err := units.ParseSize(text)
		assert.ErrorContains(t, err, `"`+text+`"`)
	}
	assert.Equal(t, "500 MB", units.FormatSize(500e6))
	assert.Equal(t, "0 B", units.FormatSize(-1))
}

func TestParseRates(t *testing.T) {
	for text, expected := range map[string]float64{"0": 0, "36GB/h": 1e7, "60 kB / M": 1000, "1MiB/s": 1 << 20, "80Mbit/s": 1e7, "1 GBit/s": 125e6, "0.5MB/s": 5e5} {
		rate, err := units.ParseByteRate(text)
		require.NoError(t, err, text)
		assert.Equal(t, expected, rate, text)
	}
	for text, expected := range map[string]float64{"0": 0, "7200/h": 2, "0.5/s": 0.5} {
		rate, err := units.ParseEventRate(text)
		require.NoError(t, err, text)
		assert.Equal(t, expected, rate, text)
	}
	for _, text := range []string{"", "50", "50/", "/s", "50/day", "50/s/s", "-1/s", "NaN/s", "Inf/s", "1,5/s"} {
		_, err := units.ParseByteRate(text)
		assert.ErrorContains(t, err, `"`+text+`"`)
		_, err = units.ParseEventRate(text)
		assert.ErrorContains(t, err, `"`+text+`"`)
	}
}

func TestByteRateThatWouldExceedTheTypedLimitIsRefused(t *testing.T) {
	for text, expected := range map[string]string{"10Mb/s": "bits", "10mb/s": "bits", "1Gib/h": "bits", "0.5/s": "below one byte", "0.0001kB/s": "below one byte"} {
		_, err := units.ParseByteRate(text)
		assert.ErrorContains(t, err, expected, text)
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{"500MB", "1.5GiB/h", "1e308/s", "0", "8EiB"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if size, err := units.ParseSize(text); err == nil {
			require.GreaterOrEqual(t, size, int64(0))
		}
		for _, parse := range []func(string) (float64, error){units.ParseByteRate, units.ParseEventRate} {
			if rate, err := parse(text); err == nil {
				require.True(t, rate >= 0 && !math.IsInf(rate, 0), "rate %v", rate)
			}
		}
	})
}

func TestFormatExactByteRateReproducesParsedRate(t *testing.T) {
	for _, expected := range []string{"0B/h", "420B/h", "1000001B/h", "1500MB/h", "5TB/h", "3PB/h"} {
		rate, err := units.ParseByteRate(expected)
		require.NoError(t, err)
		assert.Equal(t, expected, units.FormatExactByteRate(rate))
	}
}
