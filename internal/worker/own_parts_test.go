package worker

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestJoinReadsTheWorkersOwnPart(t *testing.T) {
	f := newFixture(t)
	data := f.addObject(1, 400_000)
	f.addParts(1, data, 2)
	holder, joiner := f.createWorker("holder").startProcess(), f.createWorker("joiner").startProcess()
	holder.placeReplica(2)
	joiner.placeReplica(3)
	f.takeRequests()
	joiner.placeReplica(1)
	joiner.requireServes(1, data)
	assert.Empty(t, f.takeRequests(), "the join has read the origin")
}
