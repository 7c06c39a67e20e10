//go:build linux

package history

import (
	"strings"
	"time"
)

const (
	cycle                = 100 * time.Millisecond
	budgetBytesPerSecond = 200_000
	budgetWindow         = 2 * time.Second
	// handshakeBytes exceeds a server's part of a TLS handshake.
	handshakeBytes = 4000
)

// transfer is a part of a response that a proxy has read, and that counts against the budget of Worker.
type transfer struct {
	Worker    string
	At        time.Duration
	ByteCount int64
}

// newResponseMeter returns a function that records each read of one connection's responses.
func (c *cluster) newResponseMeter(getDialer func() string, server string) func(byteCount int) {
	totalBytes := 0
	return func(byteCount int) {
		totalBytes += byteCount
		isSource := server == originName || strings.HasPrefix(server, roleWorker)
		if !c.hasRewrites || !isSource || totalBytes <= handshakeBytes || !strings.HasPrefix(getDialer(), roleWorker) {
			return
		}
		for _, name := range []string{getDialer(), server} {
			if name != originName {
				appendRecord(c, &c.history.Transfers, transfer{name, c.getTime(), int64(byteCount)})
			}
		}
	}
}

// checkBudgets allows two more cycles, for the ends of the window and the bytes in flight, and a tenth for headers.
func (c *checker) checkBudgets() {
	windows, sums := map[string][]transfer{}, map[string]int64{}
	limit := int64((budgetWindow + 2*cycle).Seconds() * budgetBytesPerSecond * 1.1)
	for _, last := range c.Transfers {
		window := windows[last.Worker]
		window = append(window, last)
		for sums[last.Worker] += last.ByteCount; window[0].At < last.At-budgetWindow; window = window[1:] {
			sums[last.Worker] -= window[0].ByteCount
		}
		windows[last.Worker] = window
		c.checkRule(ruleBudget, sums[last.Worker] <= limit, "%s moved %d bytes in the %s before %s", last.Worker, sums[last.Worker], budgetWindow, last.At)
		c.recordPeak("peak percent of a budget's limit", sums[last.Worker], limit)
	}
}
