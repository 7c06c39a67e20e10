package format

import (
	"fmt"
	"unicode/utf8"
)

const (
	// MaxSchemaSize limits Schema.EstimateSize, and thus the memory of each description. It is enough for 150,000 columns.
	MaxSchemaSize = 8 << 20
	// MaxCachedSchemaSize lets a cache of schemas bound its memory by its number of entries.
	MaxCachedSchemaSize = 64 << 10
	fieldOverheadSize   = 32
	// maxEscapeSize is that of a byte in a quoted Go or JSON string.
	maxEscapeSize = len(`\u0000`)
)

var schemaSizeMessage = fmt.Sprintf("the names and types of its columns exceed the limit of %d MiB", MaxSchemaSize>>20)

// EstimateSize returns an upper bound of the bytes that s takes in JSON.
func (s Schema) EstimateSize() (size int) {
	for name, columnType := range s {
		size += estimateFieldSize(name, columnType)
	}
	return size
}

// estimateSize predicts Schema.EstimateSize without building the descriptions.
func (n SchemaNode) estimateSize() int {
	size := estimateFieldSize(n.Name, n.GetAnnotation()) + len(n.durationType)
	for _, child := range n.Children {
		size += child.estimateSize()
	}
	return size
}

func estimateFieldSize(name, fieldType string) int {
	size := fieldOverheadSize
	for _, text := range [...]string{name, fieldType} {
		for index := range len(text) {
			switch character := text[index]; {
			case character < ' ', character >= utf8.RuneSelf-1, character == '"', character == '\\', character == '<', character == '>', character == '&':
				size += maxEscapeSize
			default:
				size++
			}
		}
	}
	return size
}
