package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	cycle            = 500 * time.Millisecond
	graceWindow      = 8 * time.Second
	maxQueryDuration = 12 * time.Second
	retention        = graceWindow + maxQueryDuration
	workerCapacity   = 160_000_000
	downloadBudget   = 4_000_000
	uploadLimit      = 3_000_000
	replicaFloor     = 3
	operatorCount    = 6
	// Only this many operators have faults, so each chunk always has a healthy replica.
	faultyOperatorCount = replicaFloor - 1

	warmupDuration = 25 * time.Second
	settleDuration = 60 * time.Second
)

// node listens on Port. A worker's proxies use the next ports.
type node struct {
	Name, Role, Host, Site, Operator, Token string
	Port                                    int
	UpgradeAt                               time.Duration
	// HasFaults marks a worker of a faulty operator. It has a control proxy and an upload limit.
	HasFaults bool
}

func (n node) getAddress(portOffset int) string {
	return fmt.Sprintf("%s:%d", n.Host, n.Port+portOffset)
}

type fault struct {
	Node, Kind   string
	At, Duration time.Duration
}

// plan fixes the nodes and their faults, so that the machines need no coordination.
type plan struct {
	Directory, Binary, OldBinary, SeaweedFSBinary string
	OriginBudget, LastingFault                    string
	Seed                                          uint64
	Duration, UpgradeEnd                          time.Duration
	Restores, Overloads                           bool
	Nodes                                         []node
	Faults                                        []fault
}

func (p *plan) listNodes(role string) []node {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(n node) bool { return n.Role != role })
}

func (p *plan) getClusterPath(name string) string { return filepath.Join(p.Directory, "cluster", name) }

func (p *plan) formatSchedulers() string {
	var entries []string
	for _, scheduler := range p.listNodes("scheduler") {
		entries = append(entries, scheduler.Name+"="+scheduler.getAddress(0))
	}
	return strings.Join(entries, ",")
}

func (p *plan) load() error {
	data, err := os.ReadFile(filepath.Join(p.Directory, "plan.json"))
	if err != nil {
		return err
	}
	return json.Unmarshal(data, p)
}

func (p *plan) create(hosts []string) error {
	p.placeNodes(hosts)
	binary := p.Binary
	if p.OldBinary != "" {
		binary = p.OldBinary
		p.scheduleUpgrade()
	}
	p.scheduleFaults()
	ctx := context.Background()
	if _, err := runBinary(ctx, binary, nil, "init", "--dir", p.getClusterPath(""), "--schedulers", p.formatSchedulers()); err != nil {
		return err
	}
	for index, n := range p.Nodes {
		if n.Role == "scheduler" {
			continue
		}
		arguments := []string{"token", "create", "--dir", p.getClusterPath(""), "--role", n.Role, "--name", n.Name}
		if n.Role == "worker" {
			arguments = append(arguments, "--operator", n.Operator)
		}
		token, err := runBinary(ctx, binary, nil, arguments...)
		if err != nil {
			return err
		}
		p.Nodes[index].Token = string(bytes.TrimSpace(token))
	}
	data, _ := json.MarshalIndent(p, "", " ")
	return os.WriteFile(filepath.Join(p.Directory, "plan.json"), data, 0o600)
}

// placeNodes gives ten hosts the origin, three pairs of a scheduler and a gateway, and six
// operators of two workers. Fewer hosts are reused in turn.
func (p *plan) placeNodes(hosts []string) {
	// The ports are below those that `dev` and the tests reserve.
	firstPort := 3000 + 100*int(p.Seed%70)
	addNodes := func(role string, count, firstHost, hostCount int) {
		for index := range count {
			p.Nodes = append(p.Nodes, node{
				Name: fmt.Sprintf("%s-%d", role, index+1), Role: role, Port: firstPort + portsPerNode*len(p.Nodes),
				Host: hosts[(firstHost+index%hostCount)%len(hosts)],
				Site: fmt.Sprint("site-", index%3), Operator: fmt.Sprint("operator-", index%operatorCount),
				HasFaults: role == "worker" && index%operatorCount < faultyOperatorCount,
			})
		}
	}
	addNodes("scheduler", 3, 1, 3)
	addNodes("origin", 1, 0, 1)
	addNodes("gateway", 3, 1, 3)
	addNodes("worker", 2*operatorCount, 4, operatorCount)
}

// scheduleUpgrade follows the documented order, with the three schedulers together.
func (p *plan) scheduleUpgrade() {
	p.UpgradeEnd = warmupDuration
	for _, role := range []string{"origin", "worker", "scheduler", "gateway"} {
		for index, n := range p.Nodes {
			if n.Role != role {
				continue
			}
			p.Nodes[index].UpgradeAt = p.UpgradeEnd
			p.Faults = append(p.Faults, fault{n.Name, "terminate", p.UpgradeEnd, 0})
			if role != "scheduler" {
				p.UpgradeEnd += 3 * time.Second
			}
		}
		p.UpgradeEnd += 7 * time.Second
	}
}

var workerFaultKinds = []string{
	"kill", "kill-in-build", "pause", "empty-disk", "old-disk", "vanish-disk", "hang-disk", "fail-disk", "corrupt-copies", "corrupt-trees", "deny-origin",
	"forge-flip", "forge-shorten", "forge-empty", "forge-version", "forge-range", "forge-status", "forge-503", "forge-stall", "forge-trickle",
	"forge-span", "misreport-complete", "misreport-lost", "misreport-failure", "misreport-progress", "misreport-applied", "misreport-peers", "misreport-unknown",
	"misreport-condition", "misreport-size", "misreport-spec-limits", "misreport-spec-size", "slow-link",
}

// scheduleFaults makes concurrent sequences: one for each faulty worker, one for the schedulers and one for the gateways.
func (p *plan) scheduleFaults() {
	if p.LastingFault != "" {
		p.Faults = append(p.Faults, fault{"worker-1", p.LastingFault, warmupDuration, p.Duration - warmupDuration})
		return
	}
	random := rand.New(rand.NewPCG(p.Seed, 0))
	drawSeconds := func(low, high int) time.Duration { return time.Duration(low+random.IntN(high-low+1)) * time.Second }
	addSequence := func(nodes []node, minGapSeconds int, kinds ...string) {
		at, order := max(warmupDuration, p.UpgradeEnd)+drawSeconds(0, 5), random.Perm(len(kinds))
		for count := 0; ; count++ {
			kind, index, duration := kinds[order[count%len(kinds)]], random.IntN(len(nodes)), drawSeconds(4, 18)
			if at+duration > p.Duration {
				return
			}
			if kind == "kill-two" {
				kind = "kill"
				p.Faults = append(p.Faults, fault{nodes[(index+1)%len(nodes)].Name, kind, at + 2*time.Second, 0})
			}
			p.Faults = append(p.Faults, fault{nodes[index].Name, kind, at, duration})
			at += duration + drawSeconds(minGapSeconds, minGapSeconds+5)
		}
	}
	for _, worker := range p.listNodes("worker") {
		if worker.HasFaults {
			addSequence([]node{worker}, 8, workerFaultKinds...)
		}
	}
	addSequence(p.listNodes("scheduler"), 8, "kill", "kill-two", "pause", "empty-disk", "old-disk", "hang-disk")
	if p.Overloads {
		addSequence(p.listNodes("gateway"), 12, "overload")
	} else {
		addSequence(p.listNodes("gateway"), 25, "kill", "pause", "terminate")
	}
	if p.SeaweedFSBinary == "" {
		addSequence(p.listNodes("origin"), 60, "kill", "pause")
	} else {
		// A kill would test the durability of SeaweedFS.
		addSequence(p.listNodes("origin"), 0, "s3-refuse", "s3-lose-response", "s3-apply-late")
	}
}

// runBinary returns the standard output. An error includes the standard error.
func runBinary(ctx context.Context, binary string, input []byte, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &stderr
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("%s: %w: %s", strings.Join(arguments[:2], " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, nil
}
