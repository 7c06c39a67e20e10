package format

import (
	"fmt"
	"maps"
	"slices"
)

// DescribeDifference names a column in which s differs from expected, or returns "".
// The type NULL differs from every other, because readers take the types of the first file and cannot cast to it.
func (s Schema) DescribeDifference(expected Schema) string {
	if loss := s.DescribeLoss(expected); loss != "" {
		return loss
	}
	for _, name := range slices.Sorted(maps.Keys(s)) {
		if _, exists := expected[name]; !exists {
			return fmt.Sprintf("%s is new", describeSchemaKey(name))
		}
	}
	return ""
}

// DescribeLoss is DescribeDifference without the columns that only s has.
func (s Schema) DescribeLoss(expected Schema) string {
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if actual, exists := s[name]; !exists {
			return fmt.Sprintf("%s is missing", describeSchemaKey(name))
		} else if actual == "NULL" && actual != expected[name] {
			return fmt.Sprintf("%s has the type NULL, expected %.100s (give the writer a schema: DuckDB, pyarrow and polars cannot read a range that starts with this file)", describeSchemaKey(name), expected[name])
		} else if actual != expected[name] {
			return fmt.Sprintf("%s has the type %.100s, expected %.100s", describeSchemaKey(name), actual, expected[name])
		}
	}
	return ""
}
