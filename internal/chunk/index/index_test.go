package index_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var allKeys = index.KeySpan{Start: math.MinInt64, End: math.MaxInt64}

// buildMember indexes one field, of which each row has the JSON value in values.
func buildMember(t testing.TB, rows []index.Row, values []string) []byte {
	var table index.Table
	for number, row := range rows {
		table.Rows = append(
			table.Rows,
			index.RowSummary{Key: row.Key, Size: int64(len(row.JSON)), Hash: sha256.Sum256(row.JSON)},
		)
		table.ValueHashes = append(table.ValueHashes, index.HashValue([]byte(values[number])))
	}
	header := &pb.IndexHeader{
		TableSize:     99,
		TableChecksum: 0xabcdef01,
		KeyField:      "key",
		Indexes:       []*pb.FieldIndex{{Path: []string{"a"}}},
	}
	member, err := index.Build(header, table)
	require.NoError(t, err)
	return member
}

func openMember(member []byte) (*index.Reader, error) {
	return index.NewReader(io.NewSectionReader(bytes.NewReader(member), 0, int64(len(member))))
}

func buildSmallMember(t testing.TB) []byte {
	rows := []index.Row{
		{Key: -3, JSON: []byte(`{"a":"x"}`)},
		{Key: 40, JSON: []byte(`{"a":7}`)},
		{Key: 40, JSON: []byte(`{"a":"x","b":1}`)},
		{Key: 41, JSON: []byte(`{}`)},
	}
	return buildMember(t, rows, []string{`"x"`, `7`, `"x"`, ``})
}

// Published chunks hold these bytes. Other ones need another EncodingVersion.
func TestEncodingIsFrozen(t *testing.T) {
	assert.Equal(t, "43534958000000010000002308631501efcdab22036b6579280430053852520f0a016118022001280130013801400"+
		"3378eff223f152b000107921af491f53c2d22086c91fdf647eb4aef4aaafd2a1f14ef9f287d3b5c80c0968304002b0218cc7788ec1bf5eea4"+
		"c66f5ef27dc6506cd3c0021123ffd68ccefed36f000000000000000000012b", hex.EncodeToString(buildSmallMember(t)))
	assert.Equal(t, "05020278790201017a", hex.EncodeToString(index.AppendRow(
		index.AppendRow(
			nil,
			index.Row{Key: -3, Ordinal: 2, JSON: []byte("xy")},
		),
		index.Row{Key: 1, Ordinal: 1, JSON: []byte("z")},
	)))
	for expected, values := range map[uint64][]string{
		// These are the first 48 bits of the published XXH64 of "" and "a".
		0xef46db3751d8:                   {`""`, `0`, `-0.0e5`},
		0xd24ec4f1a98c:                   {`"a"`, `"\u0061"`},
		index.NoValue:                    {``, `null`, `[1]`, `{}`},
		index.HashText([]byte("15-e-1")): {`-1.5`, `-1.50`, `-15e-1`, `-0.015E+2`},
		index.HashText([]byte("true")):   {`true`},
	} {
		for _, value := range values {
			assert.Equal(t, expected, index.HashValue([]byte(value)), value)
		}
	}
}

func TestDigestIsThatOfKeysOrdinalsAndRowHashes(t *testing.T) {
	rowHash := sha256.Sum256([]byte("{}"))
	sum := sha256.Sum256(
		slices.Concat([]byte("\xff\xff\xff\xff\xff\xff\xff\xfe\x00\x00\x00\x00\x00\x00\x00\x03"), rowHash[:]),
	)
	entry := index.Entry{Digest: index.Digest(sum[:])}
	require.NoError(t, entry.CheckRows([]index.Row{{Key: -2, Ordinal: 3, JSON: []byte("{}")}}))
	for _, other := range []index.Row{
		{Key: -1, Ordinal: 3, JSON: []byte("{}")},
		{Key: -2, Ordinal: 2, JSON: []byte("{}")},
		{Key: -2, Ordinal: 3, JSON: []byte("{ }")},
	} {
		assert.ErrorIs(t, entry.CheckRows([]index.Row{other}), index.ErrWrongRows)
	}
}

func TestEntriesAndHintsCoverTheRowsOfEachValue(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.2, 1, 2000)
	var rows []index.Row
	var values []string
	rowCounts, rowsByValue := map[int64]int64{}, map[string][]index.Row{}
	for number := range 20000 {
		key, value := random.Int64N(3000)-1000, fmt.Sprint(zipf.Uint64())
		row := index.Row{Key: key, Ordinal: rowCounts[key], JSON: fmt.Appendf(nil, "%0200d", number)}
		rowCounts[key]++
		rows, values, rowsByValue[value] = append(rows, row), append(values, value), append(rowsByValue[value], row)
	}
	reader, err := openMember(buildMember(t, rows, values))
	require.NoError(t, err)
	section, maxEntryCount := &reader.Sections[0], 0
	for number := range 2100 {
		value, keys := fmt.Sprint(number), allKeys
		if number%2 == 1 {
			keys.Start = random.Int64N(3000) - 1000
			keys.End = keys.Start + 1 + random.Int64N(1000)
		}
		hash := index.HashValue([]byte(value))
		positions, err := section.FindPositions([]uint64{hash}, keys.Start)
		require.NoError(t, err)
		entries, err := section.ListEntries(hash, keys, positions[0])
		require.NoError(t, err)
		hints, err := section.AppendHints(nil, entries, positions[0])
		require.NoError(t, err)
		maxEntryCount = max(maxEntryCount, len(entries))
		remaining := slices.SortedFunc(slices.Values(rowsByValue[value]), index.CompareRows)
		for _, entry := range entries {
			isInside := func(row index.Row) bool { return row.Key >= entry.FirstKey && row.Key <= entry.LastKey }
			first := slices.IndexFunc(remaining, isInside)
			entryRows := remaining[first:][:entry.RowCount]
			require.NoError(t, entry.CheckRows(entryRows))
			for _, row := range entryRows {
				require.True(
					t,
					slices.ContainsFunc(
						hints,
						func(hint index.KeySpan) bool { return row.Key >= hint.Start && row.Key < hint.End },
					),
				)
			}
			remaining = slices.DeleteFunc(remaining, isInside)
		}
		require.False(
			t,
			slices.ContainsFunc(
				remaining,
				func(row index.Row) bool { return row.Key >= keys.Start && row.Key < keys.End },
			),
			value,
		)
		// No other position can hide an entry.
		for _, wrong := range []int64{positions[0] - 1, positions[0] + 1, -1, math.MaxInt64} {
			_, err := section.ListEntries(hash, keys, wrong)
			require.ErrorIs(t, err, index.ErrWrongPosition)
		}
	}
	assert.Greater(t, maxEntryCount, 5)
}

func TestIndexOfAnotherVersionOrTableIsRefused(t *testing.T) {
	member := buildSmallMember(t)
	reader, err := openMember(member)
	require.NoError(t, err)
	assert.NoError(t, reader.CheckTable(99, 0xabcdef01, false))
	assert.ErrorIs(t, reader.CheckTable(98, 0xabcdef01, false), index.ErrInvalid)
	assert.ErrorIs(t, reader.CheckTable(99, 0xabcdef02, false), index.ErrInvalid)
	assert.ErrorIs(t, reader.CheckTable(99, 0xabcdef01, true), index.ErrInvalid)
	_, err = openMember(member[:len(member)-1])
	assert.ErrorIs(t, err, index.ErrInvalid)
	member[7]++
	_, err = openMember(member)
	assert.ErrorIs(t, err, index.ErrUnknownVersion)
}

func FuzzReader(f *testing.F) {
	f.Add(buildSmallMember(f), index.HashValue([]byte(`"x"`)), int64(0))
	f.Fuzz(func(t *testing.T, member []byte, hash uint64, firstKey int64) {
		for data, err := member, error(nil); err == nil; {
			_, data, err = index.CutRow(data)
		}
		reader, err := openMember(member)
		if err != nil {
			return
		}
		for _, section := range reader.Sections {
			positions, err := section.FindPositions([]uint64{hash}, firstKey)
			if err != nil {
				continue
			}
			entries, _ := section.ListEntries(hash, index.KeySpan{Start: firstKey, End: math.MaxInt64}, positions[0])
			hints, _ := section.AppendHints(nil, entries, positions[0])
			for _, entry := range entries {
				require.Equal(t, hash, entry.Hash)
			}
			for _, hint := range hints {
				require.Less(t, hint.Start, hint.End)
			}
			require.LessOrEqual(t, len(hints), len(member))
		}
	})
}
