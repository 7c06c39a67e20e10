package nodeprotocol

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidNamesMatchThePattern(t *testing.T) {
	pattern := regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	for value := range 256 {
		character := string([]byte{byte(value)})
		for _, name := range []string{"", character, character + "a", "a" + character, "a" + string(rune(value))} {
			require.Equal(t, pattern.MatchString(name), ValidateName("node", name) == nil, "name %q", name)
		}
	}
}
