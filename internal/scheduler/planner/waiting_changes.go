package planner

import (
	"iter"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// changeStream identifies the changes of one author to one dataset.
type changeStream struct {
	dataset placement.Dataset
	author  string
}

func getChangeStream(change placement.Change) changeStream {
	return changeStream{change.Dataset(), change.Author()}
}

// waitingChanges holds unstarted changes. It has no empty set.
type waitingChanges map[changeStream]*changeSet

func (w waitingChanges) addChange(current *changeTask) {
	stream := getChangeStream(current.change)
	if w[stream] == nil {
		w[stream] = &changeSet{}
	}
	w[stream].Set(current.change.ID(), current)
}

func (w waitingChanges) removeChange(change placement.Change) {
	if changes := w[getChangeStream(change)]; changes != nil {
		if changes.Delete(change.ID()); changes.Len() == 0 {
			delete(w, getChangeStream(change))
		}
	}
}

// popOldest removes and yields changes in the order of submission. It leaves
// the rest of a stream once isSkipped is true of it.
func (w waitingChanges) popOldest(isSkipped func(changeStream) bool) iter.Seq[*changeTask] {
	return func(yield func(*changeTask) bool) {
		var heads changeSet
		addHead := func(stream changeStream) {
			if changes := w[stream]; changes != nil && !isSkipped(stream) {
				id, oldest, _ := changes.Min()
				heads.Set(id, oldest)
			}
		}
		for stream := range w {
			addHead(stream)
		}
		for heads.Len() > 0 {
			_, oldest, _ := heads.PopMin()
			w.removeChange(oldest.change)
			if !yield(oldest) {
				return
			}
			addHead(getChangeStream(oldest.change))
		}
	}
}
