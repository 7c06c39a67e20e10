package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/lab/inventory"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// The files of a kit.
const (
	scenarioFile, hostsFile          = "scenario.yaml", "hosts"
	nodeProgram, kitProgram          = "chunksched", "fullsize"
	credentialsDirectory             = "pki"
	roleBench, roleMirror   pki.Role = "bench", "mirror"
)

// The bench host has the first three ports, and a mirror has the origin's.
const originPort, archivePort, progressPort = 9000, 9001, 9002

// mirroredOriginName is the origin's host name if there are mirrors. Each host resolves it by itself.
const mirroredOriginName = "origin.test"

// kit is what every host knows of a run.
type kit struct {
	*inventory.Inventory
	directory    string
	hosts        []inventory.Host
	benchAddress string
	mirrors      []string
}

func parseHosts(text []byte, spec *scenario.Scenario) (hosts []inventory.Host, _ error) {
	roles := []pki.Role{roleBench, roleMirror, pki.RoleScheduler, pki.RoleWorker, pki.RoleGateway}
	for index, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if len(fields) != 3 || !slices.Contains(roles, pki.Role(fields[0])) {
			return nil, fmt.Errorf(
				"hosts, line %d: expected ROLE SITE ADDRESS, with one of the roles %v",
				index+1,
				roles,
			)
		}
		host := inventory.Host{Role: pki.Role(fields[0]), Address: fields[2]}
		if spec.Sites[0].Name != "" {
			host.Site = spec.FindSite(fields[1])
		}
		if _, err := netip.ParseAddr(host.Address); err != nil || host.Site < 0 {
			return nil, fmt.Errorf("hosts, line %d: expected a site of the scenario and an IP address", index+1)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func (k *kit) listAddresses(role pki.Role) (addresses []string) {
	for _, host := range k.hosts {
		if host.Role == role {
			addresses = append(addresses, host.Address)
		}
	}
	return addresses
}

func newKit(directory, scenarioPath string, hostsText []byte) (*kit, error) {
	spec, err := scenario.Load(scenarioPath)
	if err != nil {
		return nil, err
	}
	k := &kit{directory: directory}
	if k.hosts, err = parseHosts(hostsText, spec); err != nil {
		return nil, err
	}
	benchAddresses := k.listAddresses(roleBench)
	if k.mirrors = k.listAddresses(
		roleMirror,
	); len(benchAddresses) != 1 ||
		slices.Contains(k.mirrors, benchAddresses[0]) {
		return nil, fmt.Errorf("the role bench is on %v: expected one host that is no mirror", benchAddresses)
	}
	k.benchAddress = benchAddresses[0]
	k.Inventory, err = inventory.New(spec, k.hosts, k.getPath(credentialsDirectory))
	return k, errors.Join(err, checkFaults(spec))
}

func loadKit(directory string) (*kit, error) {
	hostsText, err := os.ReadFile(filepath.Join(directory, hostsFile))
	if err != nil {
		return nil, err
	}
	return newKit(directory, filepath.Join(directory, scenarioFile), hostsText)
}

func createKit(directory, scenarioPath string, hostsText []byte, binary string) error {
	k, err := newKit(directory, scenarioPath, hostsText)
	if err != nil {
		return err
	}
	binary, binaryErr := exec.LookPath(binary)
	executable, err := os.Executable()
	if err = errors.Join(err, binaryErr); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	sources := map[string]string{scenarioFile: scenarioPath, nodeProgram: binary, kitProgram: executable}
	for name, source := range sources {
		content, err := os.ReadFile(source)
		if err = errors.Join(err, os.WriteFile(k.getPath(name), content, 0o700)); err != nil {
			return err
		}
	}
	return errors.Join(os.WriteFile(k.getPath(hostsFile), hostsText, 0o600), k.CreateCredentials())
}

// getPath returns an absolute path, which exec.Command needs for a program in the working directory.
func (k *kit) getPath(name string) string {
	path, _ := filepath.Abs(filepath.Join(k.directory, name)) // The use of an empty path fails.
	return path
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// getOriginEndpoint returns the URL of the S3 API.
func (k *kit) getOriginEndpoint() string {
	if len(k.mirrors) > 0 {
		return "http://" + joinAddress(mirroredOriginName, originPort)
	}
	return "http://" + joinAddress(k.benchAddress, originPort)
}

// findOrigin returns the address of the mirror that serves a host. The others use the benchmark's origin, which counts
// their reads.
func (k *kit) findOrigin(address string) string {
	if index := slices.Index(k.listAddresses(pki.RoleWorker), address); index >= 0 && len(k.mirrors) > 0 {
		return k.mirrors[index%len(k.mirrors)]
	}
	return k.benchAddress
}
