package format_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

func TestNullMatchesAnyType(t *testing.T) {
	for _, test := range []struct {
		withNull, other string
		isMatch         bool
	}{
		{"NULL", "STRING", true},
		{"NULL", `STRUCT<"a" LIST<INT64>, "b>" STRING>`, true},
		{"LIST<NULL>", "LIST<LIST<DECIMAL(10,2)>>", true},
		{`STRUCT<"a" NULL, "b" INT64>`, `STRUCT<"a" MAP<STRING, INT32>, "b" INT64>`, true},
		{`STRUCT<"a" NULL, "b" INT64>`, `STRUCT<"a" STRING, "b" DOUBLE>`, false},
		{`STRUCT<"a" NULL>`, `STRUCT<"a" STRING, "b" DOUBLE>`, false},
		{`STRUCT<"NULL" INT64>`, `STRUCT<"a" INT64>`, false},
		{"LIST<NULL>", "STRING", false},
	} {
		withNull, other := format.Schema{"value": test.withNull}, format.Schema{"value": test.other}
		assert.Equal(t, test.isMatch, withNull.DescribeDifference(other) == "", "%+v", test)
		assert.Equal(t, test.isMatch, other.DescribeDifference(withNull) == "", "%+v", test)
		assert.Equal(t, test.isMatch, len(other.SelectUndetermined(withNull)) == 1, "%+v", test)
		assert.Empty(t, withNull.SelectUndetermined(other))
	}
}
