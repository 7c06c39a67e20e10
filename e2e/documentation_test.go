package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern         = regexp.MustCompile("(?ms)^```.*?^```")
	headingPattern           = regexp.MustCompile(`(?m)^#+ (.*)$`)
	anchorPunctuationPattern = regexp.MustCompile(`[^\w\- ]`)
	// relativeLinkPattern captures the path and the anchor, either of which may be empty.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`)
)

func readProse(t *testing.T, path string) string {
	return codeBlockPattern.ReplaceAllString(readFile(t, path), "")
}

// listAnchors returns the anchors that GitHub gives the headings of a Markdown file.
func listAnchors(t *testing.T, path string) []string {
	var anchors []string
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		text := anchorPunctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(text, " ", "-"))
	}
	return anchors
}

func TestEachLinkOfTheManualResolves(t *testing.T) {
	pages, err := filepath.Glob("../docs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	for _, page := range append(pages, "../README.md", "../CHANGELOG.md", "../journal/README.md", "../examples/README.md") {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); assert.NoError(t, err, page) && anchor != "" {
				assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", page, target)
			}
		}
	}
}
