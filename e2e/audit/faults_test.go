package audit

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const faultPause, faultKill, faultEmptyDisk, faultOldDisk, faultBitFlip, faultIsolate = "pause", "kill", "empty disk", "old disk", "bit flip", "isolate"

// recordFault runs inject, and records the fault until the nodes are ready again.
func (c *cluster) recordFault(kind string, nodes []*node, inject func()) {
	if c.ctx.Err() != nil {
		return
	}
	start := c.getTime()
	inject()
	c.waitUntilReady(nodes...)
	c.appendFaults(kind, nodes, start)
}

// appendFaults records a fault of each node that ends now.
func (c *cluster) appendFaults(kind string, nodes []*node, start time.Duration) {
	for _, n := range nodes {
		c.updateHistory(func(h *history) { h.Faults = append(h.Faults, fault{interval{start, c.getTime()}, n.Name, kind}) })
	}
}

// injectFault pauses or kills the nodes together for duration.
func (c *cluster) injectFault(kind string, duration time.Duration, nodes ...*node) {
	c.recordFault(kind, nodes, func() {
		for _, n := range nodes {
			if kind == faultPause {
				c.signalNode(n, syscall.SIGSTOP)
				defer c.signalNode(n, syscall.SIGCONT)
				continue
			}
			c.killNode(n)
			c.replaceDisk(n, kind)
			defer c.startNode(n)
		}
		sleepFor(c.ctx, duration)
	})
}

// saveOldDisk copies a stopped node's directory, without its socket.
func (c *cluster) saveOldDisk(n *node) {
	c.checkError(errors.Join(os.RemoveAll(n.DataDirectory+"/control"), os.CopyFS(n.DataDirectory+".old", os.DirFS(n.DataDirectory))))
}

// replaceDisk applies a fault to a stopped node. The first kill of a node saves its old disk.
func (c *cluster) replaceDisk(n *node, kind string) {
	if n.Role != "worker" && n.Role != "scheduler" && kind == faultKill {
		return
	}
	if _, err := os.Stat(n.DataDirectory + ".old"); errors.Is(err, fs.ErrNotExist) {
		c.saveOldDisk(n)
	}
	if kind == faultKill {
		return
	}
	n.diskMutex.Lock()
	defer n.diskMutex.Unlock()
	n.generation++
	before := c.listFiles(n, "chunks")
	c.checkError(os.RemoveAll(n.DataDirectory))
	if kind == faultOldDisk {
		c.checkError(os.CopyFS(n.DataDirectory, os.DirFS(n.DataDirectory+".old")))
	}
	after := c.listFiles(n, "chunks")
	for version := range before {
		if _, isKept := after[version]; !isKept {
			c.updateHistory(func(h *history) { h.Damaged = append(h.Damaged, replica{n.Name, version}) })
		}
	}
}

// flipBits damages the bytes or the metadata of a few of the worker's newest copies.
func (c *cluster) flipBits(worker *node, random *rand.Rand) {
	versions := slices.Sorted(maps.Keys(c.listFiles(worker, "chunks")))
	for _, version := range versions[max(0, len(versions)-6):] {
		file, err := os.OpenFile(getVersionPath(worker, []string{"chunks", "chunks", "metadata"}[random.IntN(3)], version), os.O_RDWR, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		c.updateHistory(func(h *history) { h.Damaged = append(h.Damaged, replica{worker.Name, version}) })
		content, readErr := io.ReadAll(file)
		c.checkError(errors.Join(err, readErr))
		if len(content) > 0 {
			offset := random.IntN(len(content))
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
			c.checkError(errors.Join(err, file.Close()))
		}
	}
	c.recordFault(faultBitFlip, []*node{worker}, func() {})
}

func shuffleKinds(random *rand.Rand, kinds ...string) []string {
	random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	return kinds
}

// drawDuration gives faults both shorter and longer than repair_delay and grace_window.
func drawDuration(random *rand.Rand) time.Duration {
	return time.Duration(random.IntN(5000)) * time.Millisecond
}

func (c *cluster) runWorkerFaults(random *rand.Rand) {
	rolledBack := c.workers[random.IntN(workerCount)]
	c.injectFault(faultKill, 0, rolledBack)
	for _, kind := range shuffleKinds(random, faultPause, faultKill, faultEmptyDisk, faultOldDisk, faultBitFlip) {
		order := random.Perm(workerCount)
		switch first, second := c.workers[order[0]], c.workers[order[1]]; kind {
		case faultBitFlip:
			c.flipBits(first, random)
		case faultOldDisk:
			c.injectFault(kind, drawDuration(random), rolledBack)
		case faultEmptyDisk:
			c.injectFault(kind, drawDuration(random), first)
		default:
			c.injectFault(kind, drawDuration(random), first, second)
		}
		sleepFor(c.ctx, time.Second)
	}
}

// runSchedulerFaults loses one disk at a time, which is the limit of P9.
func (c *cluster) runSchedulerFaults(random *rand.Rand) {
	c.injectFault(faultKill, drawDuration(random), c.schedulers...)
	for _, kind := range shuffleKinds(random, faultPause, faultKill, faultEmptyDisk, faultOldDisk) {
		sleepFor(c.ctx, 2*time.Second)
		target, leader := c.schedulers[random.IntN(len(c.schedulers))], c.getStatus().Leader
		if index := slices.IndexFunc(c.schedulers, func(n *node) bool { return n.Name == leader }); index >= 0 && random.IntN(3) > 0 {
			target = c.schedulers[index]
		}
		c.injectFault(kind, drawDuration(random)/2, target)
	}
}

func (c *cluster) runGatewayAndOriginFaults(random *rand.Rand) {
	for _, kind := range shuffleKinds(random, faultPause, faultKill, faultEmptyDisk) {
		c.injectFault(kind, drawDuration(random), c.gateways[random.IntN(gatewayCount)])
		if kind != faultEmptyDisk {
			c.injectFault(kind, drawDuration(random)/3, c.origin)
		}
	}
	gateway := c.gateways[0]
	c.recordFault(faultIsolate, []*node{gateway}, func() {
		c.proxy.setBlocked(true)
		sleepFor(c.ctx, initialGraceWindow+drawDuration(random))
		c.proxy.setBlocked(false)
	})
}

// schedulerProxy carries the first gateway's connections to the schedulers.
type schedulerProxy struct {
	mutex sync.Mutex
	// link ends when the proxy is blocked.
	link    context.Context
	endLink context.CancelFunc
}

func (p *schedulerProxy) setBlocked(isBlocked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isBlocked {
		p.endLink()
	} else {
		p.link, p.endLink = context.WithCancel(context.Background())
	}
}

func (p *schedulerProxy) relayConnection(client net.Conn, address string) {
	defer client.Close()
	p.mutex.Lock()
	link := p.link
	p.mutex.Unlock()
	server, err := new(net.Dialer).DialContext(link, "tcp", address)
	if err != nil {
		return
	}
	defer context.AfterFunc(link, func() { server.Close() })()
	go func() {
		_, _ = io.Copy(server, client)
		server.Close()
	}()
	_, _ = io.Copy(client, server)
}

func (c *cluster) startProxy() {
	c.proxy.setBlocked(false)
	var addresses []string
	for _, scheduler := range c.schedulers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		c.checkError(err)
		if err != nil {
			return
		}
		c.t.Cleanup(func() { listener.Close() })
		addresses = append(addresses, listener.Addr().String())
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go c.proxy.relayConnection(client, strings.TrimPrefix(scheduler.URL, "https://"))
			}
		}()
	}
	gateway := c.gateways[0]
	gateway.Command[slices.Index(gateway.Command, "--schedulers")+1] = strings.Join(addresses, ",")
	c.injectFault(faultKill, 0, gateway)
}
