package format_test

import (
	"encoding/base64"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// These are pyarrow's serializations of durationRow, with duration("ns") and duration("ms").
const (
	nanosecondSchema  = "/////2gBAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAMAAAAAAQAANAAAAAQAAAAc////AAABEhAAAAAYAAAABAAAAAAAAAAFAAAAdG90YWwAAAB6////AAADAEj///8AAAEMFAAAABwAAAAEAAAAAQAAABQAAAAFAAAAdGltZXMAAAB4////dP///wAAAQ0YAAAAIAAAAAQAAAACAAAASAAAABQAAAAEAAAAaXRlbQAAAACo////pP///wAAARIQAAAAHAAAAAQAAAAAAAAABAAAAHRpbWUAAAYACAAGAAYAAAAAAAMA1P///wAAAQUQAAAAHAAAAAQAAAAAAAAABAAAAG5hbWUAAAAABAAEAAQAAAAQABQACAAGAAcADAAAABAAEAAAAAAAAQIQAAAAHAAAAAQAAAAAAAAAAwAAAGtleQAIAAwACAAHAAgAAAAAAAABQAAAAAAAAAA="
	millisecondSchema = "/////1gBAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAMAAAD0AAAAMAAAAAQAAAAo////AAABEhAAAAAYAAAABAAAAAAAAAAFAAAAdG90YWwAAABU////UP///wAAAQwUAAAAHAAAAAQAAAABAAAAFAAAAAUAAAB0aW1lcwAAAID///98////AAABDRgAAAAgAAAABAAAAAIAAABAAAAAFAAAAAQAAABpdGVtAAAAALD///+s////AAABEhAAAAAYAAAABAAAAAAAAAAEAAAAdGltZQAAAADY////1P///wAAAQUQAAAAHAAAAAQAAAAAAAAABAAAAG5hbWUAAAAABAAEAAQAAAAQABQACAAGAAcADAAAABAAEAAAAAAAAQIQAAAAHAAAAAQAAAAAAAAAAwAAAGtleQAIAAwACAAHAAgAAAAAAAABQAAAAA=="
)

type durationRow struct {
	Key   int64 `parquet:"key"`
	Times []struct {
		Name string `parquet:"name"`
		Time int64  `parquet:"time"`
	} `parquet:"times,list"`
	Total int64 `parquet:"total"`
}

func readDurationSchema(t *testing.T, arrowSchema string) format.Schema {
	file := formattest.EncodeParquet(t, make([]durationRow, 1), parquet.KeyValueMetadata("ARROW:schema", arrowSchema))
	schema, err := format.ReadSchema(openText(file), format.Parquet)
	require.NoError(t, err)
	return schema
}

func TestSchemaHasTheUnitOfADuration(t *testing.T) {
	nanoseconds, milliseconds := readDurationSchema(t, nanosecondSchema), readDurationSchema(t, millisecondSchema)
	assert.Equal(t, format.Schema{"key": "INT64", "times": `LIST<STRUCT<"name" STRING, "time" DURATION(unit=NANOS)>>`, "total": "DURATION(unit=NANOS)"}, nanoseconds)
	assert.Equal(t, "DURATION(unit=MILLIS)", milliseconds["total"])
	assert.NotEmpty(t, nanoseconds.DescribeDifference(milliseconds))
	assert.NotEqual(t, nanoseconds.ComputeHash(), milliseconds.ComputeHash())
	assert.Equal(t, readDurationSchema(t, "").ComputeHash(), nanoseconds.ComputeHashWithoutDurations())
}

func TestDamagedArrowSchemaKeepsTheColumns(t *testing.T) {
	message, err := base64.StdEncoding.DecodeString(nanosecondSchema)
	require.NoError(t, err)
	for index := range message {
		message[index] ^= 0xff
		assert.Len(t, readDurationSchema(t, base64.StdEncoding.EncodeToString(message)), 3)
		message[index] ^= 0xff
	}
}
