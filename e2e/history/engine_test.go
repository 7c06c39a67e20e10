//go:build linux

package history

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// prefixRows is the engines' computation. Every row of an answer then depends on the query's body.
func prefixRows(rows []byte, prefix string) (answer []byte) {
	for row := range bytes.Lines(rows) {
		answer = append(append(answer, prefix...), row...)
	}
	return answer
}

// startEngine returns the URL of an engine for worker. It outlives the worker's restarts.
func (c *cluster) startEngine(worker *node) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		answer, err := computeAnswer(request)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "text/plain")
		if worker.hasBrokenEngine.Load() && len(answer) > 0 {
			c.sendBrokenAnswer(request.Context(), writer, answer, slices.Index(c.workers, worker))
		} else {
			_, _ = writer.Write(answer)
		}
	}))
	c.t.Cleanup(server.Close)
	return server.URL
}

func computeAnswer(request *http.Request) ([]byte, error) {
	var from, to int
	parameters := request.URL.Query()
	if _, err := fmt.Sscan(parameters.Get("from")+" "+parameters.Get("to"), &from, &to); err != nil {
		return nil, err
	}
	file, err := os.ReadFile(parameters.Get("path"))
	if err != nil {
		return nil, err
	}
	var rows []byte
	for row := range bytes.Lines(file) {
		if key := parseKey(row); from <= key && key < to {
			rows = append(rows, row...)
		}
	}
	body, err := io.ReadAll(request.Body)
	return prefixRows(rows, string(body)), err
}

func parseKey(row []byte) int {
	field, _, _ := bytes.Cut(bytes.TrimPrefix(row, []byte(`{"key":`)), []byte(","))
	key, _ := strconv.Atoi(string(field))
	return key
}

// sendBrokenAnswer starts correctly. No two values of workerIndex give the same false answer, which would be collusion.
func (c *cluster) sendBrokenAnswer(ctx context.Context, writer http.ResponseWriter, answer []byte, workerIndex int) {
	c.brokenEngineAnswerCount.Add(1)
	offset := rand.IntN(len(answer)/len(c.workers))*len(c.workers) + workerIndex
	_, _ = writer.Write(answer[:offset])
	_ = http.NewResponseController(writer).Flush()
	switch rand.IntN(5) {
	case 0: // The answer is truncated, without an error.
	case 1:
		_, _ = writer.Write(append([]byte{'!'}, answer[offset+1:]...))
	case 2:
		_, _ = fmt.Fprintln(writer, string(answer[offset:]), workerIndex)
	case 3:
		sleepFor(ctx, 2*time.Second)
		fallthrough
	default:
		panic(http.ErrAbortHandler)
	}
}

func (n *node) breakEngine() (repairEngine func()) {
	n.hasBrokenEngine.Store(true)
	return func() { n.hasBrokenEngine.Store(false) }
}

func (c *cluster) runEngineReader(ctx context.Context, random *rand.Rand, gateway *node, allowStale bool) {
	for sleepFor(ctx, 100*time.Millisecond) {
		c.queryEngines(random, gateway, c.drawSlots(random), allowStale)
	}
}

func (c *cluster) queryEngines(random *rand.Rand, gateway *node, slots slotRange, allowStale bool) {
	r := keyRangeRead{
		Read:    read{AllowStale: allowStale, EngineQuery: fmt.Sprint("query-", random.Uint32())},
		FromKey: slots.From*slotKeys + random.IntN(slotKeys/2), ToKey: slots.To*slotKeys - random.IntN(slotKeys/2), SkipsAgreement: random.IntN(3) == 0,
	}
	c.readKeyRange(&r, gateway, fmt.Sprintf("query?require_agreement=%t&", !r.SkipsAgreement))
	appendRecord(c, &c.history.EngineReads, r)
}

// queryChunkInParts gives each run one such engine query. Beside the other publishers, few rewrites are split.
func (c *cluster) queryChunkInParts(random *rand.Rand) {
	gateway, slots := c.gateways[gatewayCount-1], slotRange{groupSlots, 2 * groupSlots}
	c.waitUntil("a rewritten chunk is in parts", func() bool {
		c.waitUntilIdle()
		c.waitForGateways()
		j := c.buildRewrite(slots, c.queryGateway(gateway, slots, true, true).Snapshot)
		j.Arguments += " --wait"
		c.runJob(c.prepareJob(j), waitTimeout)
		listings := map[string][]heldChunk{}
		c.recordHolders(gateway, listings)
		return slices.ContainsFunc(listings["events"], heldChunk.hasParts)
	})
	c.queryEngines(random, gateway, slots, false)
}

func (c *checker) checkEngineReads() {
	for _, r := range c.EngineReads {
		mayBeFalse := r.SkipsAgreement && slices.ContainsFunc(c.Faults, func(f fault) bool { return f.breaksEngine() && f.overlaps(r.Read.interval) })
		c.checkRule(ruleWrongEngineAnswer, mayBeFalse || c.hasExpectedBytes(r), "%+v", r)
		c.checkRule(ruleFailedEngineQuery, r.Read.Failure == "" || c.isUnavoidable(r.Read, r.FromKey, r.ToKey) || c.mayFailEngineQuery(r), "%+v", r)
		if r.Read.Failure == "" {
			c.checkLease(r.Read)
			chunks, _ := c.listHeldChunks(c.newKeyTarget(r.Read, r.FromKey, r.ToKey))
			if slices.ContainsFunc(chunks, heldChunk.hasParts) {
				c.counts[splitEngineReadCount]++
			}
		}
	}
}

func (f fault) breaksEngine() bool { return f.Name == faultBrokenEngine || f.Name == faultForging }

func (f fault) hindersEngine() bool { return f.Name != faultDrained }

// mayFailEngineQuery accepts only faults of the holders and joiners of the query's chunks.
func (c *checker) mayFailEngineQuery(r keyRangeRead) bool {
	target, quorum := c.newKeyTarget(r.Read, r.FromKey, r.ToKey), 2
	if r.SkipsAgreement {
		quorum = 1
	}
	return r.Read.Failure != "stale_snapshot" && c.hasHeldChunk(target, func(held heldChunk) bool {
		holders := c.listEngineHolders(held, r.Read)
		faultyCount := c.countFaultyHolders(holders, r.Read, target.listedAt, fault.hindersEngine)
		return faultyCount > 0 && len(holders)-faultyCount+c.countExpectedCopies(held, holders, r.Read, target.listedAt) < quorum ||
			c.lacksIntactHolder(held, r.Read, target.listedAt) || r.SkipsAgreement && c.mayHaveNoContinuation(r, held, holders)
	})
}

// countExpectedCopies counts the whole copies that holders lack of the floor, and whose absence no fault explains.
// A query must wait for a healthy joiner. The record does not name joiners, so any other worker may be one.
// A whole chunk is below its floor only from the fault of a former holder until the repair.
func (c *checker) countExpectedCopies(held heldChunk, holders []string, r read, listedAt time.Duration) int {
	formerHolders := c.listFormerHolders(held.Version)
	faultyWorkers := map[string]bool{}
	for _, f := range c.Faults {
		switch {
		case !strings.HasPrefix(f.Target, roleWorker) || slices.Contains(holders, f.Target):
		case held.hasParts():
			if c.countFaultyHolders([]string{f.Target}, r, listedAt, fault.hindersEngine) > 0 {
				faultyWorkers[f.Target] = true
			}
		// A scanner can miss the listing that named the floor's holders.
		case f.Start < r.End && (len(formerHolders) < floor || slices.Contains(formerHolders, f.Target)):
			faultyWorkers[f.Target] = true
		}
	}
	return max(0, floor-len(holders)-len(faultyWorkers))
}

// mayHaveNoContinuation reports whether a holder's connection may have broken where no other answer can continue its own:
// after false bytes, or after its last byte.
func (c *checker) mayHaveNoContinuation(r keyRangeRead, held heldChunk, holders []string) bool {
	hasFault := func(matches func(fault) bool) bool {
		return slices.ContainsFunc(c.Faults, func(f fault) bool { return f.overlaps(r.Read.interval) && matches(f) })
	}
	mayBreak := hasFault(func(f fault) bool {
		// A gateway's fault breaks its tunnels and detours.
		return strings.HasPrefix(f.Target, roleGateway) || slices.Contains(holders, f.Target) && f.Name != faultDrained && f.Name != faultBrokenEngine
	})
	mayBeFalse := hasFault(func(f fault) bool { return slices.Contains(holders, f.Target) && f.breaksEngine() })
	var rows []byte
	for key := r.FromKey; key < min(r.ToKey, held.End); key++ {
		rows = append(rows, c.findWrite(key/slotKeys, r.Read.Snapshot).content.buildKeyRows(key, key+1)...)
	}
	// Until an answer is complete, the gateway withholds the end of its last row.
	hasLastByte := r.ByteCount+len("}\n") == len(prefixRows(rows, r.Read.EngineQuery))
	return mayBreak && (mayBeFalse || hasLastByte)
}
