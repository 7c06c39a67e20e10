package generation

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var testKey = []byte("key")

func TestPositionSurvivesItsEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		position, copyID := rapid.Make[Position]().Draw(t, "position"), rapid.String().Draw(t, "copyID")
		decoded, err := DecodePosition(position.Encode(testKey, copyID), testKey, copyID)
		require.NoError(t, err)
		require.Equal(t, position, decoded)
	})
}

// Nodes store the encoding, so it must not change. The expected MAC is from Python's hmac module.
func TestPositionHasAFixedEncoding(t *testing.T) {
	const expected = "01" + "0000000000000001" + "0000000000000002" + "0000000000000003" + "0000000000000004" + "0000000000000005" +
		"0354c037a345b5ea52e8c003bcd1b08f"
	assert.Equal(t, expected, hex.EncodeToString(Position{1, 2, 3, 4, 5}.Encode(testKey, "copy")))
}

func TestAlteredOrForeignPositionIsNotAuthentic(t *testing.T) {
	encoded := Position{1, 2, 3, 4, 5}.Encode(testKey, "")
	requireRefusal := func(encoded, key []byte, copyID string) {
		_, err := DecodePosition(encoded, key, copyID)
		require.ErrorIs(t, err, ErrNotAuthentic)
	}
	requireRefusal(encoded, []byte("another CA"), "")
	requireRefusal(encoded, testKey, "copy")
	requireRefusal(append(bytes.Clone(encoded), 0), testKey, "")
	for bit := range 8 * len(encoded) {
		altered := bytes.Clone(encoded)
		altered[bit/8] ^= 1 << (bit % 8)
		requireRefusal(altered, testKey, "")
		requireRefusal(encoded[:bit/8], testKey, "")
	}
}
