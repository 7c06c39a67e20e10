package nodeprotocol

import (
	"fmt"
	"regexp"
)

const (
	maxNameLength        = 64
	maxDatasetNameLength = 128
)

// namePattern makes a name safe as a path element, URL segment, header value or label.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// ValidateName checks the name of a node or an operator. The error calls it kind.
func ValidateName(kind, name string) error { return validateName(kind, name, maxNameLength) }

// ValidateDatasetName checks the name of a dataset.
func ValidateDatasetName(name string) error {
	return validateName("dataset", name, maxDatasetNameLength)
}

func validateName(kind, name string, maxLength int) error {
	if len(name) > maxLength || !namePattern.MatchString(name) {
		return fmt.Errorf(`invalid %s name %.200q: expected 1 to %d letters, digits, "-", "_" or ".", starting with a letter or digit`, kind, name, maxLength)
	}
	return nil
}
