package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func TestRestartedNodeThatIsNeverReadyFailsTheRun(t *testing.T) {
	newMember := func(isRestarting bool, actions ...scenario.Action) *member {
		node := &member{isRestarting: isRestarting, faults: map[int]scenario.Event{}}
		for id, action := range actions {
			node.faults[id] = scenario.Event{Action: action}
		}
		return node
	}
	for name, test := range map[string]struct {
		scheduler, worker *member
		expectedNames     string
	}{
		"worker":                 {newMember(false), newMember(true, scenario.CrashWorkers), "worker"},
		"scheduler and worker":   {newMember(true, scenario.CrashSchedulers), newMember(true, scenario.CrashWorkers), "scheduler, worker"},
		"worker is still down":   {newMember(false), newMember(false, scenario.CrashWorkers), ""},
		"worker is cut off":      {newMember(false), newMember(true, scenario.CrashWorkers, scenario.PartitionWorkers), ""},
		"scheduler stays absent": {newMember(false, scenario.CrashSchedulers), newMember(true, scenario.CrashWorkers), ""},
	} {
		injector := &Injector{schedulers: []*member{test.scheduler}, members: map[string]*member{"scheduler": test.scheduler, "worker": test.worker}}
		if err := injector.CheckRestarts(t.Context(), time.Millisecond); test.expectedNames == "" {
			assert.NoError(t, err, name)
		} else {
			assert.ErrorContains(t, err, "of the run: "+test.expectedNames, name)
		}
	}
}
