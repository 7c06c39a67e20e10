package chunkdata

import (
	"math"
	"math/rand/v2"
	"slices"
)

// DrawEdit makes o a copy of base in which a share of the rows, and at least one,
// is its own. Those rows are scattered: each lies in its own part of the file.
func (o *Object) DrawEdit(base *Object, changedFraction float64) {
	rowCount := o.CountRows()
	editCount := max(1, int64(math.Round(changedFraction*float64(rowCount))))
	random := rand.New(rand.NewPCG(o.Seed, o.Object))
	o.Base, o.editedRows = base, make([]int64, editCount)
	for part := range editCount {
		first, end := part*rowCount/editCount, (part+1)*rowCount/editCount
		o.editedRows[part] = first + random.Int64N(end-first)
	}
}

// ListEditedKeys returns the keys of the rows that differ from Base, in order.
func (o *Object) ListEditedKeys() (keys []int64) {
	for _, row := range o.editedRows {
		keys = append(keys, o.GetKey(row))
	}
	return keys
}

// findLastWriter returns the newest object, among o and its bases, that wrote one
// of the rows [first, end). In those rows it has the same bytes as o.
func (o *Object) findLastWriter(first, end int64) *Object {
	writer := o
	for writer.Base != nil {
		index, _ := slices.BinarySearch(writer.editedRows, first)
		if index < len(writer.editedRows) && writer.editedRows[index] < end {
			break
		}
		writer = writer.Base
	}
	return writer
}
