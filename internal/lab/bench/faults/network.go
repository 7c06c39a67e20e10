package faults

import (
	"slices"
	"sync"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// link is a proxy on the connections from one node to another. The link in
// front of a worker's query server has no source.
type link struct {
	*proxy.Proxy
	from, to *localcluster.Node
}

// Network puts proxies on the kinds of link that a scenario's faults need, and
// on no others. It is safe for concurrent use.
type Network struct {
	// proxiesControl is by the role of the node that dials a scheduler.
	proxiesControl map[localcluster.Role]bool
	// proxiesData is by worker class.
	proxiesData      map[string]bool
	proxiesMostReads bool

	mutex sync.Mutex
	links []link
	// workerClasses is by worker name.
	workerClasses map[string]string
}

// NewNetwork returns a network without links.
func NewNetwork(s *scenario.Scenario) *Network {
	network := &Network{proxiesControl: map[localcluster.Role]bool{}, proxiesData: map[string]bool{}, workerClasses: map[string]string{}}
	for _, event := range s.Events {
		switch {
		case event.Action == scenario.LagWorkers, cutsOff(event, scenario.FromSchedulers):
			network.proxiesControl[localcluster.RoleWorker] = true
		case event.Action == scenario.LagGateways, event.Action == scenario.PartitionGateways:
			network.proxiesControl[localcluster.RoleGateway] = true
		case event.Action == scenario.PartitionSchedulers:
			network.proxiesControl[localcluster.RoleScheduler] = true
		}
	}
	var proxiedCount, workerCount int
	for _, class := range s.Workers {
		workerCount += class.Count
		if slices.ContainsFunc(s.Events, func(event scenario.Event) bool { return affectsReads(event, class.Name) }) {
			network.proxiesData[class.Name] = true
			proxiedCount += class.Count
		}
	}
	network.proxiesMostReads = 2*proxiedCount > workerCount
	return network
}

// affectsReads tells whether event can slow or cut the reads from a worker of class.
func affectsReads(event scenario.Event, class string) bool {
	return (event.Class == "" || event.Class == class) && (event.Action == scenario.SlowWorkers || cutsOff(event, scenario.FromGateways))
}

// cutsOff tells whether event partitions workers from peer.
func cutsOff(event scenario.Event, peer string) bool {
	return event.Action == scenario.PartitionWorkers && (event.From == peer || event.From == scenario.FromAll)
}

// RouteToScheduler implements localcluster.Config.RouteToScheduler.
func (n *Network) RouteToScheduler(from, scheduler *localcluster.Node) (string, error) {
	return n.routeLink(n.proxiesControl[from.Role], from, scheduler)
}

// addWorker must precede the worker's AdvertiseWorker.
func (n *Network) addWorker(worker scenario.Worker) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.workerClasses[worker.Name] = worker.Class.Name
}

// AdvertiseWorker implements localcluster.Config.AdvertiseWorker.
func (n *Network) AdvertiseWorker(worker *localcluster.Node) (string, error) {
	n.mutex.Lock()
	class := n.workerClasses[worker.Name]
	n.mutex.Unlock()
	return n.routeLink(n.proxiesData[class], nil, worker)
}

// ProxiesMostReads reports whether the reads from over half of the workers pass through proxies.
func (n *Network) ProxiesMostReads() bool { return n.proxiesMostReads }

func (n *Network) routeLink(isProxied bool, from, to *localcluster.Node) (string, error) {
	if !isProxied {
		return to.Address, nil
	}
	started, err := proxy.Start(to.Address)
	if err != nil {
		return "", err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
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
