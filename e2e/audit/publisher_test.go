package audit

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

type changeResponse struct{ Change changeStatus }

// publication is a submission with its request.
type publication struct {
	*submission
	request object
}

// prepareChange stores the objects of s, whose chunks end at the given keys.
func (c *cluster) prepareChange(s *submission, ends ...int64) publication {
	var tag int
	c.updateHistory(func(h *history) { tag, h.Submissions = len(h.Submissions), append(h.Submissions, s) })
	adds, start := []object{}, s.From
	for _, end := range ends {
		added, name := chunk{start, end, tag}, fmt.Sprintf("%d-%d.jsonl", tag, start)
		var content bytes.Buffer
		added.writeRows(&content, start, end)
		digest := sha256.Sum256(content.Bytes())
		if s.HasWrongHash && end == s.To {
			digest[0]++
		}
		c.checkError(os.WriteFile(filepath.Join(c.origin.DataDirectory, "objects", name), content.Bytes(), 0o644))
		adds = append(adds, object{"start": start, "end": end, "url": c.origin.URL + "/" + name, "size": content.Len(),
			"sha256": fmt.Sprintf("%x", digest), "format": "CHUNK_FORMAT_JSON_LINES"})
		s.Adds, start = append(s.Adds, added), end
	}
	request := object{"dataset": "events", "idempotencyKey": fmt.Sprint("key-", tag), "add": adds}
	if s.IsReplace {
		request["replace"] = []object{{"start": s.From, "end": s.To}}
	}
	if !s.IsReplace {
		request["skipOutdated"] = tag%2 == 0 // An earlier release's client sets it.
	}
	return c.addPublication(s, request)
}

// addPublication bases the request on the current snapshot.
func (c *cluster) addPublication(s *submission, request object) publication {
	var current clusterStatus
	c.callUntilAnswered("GetSnapshot", object{}, &current)
	s.Base, request["basedOn"] = current.Snapshot, current.Snapshot
	p := publication{s, request}
	c.updateHistory(func(*history) { c.publications = append(c.publications, p) })
	return p
}

// prepareGroup replaces the chunks of the group that starts at from by a random partition.
func (c *cluster) prepareGroup(random *rand.Rand, from int64, hasWrongHash bool) publication {
	var ends []int64
	for end := from + slotKeys; end <= from+groupKeys; end += slotKeys {
		if end == from+groupKeys || random.IntN(4) > 0 {
			ends = append(ends, end)
		}
	}
	return c.prepareChange(&submission{From: from, To: from + groupKeys, IsReplace: true, HasWrongHash: hasWrongHash}, ends...)
}

// submitChange abandons its first attempt after firstTimeout, and returns the change's ID or zero.
func (c *cluster) submitChange(p publication, firstTimeout time.Duration) uint64 {
	var response changeResponse
	p.Wait.Start = c.getTime()
	timeout := firstTimeout
	c.waitUntil("SubmitChange is answered", func() bool {
		status := c.callAPI("SubmitChange", object{"change": p.request}, &response, timeout)
		timeout, p.IsRefused = 3*time.Second, isRefusal(status)
		if status == http.StatusOK {
			p.Answers = append(p.Answers, response.Change)
			return true
		}
		p.IsAmbiguous = p.IsAmbiguous || !p.IsRefused
		return p.IsRefused
	})
	p.AnsweredAt = c.getTime()
	return response.Change.ID
}

// waitWithAPI returns the snapshot in which the change is served, or zero if it ended otherwise.
func (c *cluster) waitWithAPI(ctx context.Context, p publication, id uint64) uint64 {
	for ctx.Err() == nil {
		var response changeResponse
		if c.callAPI("GetChange", object{"id": id, "waitMilliseconds": 1000}, &response, 2*time.Second) != http.StatusOK {
			sleepFor(ctx, pollInterval)
			continue
		}
		status := response.Change
		p.Answers = append(p.Answers, status)
		if status.Served {
			return status.Snapshot
		} else if status.State == stateFailed || status.State == stateCancelled {
			p.FailedAt = c.getTime()
			return 0
		}
	}
	return 0
}

func (c *cluster) waitWithCLI(ctx context.Context, _ publication, id uint64) uint64 {
	var result struct{ Snapshot uint64 }
	if output, err := c.tryCommand(ctx, "change status %d --wait --json", id); err == nil {
		c.checkError(json.Unmarshal(output, &result))
	}
	return result.Snapshot
}

// runPublisher submits random changes, which overlap those of the other publishers.
func (c *cluster) runPublisher(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, time.Duration(random.IntN(400))*time.Millisecond) {
		from := random.Int64N(datasetKeys/groupKeys) * groupKeys
		var p publication
		switch choice := random.IntN(20); {
		case choice < 9:
			from += random.Int64N(groupKeys/slotKeys) * slotKeys
			p = c.prepareSlot(from)
		case choice < 11:
			p = c.prepareChange(&submission{From: from, To: from + groupKeys, IsReplace: true})
		default:
			p = c.prepareGroup(random, from, choice == 11)
		}
		id := c.submitChange(p, time.Duration(random.IntN(30_000))*time.Microsecond)
		if id == 0 {
			continue
		}
		wait := c.waitWithAPI
		switch random.IntN(8) {
		case 0:
			p.IsCancelled = c.callUntilAnswered("CancelChange", object{"id": id}, &changeResponse{})
			continue
		case 1:
			successor := c.prepareGroup(random, from/groupKeys*groupKeys, false)
			successor.request["supersede"] = id
			c.submitChange(successor, time.Second)
		case 2:
			wait = c.waitWithCLI
		}
		// The timeout lets the publisher continue while a change waits for disk space.
		waitCtx, cancel := context.WithTimeout(ctx, 3*heartbeatInterval)
		c.recordServed(p, wait(waitCtx, p, id))
		cancel()
	}
}

// recordServed ends a wait, and reads the change from every gateway. A snapshot of zero means that it was not served.
func (c *cluster) recordServed(p publication, snapshot uint64) {
	if snapshot == 0 {
		return
	}
	p.ServedSnapshot, p.Wait.End = snapshot, c.getTime()
	c.updateHistory(func(*history) { c.servedRequests = append(c.servedRequests, p.request) })
	for _, gateway := range c.gateways {
		c.readers.Go(func() { c.readRows(&read{Gateway: gateway.Name, From: p.From, To: p.From + 1, AllowGaps: true}, 0) })
	}
}

// resolveChanges records the outcome of each submission, while no publisher runs.
// A dry run finds the change of an idempotency key, and never creates one.
func (c *cluster) resolveChanges() {
	c.waitUntil("no change is pending", func() bool { return c.getStatus().PendingChanges == 0 })
	for _, p := range c.publications {
		var response changeResponse
		c.callUntilAnswered("SubmitChange", object{"change": p.request, "dryRun": true}, &response)
		p.Final = response.Change
		if p.Final.State == stateFailed {
			p.FailedAt = cmp.Or(p.FailedAt, c.getTime())
		}
		if p.Final.ID != 0 {
			p.Answers = append(p.Answers, p.Final)
		}
	}
	for before := uint64(0); ; {
		var page struct {
			Changes      []changeStatus
			NextBeforeID uint64 `json:"nextBeforeId,string"`
		}
		c.callUntilAnswered("ListChanges", object{"dataset": "events", "beforeId": before}, &page)
		for _, change := range page.Changes {
			c.updateHistory(func(h *history) {
				if change.Priority == rerunPriority {
					h.Reruns = append(h.Reruns, rerun{Answer: change})
				} else {
					h.ChangeIDs = append(h.ChangeIDs, change.ID)
				}
			})
		}
		before = page.NextBeforeID
		if before == 0 {
			return
		}
	}
}
