package nat

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The schedulers are the first nodes of a cluster.
const schedulerCount = 3

// cluster has its schedulers and its origin on the hub.
type cluster struct {
	t         *testing.T
	hub       *host
	directory string
	nodes     []*node
}

type node struct {
	cluster *cluster
	host    *host
	name    string
	// address is that of a gateway's clients or of a public worker.
	address string
	argv    []string
	process *exec.Cmd
}

func startCluster(hub *host, settings ...string) *cluster {
	c := &cluster{t: hub.t, hub: hub, directory: hub.t.TempDir()}
	hub.t.Cleanup(c.logOutput)
	var addresses, peers []string
	for number := 1; number <= schedulerCount; number++ {
		addresses = append(addresses, fmt.Sprintf("%s:741%d", hubAddress, number))
		peers = append(peers, fmt.Sprintf("scheduler-%d=%s", number, addresses[number-1]))
	}
	c.runCommand("init --dir pki --schedulers %s", strings.Join(addresses, ","))
	for index, address := range addresses {
		name := fmt.Sprint("scheduler-", index+1)
		flags := fmt.Sprintf("--credentials pki/%s --listen %s --peers %s --origin https://%s:7402", name, address, strings.Join(peers, ","), hubAddress)
		c.startNode(hub, "scheduler", name, strings.Join(append([]string{flags}, settings...), " --set "))
	}
	c.startNode(hub, "origin", "origin", "")
	return c
}

func (c *cluster) logOutput() {
	for _, member := range c.nodes {
		if text, _ := os.ReadFile(filepath.Join(c.directory, member.name+".log")); c.t.Failed() {
			c.t.Logf("%s ends with:\n%s", member.name, text[max(0, len(text)-600):])
		}
	}
}

func (c *cluster) tryCommand(format string, values ...any) (string, error) {
	var errorOutput bytes.Buffer
	command := exec.Command(binaryPath, strings.Fields(fmt.Sprintf(format, values...))...)
	command.Dir, command.Env, command.Stderr = c.directory, []string{"HOME=" + c.directory, "CHUNKSCHED_CONFIG=pki/client.yaml"}, &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w: %s", command.Args, err, &errorOutput)
	}
	return string(output), nil
}

func (c *cluster) runCommand(format string, values ...any) string {
	c.t.Helper()
	output, err := c.tryCommand(format, values...)
	require.NoError(c.t, err)
	return output
}

func (c *cluster) startNode(machine *host, role, name, flags string) *node {
	if role != "scheduler" {
		flags += " --join " + c.runCommand("token create --dir pki --role %s --name %s", role, name)
	}
	member := &node{cluster: c, host: machine, name: name, argv: append([]string{binaryPath, role, "--data-dir", name}, strings.Fields(flags)...)}
	c.nodes = append(c.nodes, member)
	member.start()
	c.t.Cleanup(member.kill)
	return member
}

// startWorker gives no --advertise-address, unless flags has one.
func (c *cluster) startWorker(machine *host, name, flags string) *node {
	port := 7500 + len(c.nodes)
	worker := c.startNode(machine, "worker", name, fmt.Sprintf("--listen :%d --capacity 2GB --download-budget 500MB/s %s", port, flags))
	worker.address = fmt.Sprint(machine.address, ":", port)
	return worker
}

func (c *cluster) startGateway(machine *host, name, flags string) *node {
	address := fmt.Sprint(machine.address, ":", 8000+len(c.nodes))
	gateway := c.startNode(machine, "gateway", name, "--cache-size 0 --public-metrics --listen "+address+" "+flags)
	gateway.address = address
	return gateway
}

func (n *node) start() {
	t := n.cluster.t
	output, err := os.OpenFile(filepath.Join(n.cluster.directory, n.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer output.Close()
	n.process = n.host.newCommand(n.argv...)
	n.process.Dir, n.process.Stdout, n.process.Stderr = n.cluster.directory, output, output
	require.NoError(t, n.process.Start())
}

func (n *node) kill() { killProcess(n.process) }

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}, Timeout: testTimeout}

// fetch copies a gateway's answer to output. Any status but 200 is an error.
func (n *node) fetch(path string, output io.Writer) error {
	response, err := httpClient.Get("http://" + n.address + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s answered %s with %s: %s", n.name, path, response.Status, message)
	}
	_, err = io.Copy(output, response.Body)
	return err
}

// getMetric returns the value of a gateway's series, or zero.
func (n *node) getMetric(series string) (value float64) {
	var text strings.Builder
	err := n.fetch("/metrics", &text)
	require.NoError(n.cluster.t, err)
	_, rest, _ := strings.Cut(text.String(), "\n"+series+" ")
	_, _ = fmt.Sscan(rest, &value)
	return value
}

type workerInfo struct {
	Name, Liveness        string
	Reachable, Reconciled bool
	Route                 *struct{ Relays []struct{ Name string } }
}

func (w workerInfo) isUsable() bool { return w.Liveness == "alive" && w.Reachable && w.Reconciled }

func (w workerInfo) listRelays() (names []string) {
	if w.Route != nil {
		for _, relay := range w.Route.Relays {
			names = append(names, relay.Name)
		}
	}
	return names
}

// listWorkers returns none while there is no leader.
func (c *cluster) listWorkers() []workerInfo {
	var nodes struct{ Workers []workerInfo }
	if output, err := c.tryCommand("node list --json"); err == nil {
		require.NoError(c.t, json.Unmarshal([]byte(output), &nodes))
	}
	return nodes.Workers
}

func (c *cluster) waitForWorkers(count int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprint(count, " workers are usable"), func() bool {
		return len(slices.DeleteFunc(c.listWorkers(), func(worker workerInfo) bool { return !worker.isUsable() })) == count
	})
}

func (c *cluster) waitForGateways(gateways ...*node) {
	for _, gateway := range gateways {
		waitUntil(c.t, gateway.name+" is ready", func() bool {
			err := gateway.fetch("/readyz", io.Discard)
			return err == nil
		})
	}
}

// listHolders returns the workers of the listed replicas of each chunk, in key order.
func (c *cluster) listHolders(dataset string) (holders [][]string) {
	var list struct {
		Chunks []struct {
			Replicas []struct{ Worker, State string }
		}
	}
	require.NoError(c.t, json.Unmarshal([]byte(c.runCommand("chunk list %s --json", dataset)), &list))
	for _, chunk := range list.Chunks {
		var names []string
		for _, replica := range chunk.Replicas {
			if replica.State == "listed" {
				names = append(names, replica.Worker)
			}
		}
		holders = append(holders, names)
	}
	return holders
}
