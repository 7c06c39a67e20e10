package planner

import (
	"iter"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// waitingChanges holds unstarted changes by dataset. It has no empty set.
type waitingChanges map[placement.Dataset]*changeSet

func (w waitingChanges) addChange(current *changeTask) {
	dataset := current.change.Dataset()
	if w[dataset] == nil {
		w[dataset] = &changeSet{}
	}
	w[dataset].Set(current.change.ID(), current)
}

func (w waitingChanges) removeChange(change placement.Change) {
	if changes := w[change.Dataset()]; changes != nil {
		if changes.Delete(change.ID()); changes.Len() == 0 {
			delete(w, change.Dataset())
		}
	}
}

// popOldest removes and yields changes in the order of submission. It leaves
// the rest of a dataset once isSkipped is true of it.
func (w waitingChanges) popOldest(isSkipped func(placement.Dataset) bool) iter.Seq[*changeTask] {
	return func(yield func(*changeTask) bool) {
		var heads changeSet
		addHead := func(dataset placement.Dataset) {
			if changes := w[dataset]; changes != nil && !isSkipped(dataset) {
				id, oldest, _ := changes.Min()
				heads.Set(id, oldest)
			}
		}
		for dataset := range w {
			addHead(dataset)
		}
		for heads.Len() > 0 {
			_, oldest, _ := heads.PopMin()
			w.removeChange(oldest.change)
			if !yield(oldest) {
				return
			}
			addHead(oldest.change.Dataset())
		}
	}
}
