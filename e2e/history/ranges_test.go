//go:build linux

package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// registerContent returns the bytes of added, and keeps them for getContent.
func (c *cluster) registerContent(added chunk) []byte {
	content := added.buildRows(added.Slots)
	c.contents.Store(hashBytes(content), content)
	return content
}

// getContent returns nil unless a publisher has submitted a file with that hash.
func (c *cluster) getContent(sha256 string) []byte {
	value, _ := c.contents.Load(sha256)
	content, _ := value.([]byte)
	return content
}

type listedVersion struct {
	staleSnapshot uint64
	listedChunk
	URL      string
	Size     int
	Replicas []string
	Parts    []listedPart
	dataset  string
	snapshot uint64
	listedAt time.Duration
}

// listVersions returns the chunks of every dataset. isComplete is false if a listing failed.
func (c *cluster) listVersions(gateway *node, allowStale bool) (versions []listedVersion, isComplete bool) {
	names := []string{"events", "pinned", editedDataset.name}
	for _, dataset := range fileDatasets {
		names = append(names, dataset.name)
	}
	for _, dataset := range names {
		var answer read
		var listing struct{ Chunks []listedVersion }
		_ = json.Unmarshal(c.sendQuery(&answer, gateway, fmt.Sprintf("/v1/datasets/%s/chunks?allow_gaps=true&allow_stale=%t", dataset, allowStale)), &listing)
		if answer.Failure != "" && answer.Failure != "unknown_dataset" {
			return nil, false
		}
		for _, listed := range listing.Chunks {
			listed.dataset, listed.snapshot, listed.listedAt = dataset, answer.Snapshot, answer.Start
			if answer.IsStale {
				listed.staleSnapshot = answer.Snapshot
			}
			versions = append(versions, listed)
		}
	}
	return versions, true
}

// runRangeReader reads random byte ranges of current and replaced versions, and key ranges that end inside a slot.
func (c *cluster) runRangeReader(ctx context.Context, random *rand.Rand, gateway *node) {
	var retained []listedVersion
	for sleepFor(ctx, 40*time.Millisecond) {
		current, _ := c.listVersions(gateway, true)
		retained = slices.DeleteFunc(append(retained, current...), func(v listedVersion) bool { return c.getTime() > v.listedAt+maxQueryDuration })
		for _, versions := range [][]listedVersion{current, retained} {
			if len(versions) > 0 {
				c.readByteRange(random, gateway, chooseElement(random, versions))
			}
		}
		r := keyRangeRead{Read: read{AllowStale: true}, FromKey: groupSlots*slotKeys + random.IntN(groupSlots*slotKeys)}
		r.ToKey = r.FromKey + 1 + random.IntN(slotKeys)
		c.readKeyRange(&r, gateway, "rows?")
		appendRecord(c, &c.history.KeyRangeReads, r)
	}
}

// readKeyRange appends the parameters of r to endpoint, which ends with "?" or "&".
func (c *cluster) readKeyRange(r *keyRangeRead, gateway *node, endpoint string) {
	path := fmt.Sprintf("/v1/datasets/events/%sfrom=%d&to=%d&allow_gaps=true&allow_stale=%t", endpoint, r.FromKey, r.ToKey, r.Read.AllowStale)
	answer := c.sendQuery(&r.Read, gateway, path)
	r.Hash, r.ByteCount = hashBytes(answer), len(answer)
}

// hasExpectedBytes reports whether r has the whole answer of its snapshot, or a prefix of it if r has failed.
func (c *checker) hasExpectedBytes(r keyRangeRead) bool {
	var rows []byte
	for key := r.FromKey; key < r.ToKey; key++ {
		content := c.findWrite(key/slotKeys, r.Read.Snapshot).content
		rows = append(rows, content.buildKeyRows(key, key+1)...)
	}
	expected := prefixRows(rows, r.Read.EngineQuery)
	if r.Read.Failure != "" {
		expected = expected[:min(len(expected), r.ByteCount)]
	}
	return r.Hash == hashBytes(expected)
}

func (c *cluster) readByteRange(random *rand.Rand, gateway *node, version listedVersion) {
	r := byteRangeRead{Read: read{AllowStale: true}, ListedAt: version.listedAt, Version: version.Version, StaleSnapshot: version.staleSnapshot}
	if content := c.getContent(version.SHA256); len(content) == version.Size {
		start := random.IntN(len(content))
		end := min(len(content), start+1+random.IntN(1<<random.IntN(22)))
		r.Read.ByteRange = fmt.Sprintf("bytes=%d-%d", start, end-1)
		body := c.sendQuery(&r.Read, gateway, strings.TrimPrefix(version.URL, "http://"+gateway.listenAddress))
		r.HasSubmittedBytes = r.Read.Failure == "" && bytes.Equal(body, content[start:end]) && strings.Trim(r.Read.entityTag, `"`) == version.SHA256
	}
	appendRecord(c, &c.history.ByteRangeReads, r)
}

func (c *checker) checkRangeReads() {
	for _, r := range c.KeyRangeReads {
		c.checkRule(ruleFailedQuery, r.Read.Failure == "" || c.isUnavoidable(r.Read, r.FromKey, r.ToKey), "%+v", r)
		c.checkRule(c.selectRangeRule(r.Read), c.hasExpectedBytes(r), "%+v", r)
	}
	for _, r := range c.ByteRangeReads {
		c.checkByteRangeRead(c.selectRangeRule(r.Read), r)
	}
	for _, r := range c.ParquetReads {
		c.checkByteRangeRead(ruleWrongParquet, r)
	}
}

func (c *checker) checkByteRangeRead(rule string, r byteRangeRead) {
	c.checkRule(rule, r.HasSubmittedBytes || r.Read.Failure != "" && c.mayLackVersion(r), "%+v", r)
}

// findLastConfirmation returns the time from which the version stays readable for maxQueryDuration.
// A stale listing confirms nothing, so it is then the last answer under a lease that had no later snapshot.
func (c *checker) findLastConfirmation(r byteRangeRead) (confirmedAt time.Duration) {
	if r.StaleSnapshot == 0 {
		return r.ListedAt
	}
	for _, other := range c.Reads {
		if other.Failure == "" && !other.IsStale && other.Snapshot <= r.StaleSnapshot {
			confirmedAt = max(confirmedAt, other.Start)
		}
	}
	return confirmedAt
}

func (c *checker) mayLackVersion(r byteRangeRead) bool {
	target := readTarget{version: r.Version, snapshot: cmp.Or(r.Read.Snapshot, c.findSnapshotBefore(r.Read.Start)), listedAt: r.ListedAt}
	if r.Read.IsStale {
		target.listedAt = min(r.ListedAt, c.findPublicationTime(r.Read.Snapshot))
	}
	return r.Read.End > c.findLastConfirmation(r)+maxQueryDuration || c.isUnavoidableWithAHolder(r.Read) || c.mayHaveNoCopy(r.Read, target)
}

func (c *checker) selectRangeRule(r read) string {
	if slices.ContainsFunc(c.Faults, func(f fault) bool { return f.Name == faultForging && f.overlaps(r.interval) }) {
		return ruleForgedAnswer
	}
	return ruleWrongRange
}
