// Package pagetest parses the dashboard's pages, and renders them in Chromium, for tests.
package pagetest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"
)

// Element is a node of a parsed page.
type Element struct{ *html.Node }

// ParsePage returns the root of an HTML document.
func ParsePage(t *testing.T, text string) Element {
	root, err := html.Parse(strings.NewReader(text))
	require.NoError(t, err)
	return Element{root}
}

// FindAll takes a tag name, #ID or .CLASS.
func (e Element) FindAll(selector string) (matches []Element) {
	for node := range e.Descendants() {
		candidate := Element{node}
		if node.Type == html.ElementNode && (node.Data == selector || "#"+candidate.GetAttribute("id") == selector || "."+candidate.GetAttribute("class") == selector) {
			matches = append(matches, candidate)
		}
	}
	return matches
}

// GetText returns the text nodes, separated by single spaces.
func (e Element) GetText() string {
	var words []string
	for node := range e.Descendants() {
		if node.Type == html.TextNode {
			words = append(words, strings.Fields(node.Data)...)
		}
	}
	return strings.Join(words, " ")
}

// GetAttribute returns "" if the element lacks the attribute.
func (e Element) GetAttribute(key string) string {
	for _, attribute := range e.Attr {
		if attribute.Key == key {
			return attribute.Val
		}
	}
	return ""
}
