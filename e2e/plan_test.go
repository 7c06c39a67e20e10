package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type planResult struct {
	BytesToMove      int  `json:"bytes_to_move"`
	FloorsMet        bool `json:"floors_met"`
	ChunksBelowFloor int  `json:"chunks_below_floor"`
}

func TestPlanPredictsADrainAndChangesNothing(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	totalBytes := 0
	for start := 100; start < 500; start += 100 {
		rows := buildRows(start, start+100, 0)
		w.writeFile("rows.jsonl", rows)
		w.runCommand("chunk put events rows.jsonl --range %d:%d --wait", start, start+100)
		totalBytes += len(rows)
	}
	type workerList struct {
		Workers []struct {
			Name, Operator string
			Draining       bool
		}
	}
	workers, settings, chunks := runJSONCommand[workerList](w, "node list"), w.runCommand("config get"), w.listChunks()
	removal := fmt.Sprint("plan --set repair_delay=1h --remove-operator ", workers.Workers[0].Operator)
	waitUntil(t, "every worker is connected", func() bool { return runJSONCommand[planResult](w, "plan") == planResult{FloorsMet: true} })

	assert.Equal(t, planResult{ChunksBelowFloor: 4}, runJSONCommand[planResult](w, "%s", removal))
	assert.Equal(t, planResult{BytesToMove: totalBytes, FloorsMet: true}, runJSONCommand[planResult](w, "%s --add-workers 1", removal))
	assert.Regexp(t, `floors +NOT met: 4 chunks`, w.runCommand("%s", removal))
	assert.Contains(t, w.runFailingCommand("plan --remove-operator nobody"), `"nobody"`)
	assert.Contains(t, w.runFailingCommand("plan --set cycle=fast"), `"fast"`)

	assert.Equal(t, workers, runJSONCommand[workerList](w, "node list"))
	assert.Equal(t, settings, w.runCommand("config get"))
	require.True(t, slices.EqualFunc(chunks, w.listChunks(), func(a, b chunk) bool { return slices.Equal(a.Replicas, b.Replicas) }))
}
