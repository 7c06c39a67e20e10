//go:build linux

package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// sendQuery fills r with the outcome of a request for path, and returns the answer, or the received part of an aborted one.
func (c *cluster) sendQuery(r *read, gateway *node, path string) []byte {
	r.Gateway, r.Start = gateway.name, c.getTime()
	response, body, err := c.sendRequest("http://"+gateway.listenAddress+path, r.ByteRange, r.EngineQuery)
	r.entityTag = response.Header.Get("ETag")
	r.End, r.IsStale = c.getTime(), response.Header.Get("Chunksched-Stale") == "true"
	// The checks of a version's bytes need the snapshot of the gateway.
	r.Snapshot, _ = strconv.ParseUint(cmp.Or(response.Header.Get("Chunksched-Newest-Snapshot"), response.Header.Get("Chunksched-Snapshot")), 10, 64)
	if err != nil {
		r.Failure = err.Error()
	} else if response.StatusCode != http.StatusOK && (r.ByteRange == "" || response.StatusCode != http.StatusPartialContent) {
		var problem struct{ Code, Detail string }
		_ = json.Unmarshal(body, &problem)
		r.Failure, r.Detail = cmp.Or(problem.Code, strconv.Itoa(response.StatusCode)), problem.Detail
		return nil
	}
	return body
}

func (c *cluster) queryGateway(gateway *node, slots slotRange, isListing, allowStale bool) read {
	r := read{Slots: slots, IsListing: isListing, AllowStale: allowStale}
	c.readEvents(&r, gateway, "")
	appendRecord(c, &c.history.Reads, r)
	return r
}

// readEvents sends the request that r describes, with further parameters, and fills r with its outcome.
func (c *cluster) readEvents(r *read, gateway *node, parameters string) {
	endpoint := "rows"
	if r.IsListing {
		endpoint = "chunks"
	}
	path := fmt.Sprintf("/v1/datasets/events/%s?from=%d&to=%d&allow_gaps=true%s", endpoint, r.Slots.From*slotKeys, r.Slots.To*slotKeys, parameters)
	if r.AllowStale && c.hasPreconditions {
		path += "&allow_stale=true"
	}
	switch body := c.sendQuery(r, gateway, path); {
	case r.Failure != "":
	case r.IsListing:
		var listing struct{ Chunks []listedChunk }
		c.checkError(json.Unmarshal(body, &listing))
		r.Chunks = listing.Chunks
	default:
		r.SlotHashes = hashSlots(body, r.Slots)
	}
}

// hashSlots cuts rows before the first line that belongs to a later slot. The last slot gets all remaining bytes.
func hashSlots(rows []byte, slots slotRange) (hashes []string) {
	for slot := slots.From; slot < slots.To-1; slot++ {
		size := 0
		for line := range bytes.Lines(rows) {
			if parseKey(line) >= (slot+1)*slotKeys {
				break
			}
			size += len(line)
		}
		hashes, rows = append(hashes, hashBytes(rows[:size])), rows[size:]
	}
	return append(hashes, hashBytes(rows))
}

func (c *cluster) drawSlots(random *rand.Rand) slotRange {
	slots := c.getUsedSlots()
	if c.hasRewrites {
		slots.To = 2 * groupSlots
	} else if random.IntN(10) > 0 {
		slots.From = slots.To - 1 - random.IntN(activeGroupCount*groupSlots)
		slots.To = slots.From + 1 + random.IntN(slots.To-slots.From)
	}
	return slots
}

func (c *cluster) runReader(ctx context.Context, random *rand.Rand, gateway *node, allowStale bool) {
	for sleepFor(ctx, 30*time.Millisecond) {
		c.queryGateway(gateway, c.drawSlots(random), random.IntN(2) == 0, allowStale)
	}
}

// runVersionReader acts like a long query, which reads chunks long after it has listed them.
func (c *cluster) runVersionReader(ctx context.Context, random *rand.Rand) {
	type version struct {
		URL, SHA256 string
		Replicas    []string
		Parts       []listedPart
		listedAt    time.Duration
		gateway     *node
	}
	var versions []version
	for sleepFor(ctx, 100*time.Millisecond) {
		var answer read
		var listing struct{ Chunks []version }
		gateway := chooseElement(random, c.gateways)
		_ = json.Unmarshal(c.sendQuery(&answer, gateway, "/v1/datasets/events/chunks?allow_gaps=true"), &listing)
		for _, listed := range listing.Chunks {
			listed.listedAt, listed.gateway = answer.Start, gateway
			versions = append(versions, listed)
		}
		if versions = slices.DeleteFunc(versions, func(v version) bool { return c.getTime() > v.listedAt+maxQueryDuration }); len(versions) == 0 {
			continue
		}
		selected := chooseElement(random, versions)
		path := strings.TrimPrefix(selected.URL, "http://"+selected.gateway.listenAddress)
		if c.hasPreconditions {
			path += "?allow_stale=true"
		}
		r := versionRead{Read: read{AllowStale: true}, ListedAt: selected.listedAt, Replicas: selected.Replicas, Parts: selected.Parts}
		r.HasListedBytes = hashBytes(c.sendQuery(&r.Read, selected.gateway, path)) == selected.SHA256
		appendRecord(c, &c.history.VersionReads, r)
	}
}
