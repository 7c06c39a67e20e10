//go:build linux

package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/fathom-archive/chunksched/internal/base/childprocess"
)

const roleScheduler, roleWorker, roleGateway, roleOrigin = "scheduler", "worker", "gateway", "origin"

// node is a process of the cluster. One goroutine at a time injects its faults.
type node struct {
	name, role string
	// Other nodes know only proxyAddress.
	listenAddress, proxyAddress, metricsAddress string
	// directory contains disk, which is the working directory, and runtime, which a reboot empties.
	directory string
	program   string
	arguments string
	process   *exec.Cmd
	pid       atomic.Int64
	// generation counts the replacements of the disk.
	generation    int
	capacityBytes int64
	// isRelayed means that no node dials proxyAddress.
	isRelayed bool
	// isRelay marks the target of the proxy before a gateway's --relay-listen.
	isRelay bool
	// hasBrokenEngine makes a worker's engine lie, crash or hang.
	hasBrokenEngine atomic.Bool
	// isForging makes the proxy alter a worker's answers on new connections.
	isForging atomic.Bool
	// connections has a net.Conn key for each connection that the proxy has accepted, and for each of a worker's sessions with relays.
	connections sync.Map
}

func (n *node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (c *cluster) startNodes(nodes ...*node) {
	for _, n := range nodes {
		c.checkError(errors.Join(os.MkdirAll(n.getPath("disk"), 0o700), os.MkdirAll(n.getPath("runtime"), 0o700)))
		if _, err := os.Stat(n.getPath("disk/credentials")); err != nil && n.role == roleScheduler {
			c.copyDirectory(filepath.Join(c.directory, "pki", n.name), n.getPath("disk/credentials"))
		}
		c.setClockStep(n, 0)
		log, err := os.OpenFile(filepath.Join(c.logDirectory, n.name+".log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		c.checkError(err)
		n.process = exec.CommandContext(c.ctx, n.program, strings.Fields(fmt.Sprintf("%s --data-dir %s --listen %s --metrics-listen %s %s",
			n.role, n.getPath("disk/data"), n.listenAddress, n.metricsAddress, n.arguments))...)
		n.process.Env = append(buildEnvironment(n.directory), "RUNTIME_DIRECTORY="+n.getPath("runtime"))
		fmt.Fprintf(log, "started at %s with %v\n", c.getTime(), n.process.Env)
		if n.role == roleScheduler {
			n.process.Env = append(n.process.Env, c.s3Environment...)
		}
		n.process.Dir, n.process.Stderr, n.process.SysProcAttr = n.getPath("disk"), log, childprocess.NewAttributes()
		if err := n.process.Start(); err != nil {
			c.checkError(err)
			n.process = nil
		} else {
			n.pid.Store(int64(n.process.Process.Pid))
		}
		log.Close()
	}
}

func (c *cluster) signalNodes(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if n.process != nil {
			c.checkError(n.process.Process.Signal(signal))
		}
	}
}

func (c *cluster) killNodes(nodes ...*node) {
	c.signalNodes(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		if n.process == nil {
			continue
		}
		_ = n.process.Wait()
		if n.process.ProcessState.Exited() {
			log, _ := os.ReadFile(filepath.Join(c.logDirectory, n.name+".log"))
			c.t.Errorf("%s ended by itself, with %s: %s", n.name, n.process.ProcessState, log[max(0, len(log)-2000):])
		}
		n.process = nil
	}
}

// powerOffNodes also discards what a machine keeps only in memory.
func (c *cluster) powerOffNodes(nodes ...*node) {
	c.killNodes(nodes...)
	for _, n := range nodes {
		c.checkError(os.RemoveAll(n.getPath("runtime")))
	}
}

func (c *cluster) emptyDisks(nodes ...*node) {
	c.powerOffNodes(nodes...)
	for _, n := range nodes {
		n.generation++
		c.checkError(os.RemoveAll(n.getPath("disk")))
	}
}

// saveDisks copies each disk between a crash and a restart.
func (c *cluster) saveDisks(nodes ...*node) {
	c.killNodes(nodes...)
	for _, n := range nodes {
		c.copyDirectory(n.getPath("disk"), n.getPath("saved"))
	}
	c.startNodes(nodes...)
}

// rollBackDisks needs an earlier saveDisks.
func (c *cluster) rollBackDisks(nodes ...*node) {
	c.emptyDisks(nodes...)
	for _, n := range nodes {
		c.checkError(os.Rename(n.getPath("saved"), n.getPath("disk")))
	}
}

// damageFile flips a random bit, or truncates the file there.
func (c *cluster) damageFile(path string) {
	content, err := os.ReadFile(path)
	if c.checkError(err); len(content) > 0 {
		offset := rand.IntN(len(content))
		content[offset] ^= 1 << rand.IntN(8)
		c.checkError(os.WriteFile(path, content[:max(offset, rand.IntN(2)*len(content))], 0o600))
	}
}

// copyDirectory keeps permissions and sockets, which os.CopyFS does not.
func (c *cluster) copyDirectory(source, destination string) {
	if output, err := exec.Command("cp", "-a", source, destination).CombinedOutput(); err != nil {
		c.checkError(fmt.Errorf("copy %s: %w: %s", source, err, output))
	}
}

func (c *cluster) waitUntilReady(nodes ...*node) {
	for _, n := range nodes {
		c.waitUntil(n.name+" is ready", func() bool {
			response, _, err := c.fetchURL("http://" + n.metricsAddress + "/readyz")
			return err == nil && response.StatusCode == http.StatusOK
		})
	}
}
