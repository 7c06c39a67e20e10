//go:build linux

package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// Publishers share the last activeGroupCount groups, and get a new one after every jobsPerGroup jobs.
	// Group 0 belongs to publishCorrection.
	activeGroupCount, jobsPerGroup = 4, 12
	// A chunk with largePaddingBytes in each row stays pending long enough to be cancelled.
	smallPaddingBytes, largePaddingBytes = 100, 25_000
)

func chooseElement[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func (c *cluster) getUsedSlots() slotRange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slotRange{0, (1 + activeGroupCount + len(c.history.Jobs)/jobsPerGroup) * groupSlots}
}

func (c *cluster) getPublisherDirectory(name string) string {
	return filepath.Join(c.directory, "publishers", name)
}

func (c *cluster) createPublisher(name string) {
	directory := c.getPublisherDirectory(name)
	c.checkError(os.MkdirAll(directory, 0o700))
	c.requireCommand("token create --dir pki --role publisher --dataset events --name %s --output %s/pki", name, directory)
	first := rand.IntN(len(c.publisherAddresses))
	addresses := strings.Join(slices.Concat(c.publisherAddresses[first:], c.publisherAddresses[:first]), ", ")
	c.checkError(os.WriteFile(filepath.Join(directory, "pki", "client.yaml"), fmt.Appendf(nil, "version: 1\ncredentials: .\nschedulers: [%s]\n", addresses), 0o600))
}

// prepareJob gives j its ID, credentials and input files, and completes its command line.
func (c *cluster) prepareJob(j *job) *job {
	c.mutex.Lock()
	c.history.Jobs = append(c.history.Jobs, j)
	j.ID, j.CreatedAt = len(c.history.Jobs), c.getTime()
	c.mutex.Unlock()
	c.createPublisher(j.getAuthor())
	input := []byte("start,end,url,size,sha256\n")
	for index := range j.Chunks {
		added := &j.Chunks[index]
		added.Job = j.ID
		rows, path := c.registerContent(*added), fmt.Sprintf("events/imported-%d-%d.jsonl", j.ID, index)
		if j.Kind == jobPut {
			input = rows
			break
		}
		c.checkError(c.storeObject(path, rows))
		input = fmt.Appendf(input, "%d,%d,%s/%s,%d,%s\n", added.Slots.From*slotKeys, added.Slots.To*slotKeys, c.originURL, path, len(rows), hashBytes(rows))
	}
	c.checkError(os.WriteFile(filepath.Join(c.getPublisherDirectory(j.getAuthor()), "input"), input, 0o600))
	keys := j.Slots.formatKeys()
	j.Arguments = map[string]string{
		jobPut:          "chunk put events input --allow-shrink --range " + keys,
		jobImport:       "chunk import events input --allow-shrink",
		jobAtomicImport: "chunk import events input --allow-shrink --replace " + keys,
		jobDelete:       "chunk delete events --range " + keys,
		jobRevert:       fmt.Sprint("change revert ", j.Reverts),
	}[j.Kind] + " --json" + j.Arguments
	if j.Kind == jobPut && j.Slots.To-j.Slots.From > 1 {
		j.Arguments += " --replace " + keys
	}
	if j.HasIdempotencyKey {
		j.Arguments += " --idempotency-key " + j.getAuthor()
	}
	return j
}

// runJob runs j in a fresh directory, as a new container would.
func (c *cluster) runJob(j *job, timeout time.Duration) attempt {
	directory := fmt.Sprint(c.getPublisherDirectory(j.getAuthor()), "-", rand.Uint64())
	c.copyDirectory(c.getPublisherDirectory(j.getAuthor()), directory)
	defer os.RemoveAll(directory)
	a := attempt{result: c.runProgram(directory, timeout, j.Arguments), Job: j.ID}
	reports := c.parseChanges(a.result)
	for _, report := range reports {
		a.ChangeIDs = append(a.ChangeIDs, report.ID)
	}
	appendRecord(c, &c.history.ChangeReports, reports...)
	appendRecord(c, &c.history.Attempts, a)
	return a
}

func (c *cluster) formatBase(snapshot uint64) string {
	if !c.hasPreconditions {
		return ""
	}
	return fmt.Sprint(" --based-on ", snapshot)
}

// drawJob returns a job of the given kind that modifies the group which listing shows.
func (c *cluster) drawJob(random *rand.Rand, listing read, kind string, paddingBytes int) *job {
	j := &job{Kind: kind, Slots: listing.Slots, Base: listing.Snapshot, HasIdempotencyKey: random.IntN(4) == 0}
	isMerged := len(listing.Chunks) == 1 && listing.Chunks[0].End-listing.Chunks[0].Start > slotKeys
	if isMerged && kind == jobImport {
		j.Kind = jobAtomicImport
	}
	if !isMerged && (kind == jobPut || kind == jobDelete) && random.IntN(3) > 0 {
		j.Slots.From += random.IntN(groupSlots)
		j.Slots.To = j.Slots.From + 1
	}
	switch kind {
	case jobPut:
		j.Chunks = []chunk{{Slots: j.Slots, PaddingBytes: paddingBytes}}
	case jobImport, jobAtomicImport:
		for slot := j.Slots.From; slot < j.Slots.To; slot++ {
			j.Chunks = append(j.Chunks, chunk{Slots: slotRange{slot, slot + 1}, PaddingBytes: paddingBytes})
		}
		if kind == jobAtomicImport && random.IntN(3) == 0 {
			j.Chunks = j.Chunks[:1]
		}
	}
	var expectations string
	for _, listed := range listing.Chunks {
		if j.Slots.overlaps(slotRange{listed.Start / slotKeys, listed.End / slotKeys}) {
			expectations += fmt.Sprint(" --expect ", listed.Version)
		}
	}
	switch choice := random.IntN(10); {
	case choice < 5 && expectations == "" && kind != jobDelete:
		j.Base = 0
	case choice < 2 && expectations != "" && j.Kind != jobImport:
		j.Arguments = expectations
	case choice == 9:
		j.IsForced, j.Arguments = true, " --force"
	default:
		j.Arguments = c.formatBase(j.Base)
	}
	return j
}

// drawTimeout sometimes kills a command in mid-run.
func drawTimeout(random *rand.Rand) time.Duration {
	if random.IntN(8) == 0 {
		return time.Duration(30+random.IntN(300)) * time.Millisecond
	}
	return 8 * time.Second
}

func (c *cluster) runPublisher(ctx context.Context, random *rand.Rand) {
	var background sync.WaitGroup
	defer background.Wait()
	for sleepFor(ctx, 150*time.Millisecond) {
		from := c.getUsedSlots().To - (1+random.IntN(activeGroupCount))*groupSlots
		listing := c.queryGateway(chooseElement(random, c.gateways), slotRange{from, from + groupSlots}, true, random.IntN(4) == 0)
		if listing.Failure != "" {
			continue
		}
		j := c.drawJob(random, listing, chooseElement(random, []string{jobPut, jobPut, jobPut, jobImport, jobAtomicImport, jobDelete, jobDelete}), smallPaddingBytes)
		switch random.IntN(8) {
		case 0:
			j = cmp.Or(c.drawRevert(random), j)
		case 1:
			c.withdrawChange(random, listing)
			continue
		case 2:
			j.Arguments += " --wait"
		case 3, 4:
			c.probeStamp(random, j)
			continue
		}
		c.prepareJob(j)
		// A second run with --force would be a new decision. Other jobs get a duplicate or a late rerun.
		if delay := chooseElement(random, []time.Duration{0, time.Second / 2, 2 * time.Second, 6 * time.Second}); !j.IsForced {
			timeout := drawTimeout(random)
			background.Go(func() {
				if sleepFor(ctx, delay) {
					c.runJob(j, timeout)
				}
			})
		}
		c.runJob(j, drawTimeout(random))
	}
}

// probeStamp runs j, and then a put of its keys with the highest base that must fail, or the lowest that must pass.
func (c *cluster) probeStamp(random *rand.Rand, j *job) {
	j.Arguments += " --wait"
	for _, report := range c.parseChanges(c.runJob(c.prepareJob(j), drawTimeout(random)).result) {
		if report.State == stateVisible {
			c.runJob(c.prepareJob(c.buildPut(j.Slots, report.Snapshot-uint64(min(1, random.IntN(3))))), drawTimeout(random))
		}
	}
}

func (c *cluster) buildPut(slots slotRange, base uint64) *job {
	return &job{Kind: jobPut, Slots: slots, Chunks: []chunk{{Slots: slots}}, Base: base, Arguments: c.formatBase(base)}
}

// drawRevert returns nil if no recent change has altered a chunk.
func (c *cluster) drawRevert(random *rand.Rand) *job {
	reports := copyRecords(c, &c.history.ChangeReports)
	for _, report := range slices.Backward(reports[:max(0, len(reports)-random.IntN(8))]) {
		if slots := report.getSlots(); report.State == stateVisible && report.AddedCount+report.RemovedCount > 0 && slots.From >= groupSlots {
			return &job{Kind: jobRevert, Slots: slots, Base: report.Snapshot, Reverts: report.ID}
		}
	}
	return nil
}

// withdrawChange submits a slow change, cancels or supersedes it, and then reruns its job.
func (c *cluster) withdrawChange(random *rand.Rand, listing read) {
	slow := c.prepareJob(c.drawJob(random, listing, jobPut, largePaddingBytes))
	for _, id := range c.runJob(slow, drawTimeout(random)).ChangeIDs {
		if random.IntN(2) == 0 || !c.hasPreconditions {
			appendRecord(c, &c.history.Cancellations, cancellation{c.runCommand("change cancel %d", id), id})
			continue
		}
		successor := c.buildPut(slow.Slots, listing.Snapshot)
		successor.Supersedes, successor.Arguments = id, fmt.Sprint(successor.Arguments, " --supersede ", id)
		c.runJob(c.prepareJob(successor), drawTimeout(random))
	}
	if !slow.IsForced {
		c.runJob(slow, drawTimeout(random))
	}
}

// publishCorrection returns once a gateway serves a new version of slot 0, which no other publisher writes.
func (c *cluster) publishCorrection() {
	slots, isSubmitted := slotRange{0, 1}, map[string]bool{}
	var last attempt
	c.waitUntil("a correction is served", func() bool {
		answer := c.queryGateway(c.gateways[gatewayCount-1], slots, false, true)
		if answer.Failure != "" || isSubmitted[answer.SlotHashes[0]] {
			return answer.Failure == ""
		}
		if base := answer.Snapshot; last.Job == 0 || last.ExitStatus != 0 && c.getTime() > last.End+time.Second/2 {
			j := c.prepareJob(c.buildPut(slots, base))
			isSubmitted[hashBytes(j.Chunks[0].buildRows(slots))] = true
			last = c.runJob(j, waitTimeout)
		}
		return false
	})
}
