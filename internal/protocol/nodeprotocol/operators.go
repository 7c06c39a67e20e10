package nodeprotocol

import (
	"fmt"
	"strings"
)

// revokedOperatorPrefix has a character that no name has.
const revokedOperatorPrefix = "operator:"

// FormatRevokedOperator returns the entry that revokes an operator in a list of revoked names.
func FormatRevokedOperator(operator string) string { return revokedOperatorPrefix + operator }

// ParseRevokedOperator is the inverse of FormatRevokedOperator.
func ParseRevokedOperator(entry string) (operator string, isOperator bool) {
	return strings.CutPrefix(entry, revokedOperatorPrefix)
}

// DefaultSuffixLength is the length of the suffix that an invited worker chooses by default.
const DefaultSuffixLength = 8

// ValidateInvitedOperator checks that the operator's workers can have valid names.
func ValidateInvitedOperator(operator string) error {
	return validateName("operator", operator, maxNameLength-len(".")-DefaultSuffixLength)
}

// ValidateInvitedName requires OPERATOR.SUFFIX. The suffix has no dot, so that two operators cannot choose one name.
func ValidateInvitedName(operator, name string) error {
	if suffix, hasPrefix := strings.CutPrefix(name, operator+"."); !hasPrefix || suffix == "" || strings.Contains(suffix, ".") {
		return fmt.Errorf("invalid worker name %.200q for an invitation: expected %q and a suffix without a dot", name, operator+".")
	}
	return ValidateName("worker", name)
}
