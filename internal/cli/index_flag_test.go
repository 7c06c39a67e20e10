package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestIndexFlagAcceptsSeveralSpellings(t *testing.T) {
	for text, expected := range map[string]string{
		"logs:address,topics[0],call.depth":    "logs:address,topics[0],call.depth",
		"logs: address, topic1, blocks : hash": "logs:address,topic1 blocks:hash",
		`logs:"a,b:\"c",d`:                     `logs:"a,b:\"c",d`,
		"logs:":                                "logs:",
	} {
		var indexes indexFlag
		require.NoError(t, indexes.Set(text), text)
		assert.Equal(t, expected, indexes.String())
	}
	for text, message := range map[string]string{
		"": "names no table", "logs.address": "names no table",
		"logs:a,,b": "empty", "logs:a,a": "twice", "logs:a[x]": "brackets",
	} {
		assert.ErrorContains(t, new(indexFlag).Set(text), message, text)
	}
}
