package checker

import (
	"fmt"
	"maps"
	"slices"
)

// changeState is what the publisher sent and received for one idempotency key.
type changeState struct {
	*Submission
	// acknowledged is when ack was received.
	acknowledged Time
	ack          *Ack
	outcome      *Outcome
	// outcomeTime is when outcome was received.
	outcomeTime Time
}

// objectState is an object and, once its change is acknowledged, its version.
type objectState struct {
	Object
	dataset string
	version uint64
	base    *objectState
}

// getOriginal returns the first object with the same bytes. It is nil for nil.
func (o *objectState) getOriginal() *objectState {
	for o != nil && o.base != nil && len(o.EditedKeys) == 0 {
		o = o.base
	}
	return o
}

// hasRowsOf tells whether o is other, or derives from it without an edit in [from, to).
func (o *objectState) hasRowsOf(other *objectState, from, to int64) bool {
	for ; o != nil && o != other; o = o.base {
		index, _ := slices.BinarySearch(o.EditedKeys, from)
		if index < len(o.EditedKeys) && o.EditedKeys[index] < to {
			return false
		}
	}
	return o != nil
}

// changeLog holds the submitted changes.
type changeLog struct {
	changes          []*changeState
	changesByKey     map[string]*changeState
	objects          map[int64]*objectState
	objectsByVersion map[uint64]*objectState
}

func newChangeLog() changeLog {
	return changeLog{changesByKey: map[string]*changeState{}, objects: map[int64]*objectState{}, objectsByVersion: map[uint64]*objectState{}}
}

// listPossibleObjects returns the object of a version or, if no acknowledgement names
// the version, every object without one.
func (l *changeLog) listPossibleObjects(version uint64) []*objectState {
	if object := l.objectsByVersion[version]; object != nil {
		return []*objectState{object}
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(l.objects)), func(object *objectState) bool { return object.version != 0 })
}

func (l *changeLog) getChange(key string) (*changeState, error) {
	change := l.changesByKey[key]
	if change == nil {
		return nil, fmt.Errorf("change key %q has no submission", key)
	}
	return change, nil
}

func (c *Checker) addSubmission(submission *Submission) error {
	if c.changesByKey[submission.Key] != nil || len(submission.Objects) == 0 {
		return fmt.Errorf("submission %q repeats a key or has no objects", submission.Key)
	}
	change := &changeState{Submission: submission}
	c.changes = append(c.changes, change)
	c.changesByKey[submission.Key] = change
	for _, object := range submission.Objects {
		c.objects[object.ID] = &objectState{Object: object, dataset: submission.Dataset, base: c.objects[object.Base]}
	}
	return nil
}

func (c *Checker) addAck(ack *Ack, now Time) error {
	change, err := c.getChange(ack.Key)
	if err != nil {
		return err
	}
	if first := change.ack; first != nil {
		if *first != *ack {
			c.report(ruleAppliedTwice, now, "key %s was acknowledged as change %d and as change %d", ack.Key, first.Change, ack.Change)
		}
		return nil
	}
	change.ack, change.acknowledged = ack, now
	for index, added := range change.Objects {
		object := c.objects[added.ID]
		object.version = ack.FirstVersion + uint64(index)
		if other := c.objectsByVersion[object.version]; other != nil {
			c.report(ruleLostChange, now, "version %d was issued for object %d and again for object %d", object.version, other.ID, object.ID)
		}
		c.objectsByVersion[object.version] = object
		c.checkAnswersOfVersion(object.version)
	}
	return nil
}

func (c *Checker) addOutcome(outcome *Outcome, now Time) error {
	change, err := c.getChange(outcome.Key)
	if err == nil {
		change.outcome, change.outcomeTime = outcome, now
	}
	return err
}

func (c *Checker) checkChanges() {
	type chunkShape struct{ Start, End, Size int64 }
	// An unacknowledged submission may have been committed, once.
	unclaimed := map[chunkShape]int{}
	for _, change := range c.changes {
		if change.ack != nil {
			c.checkAcknowledgedChange(change)
			continue
		}
		for _, object := range change.Objects {
			unclaimed[chunkShape{Start: object.Start, End: object.End, Size: object.Size}]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.versions)) {
		version := c.versions[id]
		shape := chunkShape{Start: version.Start, End: version.End, Size: version.Size}
		object := c.objectsByVersion[id]
		switch {
		case version.Parent != 0:
		case object == nil && unclaimed[shape] > 0:
			unclaimed[shape]--
		case object == nil:
			c.report(ruleAppliedTwice, version.firstObserved, "version %d of [%d, %d) belongs to no acknowledged change", id, shape.Start, shape.End)
		case object.dataset != version.Dataset || object.Start != shape.Start || object.End != shape.End || object.Size != shape.Size:
			c.report(ruleLostChange, version.firstObserved, "version %d was acknowledged for object %d, and has another range or size", id, object.ID)
		}
	}
}

func (c *Checker) checkAcknowledgedChange(change *changeState) {
	var observed []*versionState
	for _, object := range change.Objects {
		if version := c.versions[c.objects[object.ID].version]; version != nil {
			observed = append(observed, version)
		}
	}
	if len(observed) > 0 {
		first := observed[0]
		isSplit := slices.ContainsFunc(observed, func(other *versionState) bool { return other.VisibleFrom != first.VisibleFrom })
		if isSplit || len(observed) < len(change.Objects) {
			c.report(rulePartlyVisible, first.firstObserved, "snapshot %d shows only a part of change %d", first.VisibleFrom, change.ack.Change)
		}
		return
	}
	if change.outcome == nil {
		return
	}
	state := change.outcome.State
	switch state {
	case StateUnknown, StateVisible, StateSuperseded:
		if !c.hasSuccessor(change) {
			c.report(ruleLostChange, change.outcomeTime, "change %d is %s, no snapshot shows it, and no later change replaces it", change.ack.Change, state)
		}
	}
}

// hasSuccessor tells whether a change that may be ordered after change overlaps it.
func (c *Checker) hasSuccessor(change *changeState) bool {
	return slices.ContainsFunc(c.changes, func(other *changeState) bool {
		return (other.ack == nil || other.ack.Change > change.ack.Change) && other.overlaps(change)
	})
}

// overlaps tells whether two changes have a key in common.
func (s *changeState) overlaps(other *changeState) bool {
	return s.Dataset == other.Dataset && slices.ContainsFunc(s.Objects, func(a Object) bool {
		return slices.ContainsFunc(other.Objects, func(b Object) bool { return a.Start < b.End && b.Start < a.End })
	})
}
