// Package localcluster runs a cluster on one machine: every node is a separate
// process of the chunksched binary, on its own loopback ports.
//
// A cluster lives in one directory:
//
//	nodes.json    the nodes and their addresses
//	client.yaml   administrator credentials for client commands
//	pki/          the CA and the schedulers' credentials
//	data/NAME/    a node's data directory, which holds nothing that Command needs
//	archive/      the archive of the catalog, if the origin is read-only
//	logs/NAME.log a node's output
//
// On Linux no node outlives the process that started it.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/fathom-archive/chunksched/internal/base/ports"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

const (
	schedulerCount    = 3
	formerNodeTimeout = 5 * time.Second
	lockPollInterval  = 10 * time.Millisecond
)

// Config describes a cluster. The hooks are optional. Each is called once for a
// node, or for a link, while Open or AddNodes builds the node's command; they may
// read the fields of their arguments, but must not call the Cluster.
type Config struct {
	// Directory is created if it is missing, and reopened if it holds a cluster.
	Directory string
	// Binary defaults to the running executable.
	Binary string
	// Settings are the initial cluster settings, which a reopened cluster ignores.
	Settings map[string]string
	// OriginURL names an existing origin. If it is empty, a file origin is started.
	OriginURL string
	// UpdateSpec may change the limits and arguments of each node of a reopened cluster.
	UpdateSpec func(spec *NodeSpec)

	// RouteToScheduler returns the address that from, a node of any role, dials to
	// reach scheduler, such as that of a proxy to scheduler.Address.
	RouteToScheduler func(from, scheduler *Node) (string, error)
	// AdvertiseWorker returns the address that other nodes dial to reach worker.
	AdvertiseWorker func(worker *Node) (string, error)
	// GetEnvironment returns additional KEY=VALUE variables for a node.
	GetEnvironment func(node *Node) []string
	// Niceness lowers the CPU priority of a role's nodes, where the nice program exists.
	Niceness map[Role]int
	// GetCommandPrefix returns a program and its arguments, which must execute one node's command in its own process.
	GetCommandPrefix func(role Role) []string
}

// Cluster is safe for concurrent use.
type Cluster struct {
	config    Config
	lock      *flock.Flock
	authority *pki.Authority

	mutex sync.Mutex
	ports *ports.Allocator
	// hasMovedScheduler means that a recovery may need an authorization.
	hasMovedScheduler bool
	nodes             []*Node
	closed            bool
}

// Open starts the schedulers, the origin, and the workers and gateways that the
// directory already has. It does not wait until they are ready. It refuses a
// directory that is open in another process.
func Open(config Config) (_ *Cluster, err error) {
	if _, err := settings.Default().With(config.Settings); err != nil {
		return nil, err
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	cluster := &Cluster{config: config, ports: ports.NewAllocator()}
	if err := cluster.lockDirectory(); err != nil {
		return nil, err
	}
	if err := cluster.startSavedNodes(); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) lockDirectory() error {
	if err := os.MkdirAll(c.getPath(LogDirectory), 0o700); err != nil {
		return err
	}
	c.lock = flock.New(c.getPath(lockFile))
	locked, err := c.lock.TryLock()
	if err != nil {
		return err
	}
	if !locked {
		return fmt.Errorf("directory %s is in use by another running cluster", c.config.Directory)
	}
	// An earlier run that was killed has left its description behind.
	return removeDescription(c.config.Directory)
}

// waitForFormerNodes waits until no data directory is locked. The nodes of a killed run exit after
// their parent. A node that was started manually does not, so the timeout is no error.
func (c *Cluster) waitForFormerNodes() {
	ctx, cancel := context.WithTimeout(context.Background(), formerNodeTimeout)
	defer cancel()
	paths, _ := fs.Glob(os.DirFS(c.config.Directory), "data/*/*lock")
	for _, path := range paths {
		lock := flock.New(c.getPath(path))
		// The node itself reports a lock that it cannot take.
		_, _ = lock.TryLockContext(ctx, lockPollInterval)
		_ = lock.Close()
	}
}

func (c *Cluster) startSavedNodes() error {
	c.waitForFormerNodes()
	nodes, err := c.loadNodes()
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if c.config.UpdateSpec != nil {
			c.config.UpdateSpec(&node.NodeSpec)
		}
	}
	isNew := len(nodes) == 0
	if isNew {
		for number := 1; number <= schedulerCount; number++ {
			nodes = append(nodes, &Node{NodeSpec: NodeSpec{Role: RoleScheduler, Name: fmt.Sprintf("scheduler-%d", number)}})
		}
		if c.config.OriginURL == "" {
			nodes = append(nodes, &Node{NodeSpec: NodeSpec{Role: RoleOrigin, Name: "origin"}})
		}
	}
	if err := c.assignAddresses(nodes); err != nil {
		return err
	}
	if c.authority, err = openAuthority(c.getPath(PKIDirectory), filterNodes(nodes, RoleScheduler), isNew); err != nil {
		return err
	}
	if err := c.registerNodes(nodes); err != nil {
		return err
	}
	return startNodes(nodes)
}

// AddNodes starts new workers and gateways, and returns them in the order of
// specs. It does not wait until they are ready.
func (c *Cluster) AddNodes(specs ...NodeSpec) ([]*Node, error) {
	nodes, err := c.createNodes(specs)
	if err != nil {
		return nil, err
	}
	return nodes, startNodes(nodes)
}

func (c *Cluster) createNodes(specs []NodeSpec) ([]*Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return nil, errors.New("the cluster is closed")
	}
	isTaken := map[string]bool{}
	for _, node := range c.nodes {
		isTaken[node.Name] = true
	}
	lastNumbers := map[Role]int{}
	nodes := make([]*Node, len(specs))
	for index, spec := range specs {
		if spec.Role != RoleWorker && spec.Role != RoleGateway {
			return nil, fmt.Errorf("cannot add a node of role %q: expected worker or gateway", spec.Role)
		}
		if isTaken[spec.Name] {
			return nil, fmt.Errorf("node %q already exists", spec.Name)
		}
		for spec.Name == "" || isTaken[spec.Name] {
			lastNumbers[spec.Role]++
			spec.Name = fmt.Sprintf("%s-%d", spec.Role, lastNumbers[spec.Role])
		}
		isTaken[spec.Name] = true
		nodes[index] = &Node{NodeSpec: spec}
	}
	if err := c.assignAddresses(nodes); err != nil {
		return nil, err
	}
	return nodes, c.registerNodes(nodes)
}

// assignAddresses keeps each address that is still free, and allocates the others.
func (c *Cluster) assignAddresses(nodes []*Node) (err error) {
	var unassigned []*string
	for _, node := range nodes {
		addresses := []*string{&node.Address, &node.MetricsAddress}
		if node.IsRelay {
			addresses = append(addresses, &node.RelayAddress)
		}
		for _, address := range addresses {
			if !c.ports.Reclaim(*address) {
				unassigned = append(unassigned, address)
				if node.Role == RoleScheduler && *address != "" {
					c.hasMovedScheduler = true
				}
				if node.Role == RoleOrigin && address == &node.Address && node.Address != "" {
					node.FormerURLs = append(node.FormerURLs, node.URL())
				}
			}
		}
	}
	for _, address := range unassigned {
		if *address, err = c.ports.Allocate(); err != nil {
			return err
		}
	}
	return nil
}

// registerNodes builds the commands of nodes, and saves them as members.
func (c *Cluster) registerNodes(nodes []*Node) error {
	members := slices.Concat(c.nodes, nodes)
	builder := commandBuilder{
		config:     c.config,
		authority:  c.authority,
		schedulers: filterNodes(members, RoleScheduler),
		origins:    filterNodes(members, RoleOrigin),
	}
	for _, node := range nodes {
		node.DataDirectory = c.getPath("data", node.Name)
		node.LogPath = c.getPath(LogDirectory, node.Name+".log")
		if err := builder.configureNode(node); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	if err := c.saveNodes(members); err != nil {
		return err
	}
	c.nodes = members
	return nil
}

func startNodes(nodes []*Node) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	return nil
}

// ListNodes returns the nodes of the given roles, or of all roles, running or not,
// in the order in which they were added.
func (c *Cluster) ListNodes(roles ...Role) []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return filterNodes(c.nodes, roles...)
}

// GetNode returns the named node, or nil.
func (c *Cluster) GetNode(name string) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.nodes, func(node *Node) bool { return node.Name == name }); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

func filterNodes(nodes []*Node, roles ...Role) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool {
		return len(roles) > 0 && !slices.Contains(roles, node.Role)
	})
}

// Close stops every node, and releases the ports and the directory, whose
// contents stay. It may be called more than once.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return nil
	}
	c.closed = true
	err := removeDescription(c.config.Directory)
	var stopping sync.WaitGroup
	for _, node := range c.nodes {
		stopping.Go(node.close)
	}
	stopping.Wait()
	c.ports.Release()
	return errors.Join(err, c.lock.Unlock())
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.config.Directory, filepath.Join(elements...))
}
