package faults

import (
	"slices"
	"sync"
	"syscall"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/bench/intercept"
	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// link is a proxy on the connections from one node to another. The link in
// front of a worker's query server has no source.
type link struct {
	*proxy.Proxy
	from, to *localcluster.Node
}

// descriptorsPerGateway is what a proxy on a worker's port uses for one gateway: both
// ends of two connections. Proxies get half of the process's descriptors.
const descriptorsPerGateway = 4

// Network puts proxies on the links that a scenario's faults need, and on no others.
// It is safe for concurrent use.
type Network struct {
	// Interceptor and FindOtherVersion must be set before the first worker is added.
	Interceptor *intercept.Interceptor
	// FindOtherVersion returns the version that a forging worker serves in place of version.
	FindOtherVersion func(worker string, version uint64) uint64

	plan candidatePlan
	// proxiesControl is for gateways and schedulers, by the role of the node that dials a scheduler.
	proxiesControl   map[localcluster.Role]bool
	proxiesMostReads bool

	mutex sync.Mutex
	links []link
	// workerIndexes and forgers are by worker name.
	workerIndexes    map[string]int
	forgers          map[string]*intercept.Forger
	workersByAddress map[string]intercept.Source
}

// NewNetwork returns a network without links.
func NewNetwork(s *scenario.Scenario) (*Network, error) {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return nil, err
	}
	network := &Network{
		plan:           planCandidates(s, int(descriptors.Cur/2)/(descriptorsPerGateway*max(1, s.Gateways))),
		proxiesControl: map[localcluster.Role]bool{},
		workerIndexes:  map[string]int{}, forgers: map[string]*intercept.Forger{}, workersByAddress: map[string]intercept.Source{},
	}
	for _, event := range s.Events {
		switch event.Action {
		case scenario.LagGateways, scenario.PartitionGateways:
			network.proxiesControl[localcluster.RoleGateway] = true
		case scenario.PartitionSchedulers:
			network.proxiesControl[localcluster.RoleScheduler] = true
		}
	}
	network.proxiesMostReads = 2*(len(network.plan.data)+len(network.plan.forgers)) > len(s.NewFleet().Workers)
	return network, nil
}

// addWorker must precede the worker's RouteToScheduler and AdvertiseWorker.
func (n *Network) addWorker(worker scenario.Worker) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.workerIndexes[worker.Name] = worker.Index
}

// RouteToScheduler implements localcluster.Config.RouteToScheduler.
func (n *Network) RouteToScheduler(from, scheduler *localcluster.Node) (string, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isProxied := n.proxiesControl[from.Role]
	if from.Role == localcluster.RoleWorker {
		isProxied = n.plan.control[n.workerIndexes[from.Name]]
	}
	if !isProxied {
		return scheduler.Address, nil
	}
	return n.addLink(from, scheduler, scheduler.Address)
}

// AdvertiseWorker implements localcluster.Config.AdvertiseWorker.
func (n *Network) AdvertiseWorker(worker *localcluster.Node) (address string, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index, address := n.workerIndexes[worker.Name], worker.Address
	identity := pki.Identity{Role: pki.RoleWorker, Name: worker.Name, Operator: worker.Operator}
	if n.plan.forgers[index] {
		forger, err := n.Interceptor.StartForger(identity, address, func(version uint64) uint64 { return n.FindOtherVersion(worker.Name, version) })
		if err != nil {
			return "", err
		}
		n.forgers[worker.Name], address = forger, forger.Address()
	}
	if n.plan.data[index] {
		address, err = n.addLink(nil, worker, address)
	}
	n.workersByAddress[address] = intercept.Source{Identity: identity, IsProxied: address != worker.Address}
	return address, err
}

// FindWorker implements intercept.Relay.FindWorker.
func (n *Network) FindWorker(address string) (worker intercept.Source, exists bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	worker, exists = n.workersByAddress[address]
	return worker, exists
}

func (n *Network) getForger(worker string) *intercept.Forger {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.forgers[worker]
}

// ProxiesMostReads reports whether the reads from over half of the workers pass through proxies.
func (n *Network) ProxiesMostReads() bool { return n.proxiesMostReads }

// addLink returns the address of a new proxy to target.
func (n *Network) addLink(from, to *localcluster.Node, target string) (string, error) {
	started, err := proxy.Start(target)
	if err != nil {
		return "", err
	}
	n.links = append(n.links, link{started, from, to})
	return started.Address(), nil
}

// updateLinks sets the conditions of a node's links from the active faults of
// the nodes at both ends.
func (n *Network) updateLinks(node *localcluster.Node, getFaults func(*localcluster.Node) []scenario.Event) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, link := range n.links {
		if link.from == node || link.to == node {
			link.SetConditions(link.computeConditions(getFaults))
		}
	}
}

func (l link) computeConditions(getFaults func(*localcluster.Node) []scenario.Event) (conditions proxy.Conditions) {
	switch {
	case l.from == nil:
		for _, event := range getFaults(l.to) {
			conditions.Partitioned = conditions.Partitioned || cutsOff(event, scenario.FromGateways)
			if event.Action == scenario.SlowWorkers {
				conditions.Slowdown = max(conditions.Slowdown, 1/event.Factor)
			}
		}
	case l.from.Role == localcluster.RoleScheduler:
		conditions.Partitioned = slices.ContainsFunc(slices.Concat(getFaults(l.from), getFaults(l.to)), func(event scenario.Event) bool {
			return event.Action == scenario.PartitionSchedulers
		})
	default:
		for _, event := range getFaults(l.from) {
			conditions.Partitioned = conditions.Partitioned || event.Action == scenario.PartitionGateways || cutsOff(event, scenario.FromSchedulers)
			conditions.Delay = max(conditions.Delay, event.Delay)
		}
	}
	return conditions
}

// Close closes every proxy.
func (n *Network) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, link := range n.links {
		link.Close()
	}
}
