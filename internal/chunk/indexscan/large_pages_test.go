package indexscan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

// A worker decompresses a page only as far as it expects its rows. Values of uneven sizes make that too short.
func TestRowsAnywhereInLargePagesAreFound(t *testing.T) {
	t.Parallel()
	type row struct {
		Key     int64   `parquet:"key,dict"`
		Address string  `parquet:"address,plain"`
		Uneven  *string `parquet:"uneven,plain"`
		Amount  int64   `parquet:"amount,plain"`
	}
	const rowCount, addressCount = 24_000, 12_000
	random := rand.New(rand.NewPCG(1, 1))
	formatAddress := func(number int) string { return fmt.Sprintf("%064x", uint64(number)*0x9e3779b97f4a7c15) }
	rows := make([]row, rowCount)
	for number := range rows {
		rows[number] = row{Key: int64(number / 100), Address: formatAddress(number % addressCount), Amount: random.Int64()}
		if number%7 > 0 {
			rows[number].Uneven = new(strings.Repeat(fmt.Sprint(random.Uint64()), 1+8*(1-number/3000%2)))
		}
	}
	for _, pageVersion := range []int{1, 2} {
		var file strings.Builder
		options := []parquet.WriterOption{
			parquet.Compression(&parquet.Zstd), parquet.PageBufferSize(1 << 20), parquet.DataPageVersion(pageVersion),
		}
		require.NoError(t, parquet.Write(&file, rows, options...))
		chunk := newChunk(t, file.String(), "address")
		for number := 0; number < addressCount; number += 997 {
			where := "address:" + formatAddress(number) + "," + formatAddress(addressCount-1-number/2)
			answer, err := comparePaths(t, parseCase(t, where, ""), chunk)
			require.NoError(t, err)
			assert.Equal(t, 4, strings.Count(answer, "\n"))
		}
		assert.Zero(t, chunk.pagesCount.Load())
	}
}

func TestIndexedFieldOfAVeryWideTableIsUsed(t *testing.T) {
	t.Parallel()
	group, values := parquet.Group{"key": parquet.Int(64)}, map[string]any{"key": int64(1)}
	for number := range 1500 {
		name := fmt.Sprintf("field%04d", number)
		group[name], values[name] = parquet.Int(64), int64(number)
	}
	var file strings.Builder
	require.NoError(t, parquet.Write(&file, []any{values}, parquet.NewSchema("wide", group)))
	chunk := newChunk(t, file.String(), "field1499")
	answer, err := comparePaths(t, parseCase(t, "field1499:1499", ""), chunk)
	require.NoError(t, err)
	assert.Equal(t, 1, strings.Count(answer, "\n"))
	assert.Equal(t, []int64{1, 0}, []int64{chunk.rowsCount.Load(), chunk.pagesCount.Load()})
}

func TestTableWithAnUnreadableColumnGetsAnIndexOfTheOthers(t *testing.T) {
	t.Parallel()
	schema := parquet.NewSchema("logs", parquet.Group{
		"address": parquet.String(), "delay": parquet.IntervalNode(), "key": parquet.Int(64),
	})
	var file strings.Builder
	writer := parquet.NewGenericWriter[any](&file, schema)
	_, err := writer.WriteRows([]parquet.Row{{
		parquet.ValueOf("a").Level(0, 0, 0),
		parquet.FixedLenByteArrayValue(make([]byte, 12)).Level(0, 0, 1),
		parquet.Int64Value(7).Level(0, 0, 2),
	}})
	require.NoError(t, errors.Join(err, writer.Close()))
	chunk := newChunk(t, file.String(), "address")
	for isTyped, expected := range map[bool]string{false: `{"key":7}`, true: "\x01\x01\x07\x00"} {
		current := parseCase(t, "address:a", "key")
		current.isTyped = isTyped
		answer, err := comparePaths(t, current, chunk)
		require.NoError(t, err)
		assert.Contains(t, answer, expected)
	}
	assert.Equal(t, []int64{2, 0}, []int64{chunk.rowsCount.Load(), chunk.pagesCount.Load()})
	for _, fields := range []string{"", "key delay"} {
		_, err := comparePaths(t, parseCase(t, "address:a", fields), chunk)
		assert.ErrorIs(t, err, scan.ErrUnsupported)
	}
	_, err = packTable(t, file.String(), "delay")
	assert.ErrorIs(t, err, scan.ErrUnsupported)
}
