package scan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file resolves a filter against the header of an index. Gateways and workers run the same rules.
// An index is used only where the pages would give an answer, so every error of a filter comes from the pages.

// ErrNeedsPages means that an index cannot answer a filter, or that the pages are cheaper. Its details say why.
var ErrNeedsPages = errors.New("the pages must be read")

// IndexResolver resolves one filter against the headers of many chunks. It is safe for concurrent use.
type IndexResolver struct {
	Filter   Filter
	KeyField string

	mutex sync.Mutex
	// latest is reused while the types of the conditions' fields stay the same.
	latest *resolvedFilter
}

// resolvedFilter is a filter in the types of some tables.
type resolvedFilter struct {
	isParquet bool
	// operands has the field of each condition, without what differs between tables of one schema.
	operands []*pb.TableField
	err      error
	// rowFilter applies the filter to rows of the index, and hashes has the sorted index.HashValue of each condition's
	// values.
	rowFilter *jsonFilter
	hashes    [][]uint64
}

// IndexPlan is a filter that an index can answer.
type IndexPlan struct {
	// Alternatives has the lookups that cover each alternative. Any one of them suffices.
	Alternatives [][]IndexLookup
	// PagesSize estimates the bytes that a scan of the pages would read.
	PagesSize int64

	rowFilter *jsonFilter
	header    *pb.IndexHeader
	// occurrences has one element for each field of the filter.
	occurrences []fieldOccurrence
}

// fieldOccurrence has the lowest and the highest key of the rows that have a field.
type fieldOccurrence struct {
	field             *jsonField
	firstKey, lastKey int64
	// isSparse means that some rows lack the field.
	isSparse bool
}

// IndexLookup is a condition that one section of an index covers.
type IndexLookup struct {
	// Condition is a position in Filter.Conditions, and Section one in pb.IndexHeader.Indexes.
	Condition, Section int
	Hashes             []uint64
}

// CanLookUp reports whether an index of the field at path and element covers the condition.
func (c *Condition) CanLookUp(path []string, element *uint32) bool {
	isSameElement := c.Element == element || c.Element != nil && element != nil && *c.Element == *element
	return !c.MatchesNull && !c.hasBounds() && isSameElement && slices.Equal(c.Path, path)
}

// IsCoveredBy reports whether each alternative has a condition that an index of one of fields covers.
func (f *Filter) IsCoveredBy(fields []Condition) bool {
	isCovered := make([]bool, f.countAlternatives())
	for _, condition := range f.Conditions {
		if slices.ContainsFunc(
			fields,
			func(field Condition) bool { return condition.CanLookUp(field.Path, field.Element) },
		) {
			isCovered[condition.Alternative] = true
		}
	}
	return !slices.Contains(isCovered, false)
}

// ResolveFilter fails with ErrNeedsPages. isPiece means that keys are a part of the requested range, so only the
// scan can tell whether that range has the fields.
func (r *IndexResolver) ResolveFilter(header *pb.IndexHeader, keys index.KeySpan, isPiece bool) (*IndexPlan, error) {
	if header.KeyField != r.KeyField {
		return nil, newError(ErrNeedsPages, "the index has the key field %.80q", header.KeyField)
	}
	if header.RowCount == 0 {
		return &IndexPlan{header: header}, nil
	}
	if header.OmitsUnreadableFields && len(r.Filter.Fields) == 0 {
		return nil, newError(ErrNeedsPages, "the index lacks a field that cannot be read")
	}
	resolved, err := r.resolveTypes(header)
	if err != nil {
		return nil, err
	}
	plan := &IndexPlan{
		Alternatives: make([][]IndexLookup, r.Filter.countAlternatives()),
		rowFilter:    resolved.rowFilter,
		header:       header,
	}
	for number, condition := range r.Filter.Conditions {
		section := slices.IndexFunc(
			header.Indexes,
			func(field *pb.FieldIndex) bool { return condition.CanLookUp(field.Path, field.Element) },
		)
		if lookups := &plan.Alternatives[condition.Alternative]; section >= 0 {
			*lookups = append(
				*lookups,
				IndexLookup{Condition: number, Section: section, Hashes: resolved.hashes[number]},
			)
		}
	}
	if slices.ContainsFunc(plan.Alternatives, func(lookups []IndexLookup) bool { return lookups == nil }) {
		return nil, newError(ErrNeedsPages, "no indexed field has a list of values")
	}
	storedSize, err := plan.checkFields(header)
	if err == nil {
		_, err = plan.checkOccurrences(span{keys.Start, keys.End}, isPiece || r.Filter.AllowsUnknownFields)
	}
	if !header.IsParquet || len(r.Filter.Fields) == 0 {
		storedSize = header.TableSize
	}
	plan.PagesSize = int64(estimateReadFraction(header, keys) * float64(storedSize))
	return plan, err
}

// estimateReadFraction assumes that the bytes are spread evenly over the keys, and that Parquet is read in whole row
// groups.
func estimateReadFraction(header *pb.IndexHeader, keys index.KeySpan) float64 {
	first, end := float64(header.FirstKey), float64(header.LastKey)+1
	fraction := max(min(end, float64(keys.End))-max(first, float64(keys.Start)), 0) / max(end-first, 1)
	if header.RowGroupCount > 0 {
		fraction += 1 / float64(header.RowGroupCount)
	}
	return min(fraction, 1)
}

func findDescription(header *pb.IndexHeader, path []string) (*pb.TableField, error) {
	for _, description := range header.Fields {
		if slices.Equal(description.Path, path) {
			return description, nil
		}
	}
	return nil, newError(ErrNeedsPages, "the index does not describe the field %.80q", strings.Join(path, "."))
}

// checkFields sets occurrences, and returns the stored size of the filter's fields.
func (p *IndexPlan) checkFields(header *pb.IndexHeader) (storedSize int64, _ error) {
	for _, field := range p.rowFilter.fields {
		description, err := findDescription(header, field.path)
		if err != nil {
			return 0, err
		}
		if description.IsRepeated || field.children != nil && description.Kinds&^kindObject != 0 {
			return 0, newError(ErrNeedsPages, "field %.80q is repeated in a row, or has mixed types", field.getName())
		}
		if field.children == nil {
			storedSize += description.StoredSize
		}
		occurrence := fieldOccurrence{field, header.FirstKey, header.LastKey, description.IsSparse}
		if description.IsSparse {
			occurrence.firstKey, occurrence.lastKey = description.FirstKey, description.LastKey
		}
		p.occurrences = append(p.occurrences, occurrence)
	}
	return storedSize, nil
}

// checkOccurrences reports whether a scan of the pages of keys would find each field of the filter. It fails with
// ErrNeedsPages if the header does not show that.
func (p *IndexPlan) checkOccurrences(keys span, allowsUnknownFields bool) (hasAllFields bool, _ error) {
	isRequested := func(key int64) bool { return key >= keys.start && key < keys.end }
	for _, occurrence := range p.occurrences {
		occurs := isRequested(occurrence.firstKey) || isRequested(occurrence.lastKey)
		if occurrence.isSparse && !occurs && !allowsUnknownFields {
			return false, newError(
				ErrNeedsPages,
				"only the rows show whether the key range has the field %.80q",
				occurrence.field.getName(),
			)
		}
		// If no field is known to occur, all are in every row. The range then has no row of this chunk, or no other
		// chunk.
		hasAllFields = hasAllFields || occurs
	}
	return hasAllFields || p.header.IsParquet && p.header.RowCount > 0, nil
}

func (r *IndexResolver) resolveTypes(header *pb.IndexHeader) (*resolvedFilter, error) {
	var operands []*pb.TableField
	for _, condition := range r.Filter.Conditions {
		description, err := findDescription(header, condition.Path)
		if err != nil {
			return nil, err
		}
		operands = append(
			operands,
			&pb.TableField{
				Type:         description.Type,
				IsList:       description.IsList,
				Kinds:        description.Kinds,
				ElementKinds: description.ElementKinds,
			},
		)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isEqual := func(a, b *pb.TableField) bool { return proto.Equal(a, b) }
	if r.latest == nil || r.latest.isParquet != header.IsParquet ||
		!slices.EqualFunc(r.latest.operands, operands, isEqual) {
		keyField := r.KeyField
		if header.IsParquet && len(operands) > 0 {
			// Rows come with their keys, and the name of the key's column may differ in case. So this adds no field.
			keyField = r.Filter.Conditions[0].Path[0]
		}
		resolved := &resolvedFilter{isParquet: header.IsParquet, operands: operands}
		resolved.rowFilter = newJSONFilter(r.Filter, keyField)
		for number := 0; number < len(operands) && resolved.err == nil; number++ {
			hashValues := hashJSONValues
			if header.IsParquet {
				hashValues = hashParquetValues
			}
			hashes, err := hashValues(&resolved.rowFilter.conditions[number], operands[number])
			if err != nil {
				resolved.err = fmt.Errorf("%w: %s", ErrNeedsPages, err.Error())
			}
			slices.Sort(hashes)
			resolved.hashes = append(resolved.hashes, slices.Compact(hashes))
		}
		r.latest = resolved
	}
	return r.latest, r.latest.err
}

// hashParquetValues also sets condition.column.
func hashParquetValues(condition *jsonCondition, description *pb.TableField) (hashes []uint64, _ error) {
	operand := &field{}
	if description.Type != nil {
		operand.valueType = newValueType(description.Type)
	}
	if description.IsList {
		operand = &field{element: operand}
	}
	converted, err := convertCondition(condition.Condition, operand)
	if err != nil {
		return nil, err
	}
	condition.column = renderCondition(converted)
	for text := range condition.column.texts {
		hashes = append(hashes, index.HashValue([]byte(text)))
	}
	return hashes, nil
}

func hashJSONValues(condition *jsonCondition, description *pb.TableField) (hashes []uint64, _ error) {
	kinds, otherKinds := description.Kinds, uint32(0)
	if condition.Element != nil {
		kinds, otherKinds = description.ElementKinds, description.Kinds&^kindList
	}
	if otherKinds|kinds&(kindList|kindObject) != 0 || kinds&kindNumber != 0 && condition.nonNumber != nil ||
		kinds&kindBoolean != 0 && condition.nonBoolean != nil {
		return nil, fmt.Errorf("field %.80q has values that the condition cannot compare", condition.FormatField())
	}
	for _, text := range condition.Values {
		if kinds&(kindString|kindBoolean) != 0 {
			hashes = append(hashes, index.HashText([]byte(text)))
		}
		if kinds&kindNumber != 0 {
			hashes = append(hashes, index.HashValue([]byte(text)))
		}
	}
	return hashes, nil
}
