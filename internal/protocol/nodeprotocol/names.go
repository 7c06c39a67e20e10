package nodeprotocol

import (
	"fmt"
	"strings"
)

const (
	maxNameLength        = 64
	maxDatasetNameLength = 128
)

// ValidateName checks the name of a node or an operator. The error calls it kind.
func ValidateName(kind, name string) error { return validateName(kind, name, maxNameLength) }

// ValidateDatasetName checks the name of a dataset.
func ValidateDatasetName(name string) error {
	return validateName("dataset", name, maxDatasetNameLength)
}

// ValidateWriterName has the rules of ValidateDatasetName.
func ValidateWriterName(name string) error { return validateName("writer", name, maxDatasetNameLength) }

// validateName makes a name safe as a path element, URL segment, header value or label.
// It runs for each request to a worker, of whose CPU time a regular expression took 2%.
func validateName(kind, name string, maxLength int) error {
	hasValidStart := name != "" && isAlphanumeric(rune(name[0]))
	if !hasValidStart || len(name) > maxLength || strings.ContainsFunc(name, isInvalidInName) {
		return fmt.Errorf(`invalid %s name %.200q: expected 1 to %d letters, digits, "-", "_" or ".", starting with a letter or digit`, kind, name, maxLength)
	}
	return nil
}

func isAlphanumeric(character rune) bool {
	isLetter := 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z'
	return isLetter || '0' <= character && character <= '9'
}

func isInvalidInName(character rune) bool {
	return !isAlphanumeric(character) && !strings.ContainsRune("._-", character)
}
