package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// rerunPriority tells the changes of reruns from those of submissions.
const rerunPriority = "CHANGE_PRIORITY_BULK"

// sendRerun repeats a request once, as plain JSON, with its base and without its key, and reports whether it was answered.
func (c *cluster) sendRerun(original object, skipsConflicts bool) bool {
	request := object{"dataset": "events", "add": original["add"], "basedOn": original["basedOn"], "priority": rerunPriority}
	if replace, isReplace := original["replace"]; isReplace {
		request["replace"] = replace
	} else {
		request["skipConflicts"] = skipsConflicts
	}
	var response changeResponse
	status := c.callAPI("SubmitChange", object{"change": request}, &response, 3*time.Second)
	if status != http.StatusOK && !isRefusal(status) {
		return false
	}
	c.updateHistory(func(h *history) { h.Reruns = append(h.Reruns, rerun{isRefusal(status), response.Change}) })
	return true
}

// runRerunner repeats served changes while the publishers replace them.
func (c *cluster) runRerunner(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, cycle) {
		var requests []object
		c.updateHistory(func(*history) { requests = c.servedRequests })
		if len(requests) > 0 {
			c.sendRerun(requests[len(requests)-1-random.IntN(min(len(requests), 2<<random.IntN(8)))], random.IntN(2) == 0)
		}
	}
}

// deleteAfterFailedChange returns a change that failed, and whose range was then deleted.
func (c *cluster) deleteAfterFailedChange() publication {
	const from = datasetKeys - groupKeys
	publish := func(s submission, ends ...int64) publication {
		s.From, s.To = from, datasetKeys
		p := c.prepareChange(&s, ends...)
		c.waitWithAPI(c.ctx, p, c.submitChange(p, time.Second))
		return p
	}
	publish(submission{IsReplace: true}, datasetKeys)
	failed := publish(submission{HasWrongHash: true}, datasetKeys)
	publish(submission{IsReplace: true})
	c.resolveChanges()
	return failed
}

// rerunChanges repeats the outdated change and every one that has been visible, and imports the initial chunks again with the CLI.
func (c *cluster) rerunChanges(outdated publication) {
	var manifest []byte
	for index, p := range c.publications {
		if p.Final.State != stateVisible && p.submission != outdated.submission {
			continue
		}
		c.waitUntil("a rerun is answered", func() bool { return c.sendRerun(p.request, index%2 == 0) })
		if index >= datasetKeys/groupKeys {
			continue
		}
		for _, added := range p.request["add"].([]object) {
			manifest = appendManifestLine(manifest, added)
		}
	}
	c.checkError(os.WriteFile(filepath.Join(c.directory, "manifest.jsonl"), manifest, 0o644))
	c.waitUntil("the import is answered", func() bool {
		_, err := c.tryCommand(c.ctx, "chunk import events manifest.jsonl --priority bulk --skip-conflicts")
		if err == nil {
			return true
		}
		c.t.Logf("the repeated import failed: %v", err)
		return false
	})
}

func appendManifestLine(manifest []byte, added object) []byte {
	line := maps.Clone(added)
	delete(line, "format")
	encoded, _ := json.Marshal(line)
	return append(append(manifest, encoded...), '\n')
}

// revertFirstGroup replaces the first group, and then returns deliberately to its initial chunks.
func (c *cluster) revertFirstGroup(random *rand.Rand) {
	c.submitChange(c.prepareGroup(random, 0, false), time.Second)
	c.resolveChanges()
	initial := c.publications[0]
	revert, request := &submission{From: initial.From, To: initial.To, Adds: initial.Adds, IsReplace: true}, maps.Clone(initial.request)
	request["idempotencyKey"] = "revert"
	c.updateHistory(func(h *history) { h.Submissions = append(h.Submissions, revert) })
	c.submitChange(c.addPublication(revert, request), time.Second)
}

// compactLogs commits large refusals until each scheduler has a checkpoint. The stamps then outlive their log entries.
func (c *cluster) compactLogs() {
	added := maps.Clone(c.publications[0].request["add"].([]object)[0])
	added["url"] = fmt.Sprint("https://origin.invalid/", strings.Repeat("padding/", 120), "object")
	changes := slices.Repeat([]object{{"dataset": "events", "add": []object{added}}}, 9000)
	c.waitUntil("every scheduler has compacted its log", func() bool {
		c.callAPI("SubmitChanges", object{"changes": changes, "callId": time.Now().String()}, &struct{}{}, waitTimeout)
		return !slices.ContainsFunc(c.schedulers, func(scheduler *node) bool {
			checkpoints, _ := filepath.Glob(filepath.Join(scheduler.DataDirectory, "snapshots", "*[0-9]", "meta.json"))
			return len(checkpoints) == 0
		})
	})
}
