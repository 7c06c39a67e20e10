package format

import (
	"fmt"
	"strings"
)

// The key field of a dataset of tables may be FIELD,TABLE=FIELD,...: that of most tables, and the exceptions.

// splitKeyFields returns no exceptions unless every item after the first is one. Any other text is the name of one
// field.
func splitKeyFields(keyField string) (common string, exceptions [][2]string) {
	common, rest, _ := strings.Cut(keyField, ",")
	for item := range strings.SplitSeq(rest, ",") {
		table, field, _ := strings.Cut(item, "=")
		if field == "" || !tableNamePattern.MatchString(table) {
			return keyField, nil
		}
		exceptions = append(exceptions, [2]string{table, field})
	}
	return common, exceptions
}

// GetKeyField takes the key field of the table's dataset.
func (t Table) GetKeyField(keyField string) string {
	common, exceptions := splitKeyFields(keyField)
	for _, exception := range exceptions {
		if exception[0] == t.Name {
			return exception[1]
		}
	}
	if t.Name == "" {
		return keyField
	}
	return common
}

// CheckKeyField refuses a key field of a new dataset whose exceptions are malformed, and reports whether it has any.
func CheckKeyField(keyField string) (needsTables bool, _ error) {
	common, exceptions := splitKeyFields(keyField)
	isValid, tables := !strings.Contains(common, "=") && (common != "" || exceptions == nil), map[string]bool{}
	for _, exception := range exceptions {
		isValid, tables[exception[0]] = isValid && !tables[exception[0]], true
	}
	if !isValid {
		return false, fmt.Errorf(
			"invalid key field %.200q: expected FIELD, or FIELD,TABLE=FIELD,... with each table once",
			keyField,
		)
	}
	return exceptions != nil, nil
}

// CheckTableName refuses a name that no table of a ZIP chunk can have.
func CheckTableName(name string) error {
	if !tableNamePattern.MatchString(name) {
		return fmt.Errorf(
			"invalid table %.80q: expected 1 to 64 letters, digits and \"_.-\", without a file extension",
			name,
		)
	}
	return nil
}
