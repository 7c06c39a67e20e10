package planner

// reviewQueue holds the tasks to review. Those for which a small change waits have their own
// queue, because a large change or a mass repair marks more than many steps can review.
type reviewQueue struct{ urgent, other []*task }

func (q *reviewQueue) getLength() int { return len(q.urgent) + len(q.other) }

// markDirty adds a task that has become urgent to that queue too. The entry that is reached second is ignored.
func (p *Planner) markDirty(task *task) {
	if task.isUrgentlyDirty {
		return
	}
	if current := p.admission.changes[task.version.Change()]; current != nil && current.reason == smallChange && !task.isReady {
		p.dirty.urgent, task.isUrgentlyDirty = append(p.dirty.urgent, task), true
	} else if !task.isDirty {
		p.dirty.other = append(p.dirty.other, task)
	}
	task.isDirty = true
}

// reviewDirtyTasks gives each queue at least half of a step's reviews. A review can mark its task again, for the next step.
func (p *Planner) reviewDirtyTasks() {
	q := &p.dirty
	urgentCount := min(len(q.urgent), max(maxReviewsPerStep/2, maxReviewsPerStep-len(q.other)))
	otherCount := min(len(q.other), maxReviewsPerStep-urgentCount)
	p.reviewFirstTasks(&q.urgent, urgentCount)
	p.reviewFirstTasks(&q.other, otherCount)
}

func (p *Planner) reviewFirstTasks(queue *[]*task, count int) {
	for ; count > 0 && !p.step.IsFull(); count-- {
		task := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if task.isDirty {
			task.isDirty, task.isUrgentlyDirty = false, false
			p.review(task)
		}
	}
}
