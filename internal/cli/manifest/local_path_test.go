package manifest

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLocalPathDecodesTheEscapesOfAnHTTPURL(t *testing.T) {
	completer := &Completer{LocalDirectories: map[string]string{"https://origin/export": "/data", "s3://bucket/export": "/data"}}
	for url, expected := range map[string]string{
		"https://origin/export/a%20b+c.jsonl":  "/data/a b+c.jsonl",
		"https://origin/export/a%2520b.jsonl":  "/data/a%20b.jsonl",
		"https://origin/export/%2e%2e/a.jsonl": "",
		"s3://bucket/export/a%20b.jsonl":       "/data/a%20b.jsonl",
	} {
		assert.Equal(t, expected, completer.findLocalPath(url), url)
	}
}
