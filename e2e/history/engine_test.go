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
		slots := c.drawSlots(random)
		r := keyRangeRead{
			Read:    read{AllowStale: allowStale, EngineQuery: fmt.Sprint("query-", random.Uint32())},
			FromKey: slots.From*slotKeys + random.IntN(slotKeys/2), ToKey: slots.To*slotKeys - random.IntN(slotKeys/2), SkipsAgreement: random.IntN(3) == 0,
		}
		c.readKeyRange(&r, gateway, fmt.Sprintf("query?require_agreement=%t&", !r.SkipsAgreement))
		appendRecord(c, &c.history.EngineReads, r)
	}
}

func (c *checker) checkEngineReads() {
	for _, r := range c.EngineReads {
		mayBeFalse := r.SkipsAgreement && slices.ContainsFunc(c.Faults, func(f fault) bool { return f.breaksEngine() && f.overlaps(r.Read.interval) })
		c.checkRule(ruleWrongEngineAnswer, mayBeFalse || c.hasExpectedBytes(r), "%+v", r)
		c.checkRule(ruleFailedEngineQuery, r.Read.Failure == "" || c.isUnavoidable(r.Read) || c.mayFailEngineQuery(r), "%+v", r)
		if r.Read.Failure == "" {
			c.checkLease(r.Read)
		}
	}
}

func (f fault) breaksEngine() bool { return f.Name == faultBrokenEngine || f.Name == faultForging }

func (c *checker) mayFailEngineQuery(r keyRangeRead) bool {
	workers := map[string]bool{}
	for _, f := range c.Faults {
		if f.Target == roleScheduler || f.Name == faultDrained {
			continue
		}
		// Without agreement, a break after a chunk's first byte is final. A gateway's fault breaks its tunnels.
		if r.SkipsAgreement && f.overlaps(r.Read.interval) && (f.Start > r.Read.Start-time.Second || f.breaksEngine() || f.Name == faultRolledBack || f.Name == faultCorrupted) {
			return true
		}
		if strings.HasPrefix(f.Target, roleWorker) && (f.overlaps(r.Read.interval) || f.losesFiles() && f.overlaps(interval{r.Read.Start - 2*graceWindow, r.Read.End})) {
			workers[f.Target] = true
		}
	}
	if r.SkipsAgreement {
		return len(workers) >= floor
	}
	return len(workers) >= floor-1
}
