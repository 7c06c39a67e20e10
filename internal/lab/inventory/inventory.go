// Package inventory distributes the nodes of a scenario over hosts, and builds their command lines.
package inventory

import (
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Each node of a role takes the next port of its host.
var firstPorts = map[pki.Role]int{pki.RoleScheduler: 7400, pki.RoleGateway: 8080, pki.RoleWorker: 10000}

// metricsPortOffset separates a node's metrics port from its main one. Both stay below 16384, where some hosts start
// their ephemeral ports.
const metricsPortOffset = 5000

// Host is a machine that runs the nodes of one role. A machine can be several hosts.
type Host struct {
	Role pki.Role
	// Site is an index into scenario.Scenario.Sites.
	Site    int
	Address string
}

// Node is one process of the cluster.
type Node struct {
	Host
	Name string
	Port int
	// Worker is nil for another role.
	Worker *scenario.Worker
}

// GetAddress returns the host and the port.
func (n Node) GetAddress() string { return net.JoinHostPort(n.Address, strconv.Itoa(n.Port)) }

// GetMetricsAddress returns those of the metrics and the profiles.
func (n Node) GetMetricsAddress() string {
	return net.JoinHostPort(n.Address, strconv.Itoa(n.Port+metricsPortOffset))
}

// Inventory is the same for equal scenarios and hosts.
type Inventory struct {
	Scenario *scenario.Scenario
	// Each role's nodes are in the scenario's order.
	Schedulers, Gateways, Workers []Node
	// directory holds the credentials.
	directory string
}

// New gives each site's nodes to that site's hosts of their role, in turn.
func New(spec *scenario.Scenario, hosts []Host, directory string) (*Inventory, error) {
	inventory := &Inventory{Scenario: spec, directory: directory}
	siteCounts, hostCounts := map[Host]int{}, map[Host]int{}
	var missing []string
	placeNode := func(role pki.Role, site int, name string) Node {
		kind := Host{Role: role, Site: site}
		candidates := slices.DeleteFunc(
			slices.Clone(hosts),
			func(host Host) bool { return host.Role != role || host.Site != site },
		)
		if siteCounts[kind]++; len(candidates) == 0 {
			missing = append(missing, fmt.Sprintf("%s at site %q", role, spec.Sites[site].Name))
			return Node{}
		}
		host := candidates[(siteCounts[kind]-1)%len(candidates)]
		machine := Host{Role: role, Address: host.Address}
		hostCounts[machine]++
		return Node{Host: host, Name: name, Port: firstPorts[role] + hostCounts[machine] - 1}
	}
	for index := range scenario.SchedulerCount {
		inventory.Schedulers = append(
			inventory.Schedulers,
			placeNode(pki.RoleScheduler, spec.GetSchedulerSite(index), fmt.Sprint("scheduler-", index+1)),
		)
	}
	for index, site := range spec.ListGatewaySites() {
		inventory.Gateways = append(
			inventory.Gateways,
			placeNode(pki.RoleGateway, site, fmt.Sprint("gateway-", index+1)),
		)
	}
	for _, worker := range spec.NewFleet().Workers {
		node := placeNode(pki.RoleWorker, worker.Site, worker.Name)
		node.Worker = &worker
		inventory.Workers = append(inventory.Workers, node)
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("no host has the role %s", missing[0])
	}
	return inventory, nil
}

// ListNodes returns the schedulers, the workers and the gateways.
func (i *Inventory) ListNodes() []Node { return slices.Concat(i.Schedulers, i.Workers, i.Gateways) }

// ListGatewayURLs returns the URL of each of gateways.
func ListGatewayURLs(gateways []Node) (urls []string) {
	for _, node := range gateways {
		urls = append(urls, "http://"+node.GetAddress())
	}
	return urls
}

// GetClientConfigPath returns the path of the administrator's configuration, which lists every gateway.
func (i *Inventory) GetClientConfigPath() string { return filepath.Join(i.directory, pki.ClientFile) }

// CreateCredentials writes the cluster's CA, and the credentials of the schedulers and the administrator.
func (i *Inventory) CreateCredentials() error {
	var schedulers []pki.SchedulerSpec
	for _, node := range i.Schedulers {
		schedulers = append(schedulers, pki.SchedulerSpec{Name: node.Name, Address: node.GetAddress()})
	}
	authority, err := pki.Init(i.directory, schedulers)
	if err != nil {
		return err
	}
	return clientfile.Write(i.GetClientConfigPath(), clientfile.File{
		Schedulers: authority.Schedulers(), Credentials: pki.AdminName, Gateways: ListGatewayURLs(i.Gateways),
	})
}

// LoadClientConfig returns the configuration at GetClientConfigPath.
func (i *Inventory) LoadClientConfig() (client.Config, error) {
	return client.LoadConfig(i.GetClientConfigPath())
}

// CreateToken returns a join token.
func (i *Inventory) CreateToken(identity pki.Identity) (string, error) {
	authority, err := pki.LoadAuthority(i.directory)
	if err != nil {
		return "", err
	}
	return authority.CreateToken(identity, 0)
}

// BuildCommand returns the command of a node, whose data is below dataDirectory. A scheduler still lacks its origin.
func (i *Inventory) BuildCommand(binary string, node Node, dataDirectory string) (*exec.Cmd, error) {
	command := exec.Command(binary, string(node.Role), "--data-dir", filepath.Join(dataDirectory, node.Name),
		"--listen", node.GetAddress(), "--metrics-listen", node.GetMetricsAddress(), "--profiling")
	command.Env = slices.DeleteFunc(
		os.Environ(),
		func(entry string) bool { return strings.HasPrefix(entry, "CHUNKSCHED_") },
	)
	// Nodes that share a machine must not see each other's marks.
	command.Env = append(command.Env, "RUNTIME_DIRECTORY="+filepath.Join(dataDirectory, "runtime-"+node.Name))
	addFlags := func(flags ...string) { command.Args = append(command.Args, flags...) }
	if node.Role == pki.RoleScheduler {
		var peers []string
		for _, peer := range i.Schedulers {
			peers = append(peers, peer.Name+"="+peer.GetAddress())
		}
		addFlags("--credentials", filepath.Join(i.directory, node.Name), "--peers", strings.Join(peers, ","))
		for _, key := range slices.Sorted(maps.Keys(i.Scenario.Config)) {
			addFlags("--set", key+"="+i.Scenario.Config[key])
		}
		return command, nil
	}
	if site := i.Scenario.Sites[node.Site].Name; site != "" {
		addFlags("--site", site)
	}
	identity := pki.Identity{Role: node.Role, Name: node.Name}
	if worker := node.Worker; worker != nil {
		identity.Operator = worker.Operator
		addFlags("--advertise-address", node.GetAddress(), "--capacity", fmt.Sprint(worker.Class.Capacity, "B"),
			"--download-budget", units.FormatExactByteRate(worker.Class.DownloadBudget))
		addFlags(worker.ListFlags()...)
	}
	token, err := i.CreateToken(identity)
	command.Env = append(command.Env, "CHUNKSCHED_JOIN="+token)
	return command, err
}
