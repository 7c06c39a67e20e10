package scan

import (
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// JSON Lines has no schema, so a filter can fail at any row. The header of an index summarizes all
// rows, and so shows when a scan of the pages would not fail.

// The bits of pb.TableField.Kinds. They are stored. Null has none.
const (
	kindString uint32 = 1 << iota
	kindNumber
	kindBoolean
	kindList
	kindObject
)

// An object that is deeper, or that has more distinct names, is probably a map. Its members have no summary.
const maxSummaryDepth, maxSummaryNameCount, maxSummaryNameSize = 4, 256, 128

func getKind(firstByte byte) uint32 {
	switch firstByte {
	case 'n':
		return 0
	case '"':
		return kindString
	case 't', 'f':
		return kindBoolean
	case '[':
		return kindList
	case '{':
		return kindObject
	}
	return kindNumber
}

// fieldSummary describes the occurrences of one field. It does not depend on how the rows are divided among summaries.
type fieldSummary struct {
	kinds, elementKinds uint32
	isRepeated          bool
	// count is that of the occurrences, of which the latest was in lastRow.
	count, lastRow    int64
	firstKey, lastKey int64
	children          map[string]*fieldSummary
	hasTooManyNames   bool
}

// getChild returns nil for a member without a summary.
func (s *fieldSummary) getChild(name []byte) *fieldSummary {
	child := s.children[string(name)]
	switch {
	case child != nil || s.hasTooManyNames || len(name) > maxSummaryNameSize || !utf8.Valid(name):
		return child
	case len(s.children) == maxSummaryNameCount:
		s.children, s.hasTooManyNames = nil, true
		return nil
	case s.children == nil:
		s.children = map[string]*fieldSummary{}
	}
	child = &fieldSummary{}
	s.children[string(name)] = child
	return child
}

// addObject takes a value of this field, or a row. Its members have the depth.
func (s *fieldSummary) addObject(object []byte, key, rowNumber int64, depth int) {
	rows.VisitMembers(object, func(name, value []byte) {
		child := s.getChild(name)
		if child == nil {
			return
		}
		occurrence := fieldSummary{
			kinds:      getKind(value[0]),
			isRepeated: child.count > 0 && child.lastRow == rowNumber,
			count:      1,
			firstKey:   key,
			lastKey:    key,
		}
		if occurrence.kinds == kindList {
			gjson.ParseBytes(value).ForEach(func(_, element gjson.Result) bool {
				occurrence.elementKinds |= getKind(element.Raw[0])
				return true
			})
		}
		child.addSummary(&occurrence)
		if child.lastRow = rowNumber; occurrence.kinds == kindObject && depth < maxSummaryDepth {
			child.addObject(value, key, rowNumber, depth+1)
		}
	})
}

// addSummary takes that of other rows.
func (s *fieldSummary) addSummary(other *fieldSummary) {
	if s.count == 0 {
		s.firstKey, s.lastKey = other.firstKey, other.lastKey
	}
	s.firstKey, s.lastKey, s.count = min(s.firstKey, other.firstKey), max(s.lastKey, other.lastKey), s.count+other.count
	s.kinds, s.elementKinds, s.isRepeated = s.kinds|other.kinds, s.elementKinds|other.elementKinds, s.isRepeated ||
		other.isRepeated
	if other.hasTooManyNames {
		s.children, s.hasTooManyNames = nil, true
	}
	for name, otherChild := range other.children {
		if child := s.getChild([]byte(name)); child != nil {
			child.addSummary(otherChild)
		}
	}
}

// describeFields takes the summary of all rows, and lists the outer fields first.
func (s *fieldSummary) describeFields(rowCount int64) (described []*pb.TableField) {
	var summaries []*fieldSummary
	addChildren := func(parent *fieldSummary, path []string) {
		names := slices.Sorted(maps.Keys(parent.children))
		for _, name := range names[:min(len(names), maxHeaderFieldCount-len(summaries))] {
			child := parent.children[name]
			description := &pb.TableField{
				Path:         append(slices.Clip(path), name),
				Kinds:        child.kinds,
				ElementKinds: child.elementKinds,
				IsRepeated:   child.isRepeated,
			}
			if child.count < rowCount {
				description.IsSparse, description.FirstKey, description.LastKey = true, child.firstKey, child.lastKey
			}
			summaries, described = append(summaries, child), append(described, description)
		}
	}
	addChildren(s, nil)
	for number := 0; number < len(summaries); number++ {
		addChildren(summaries[number], described[number].Path)
	}
	return described
}
