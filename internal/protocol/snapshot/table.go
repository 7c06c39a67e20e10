package snapshot

import "math"

// tableEditor edits a sorted table of rows R, which is stored as a tree of immutable blocks B
// under the keys of their first rows.
type tableEditor[R, B any] struct {
	blockLength int
	getKey      func(row *R) int64
	// takeRows appends the rows of a block that is being removed.
	takeRows   func(rows []R, block B) []R
	buildBlock func(rows []R) B
	// oldRows and newRows are reused buffers.
	oldRows, newRows []R
}

// editRows removes the rows with removedKeys and then adds addedRows. Both are ascending. It rebuilds each touched block once.
func (e *tableEditor[R, B]) editRows(blocks *tree[B], removedKeys []int64, addedRows []R, owner *treeOwner) {
	for len(removedKeys)+len(addedRows) > 0 {
		key, hasNext := int64(math.MaxInt64), true
		if len(removedKeys) > 0 {
			key = removedKeys[0]
		}
		if len(addedRows) > 0 {
			key = min(key, e.getKey(&addedRows[0]))
		}
		e.newRows = e.newRows[:0]
		addRowsUpTo := func(limit int64) {
			count := 0
			for count < len(addedRows) && e.getKey(&addedRows[count]) <= limit {
				count++
			}
			e.newRows, addedRows = append(e.newRows, addedRows[:count]...), addedRows[count:]
		}
		// A block that has become short absorbs its successor.
		for hasNext && len(e.newRows) < e.blockLength/4 {
			key, hasNext = e.takeBlock(blocks, key, owner)
			for index := range e.oldRows {
				rowKey := e.getKey(&e.oldRows[index])
				if addRowsUpTo(rowKey); len(removedKeys) > 0 && removedKeys[0] == rowKey {
					removedKeys = removedKeys[1:]
				} else {
					e.newRows = append(e.newRows, e.oldRows[index])
				}
			}
			addRowsUpTo(key - int64(countIf(hasNext)))
		}
		e.putRows(blocks, e.newRows, hasNext, owner)
	}
}

// takeBlock moves the block for key, if any, into oldRows. nextKey is that of the following block, or math.MaxInt64.
func (e *tableEditor[R, B]) takeBlock(blocks *tree[B], key int64, owner *treeOwner) (nextKey int64, hasNext bool) {
	e.oldRows, nextKey = e.oldRows[:0], math.MaxInt64
	blocks.scanFromFloor(key, func(blockKey int64, block B) bool {
		if hasNext = len(e.oldRows) > 0; hasNext {
			nextKey = blockKey
		} else {
			e.oldRows = e.takeRows(e.oldRows, block)
		}
		return !hasNext
	})
	if len(e.oldRows) > 0 {
		blocks.deleteKey(e.getKey(&e.oldRows[0]), owner)
	}
	return nextKey, hasNext
}

// putRows fills the blocks at the end of the table, where appends follow, and elsewhere divides the rows evenly.
func (e *tableEditor[R, B]) putRows(blocks *tree[B], rows []R, hasNext bool, owner *treeOwner) {
	for blockCount := (len(rows) + e.blockLength - 1) / e.blockLength; blockCount > 0; blockCount-- {
		count := min(len(rows), e.blockLength)
		if hasNext {
			count = len(rows) / blockCount
		}
		blocks.putValue(e.getKey(&rows[0]), e.buildBlock(rows[:count]), owner)
		rows = rows[count:]
	}
}
