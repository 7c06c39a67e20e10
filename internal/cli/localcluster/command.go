package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// commandBuilder turns nodes into command lines.
type commandBuilder struct {
	config     Config
	authority  *pki.Authority
	schedulers []*Node
	origins    []*Node
}

// configureNode sets the node's command and environment.
func (b commandBuilder) configureNode(node *Node) error {
	buildArguments := b.buildMemberArguments
	if node.Role == RoleScheduler {
		buildArguments = b.buildSchedulerArguments
	}
	arguments, err := buildArguments(node)
	if err != nil {
		return err
	}
	common := []string{
		b.config.Binary, string(node.Role),
		"--data-dir", node.DataDirectory, "--listen", node.Address, "--metrics-listen", node.MetricsAddress,
	}
	node.Command = slices.Concat(buildNiceCommand(b.config.Niceness[node.Role]), common, arguments, node.Arguments)
	if b.config.GetCommandPrefix != nil {
		node.Command = slices.Concat(b.config.GetCommandPrefix(node.Role), node.Command)
	}
	var variables []string
	if node.Role == RoleScheduler && strings.HasPrefix(b.config.OriginURL, "http") {
		// Such an origin is read-only. Unlike a flag, the variable also lets Binary be a release without an archive.
		variables = append(variables, "CHUNKSCHED_ARCHIVE=file://"+filepath.Join(b.config.Directory, "archive"))
	}
	if b.config.GetEnvironment != nil {
		variables = append(variables, b.config.GetEnvironment(node)...)
	}
	node.environment = buildEnvironment(variables)
	return nil
}

// buildNiceCommand returns a command prefix. On Linux, a priority that is set after
// the start would miss the threads that exist by then.
func buildNiceCommand(niceness int) []string {
	if niceness == 0 {
		return nil
	}
	path, err := exec.LookPath("nice")
	if err != nil {
		return nil
	}
	return []string{path, "-n", strconv.Itoa(niceness)}
}

func (b commandBuilder) buildSchedulerArguments(node *Node) ([]string, error) {
	var peers []string
	for _, peer := range b.schedulers {
		if peer == node {
			continue
		}
		address, err := b.routeToScheduler(node, peer)
		if err != nil {
			return nil, err
		}
		peers = append(peers, peer.Name+"="+address)
	}
	originURL := b.config.OriginURL
	if originURL == "" {
		if len(b.origins) == 0 {
			return nil, errors.New("the cluster was created with an external origin, but no origin URL is given")
		}
		originURL = b.origins[0].URL()
	}
	arguments := []string{
		"--credentials", filepath.Join(b.config.Directory, PKIDirectory, node.Name), "--advertise-address", node.Address,
		"--peers", strings.Join(peers, ","), "--origin", originURL,
	}
	for _, origin := range b.origins {
		for _, formerURL := range origin.FormerURLs {
			arguments = append(arguments, "--origin", formerURL+"="+origin.URL())
		}
	}
	for _, key := range slices.Sorted(maps.Keys(b.config.Settings)) {
		arguments = append(arguments, "--set", key+"="+b.config.Settings[key])
	}
	return arguments, nil
}

// buildMemberArguments serves the roles that join with a token.
func (b commandBuilder) buildMemberArguments(node *Node) ([]string, error) {
	addresses := make([]string, len(b.schedulers))
	for index, scheduler := range b.schedulers {
		var err error
		if addresses[index], err = b.routeToScheduler(node, scheduler); err != nil {
			return nil, err
		}
	}
	identity := pki.Identity{Role: pki.Role(node.Role), Name: node.Name}
	if node.Role == RoleWorker {
		identity.Operator = cmp.Or(node.Operator, node.Name)
	}
	token, err := b.authority.CreateToken(identity, 0, addresses...)
	if err != nil {
		return nil, err
	}
	arguments := []string{"--join", token, "--schedulers", strings.Join(addresses, ",")}
	if node.Site != "" {
		arguments = append(arguments, "--site", node.Site)
	}
	if node.IsRelay {
		arguments = append(arguments, "--relay-listen", node.RelayAddress)
	}
	if node.Role != RoleWorker {
		return arguments, nil
	}
	advertised := node.Address
	if b.config.AdvertiseWorker != nil {
		if advertised, err = b.config.AdvertiseWorker(node); err != nil {
			return nil, err
		}
	}
	arguments = append(arguments, "--advertise-address", advertised, "--capacity", fmt.Sprintf("%dB", node.Capacity),
		// Sizes are whole bytes, so a rate per hour keeps a fractional rate per second.
		"--download-budget", units.FormatExactByteRate(node.DownloadBudget))
	if node.QueryCapacity > 0 {
		arguments = append(arguments, "--query-capacity", strconv.FormatFloat(node.QueryCapacity, 'f', -1, 64)+"/s")
	}
	return arguments, nil
}

func (b commandBuilder) routeToScheduler(from, scheduler *Node) (string, error) {
	if b.config.RouteToScheduler == nil {
		return scheduler.Address, nil
	}
	return b.config.RouteToScheduler(from, scheduler)
}
