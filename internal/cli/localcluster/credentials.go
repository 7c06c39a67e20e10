package localcluster

import (
	"path/filepath"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ports"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// openAuthority loads the CA or, for a new cluster, creates it. It issues the
// certificates of the schedulers and the administrator again, because they may
// have expired while the cluster was stopped and cannot rejoin by a token.
func openAuthority(directory string, schedulers []*Node, isNew bool) (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(directory)
	if err != nil && isNew {
		specs := make([]pki.SchedulerSpec, len(schedulers))
		for index, node := range schedulers {
			specs[index] = pki.SchedulerSpec{Name: node.Name, Address: node.Address}
		}
		authority, err = pki.Init(directory, specs)
	}
	if err != nil {
		return nil, err
	}
	identities := []pki.Identity{{Role: pki.RoleAdmin, Name: pki.AdminName}}
	for _, node := range schedulers {
		identities = append(identities, pki.Identity{Role: pki.RoleScheduler, Name: node.Name})
	}
	for _, identity := range identities {
		credentials, err := authority.Issue(identity, ports.LoopbackHost, "localhost")
		if err != nil {
			return nil, err
		}
		if err := credentials.SetSchedulers(listAddresses(schedulers), ""); err != nil {
			return nil, err
		}
		if err := credentials.Save(filepath.Join(directory, identity.Name)); err != nil {
			return nil, err
		}
	}
	return authority, nil
}

// Authority returns the cluster's CA, which can issue credentials of any role.
func (c *Cluster) Authority() *pki.Authority { return c.authority }

// GetClientConfig returns an administrator's configuration with the current
// gateways. It bypasses the routes of Config.
func (c *Cluster) GetClientConfig() (client.Config, error) {
	config, err := client.LoadConfig(c.getPath(PKIDirectory, pki.ClientFile))
	config.Schedulers, config.Gateways = listAddresses(c.ListNodes(RoleScheduler)), c.listGatewayURLs()
	return config, err
}

// NewClient returns a client for GetClientConfig. The caller closes it.
func (c *Cluster) NewClient() (*client.Client, error) {
	config, err := c.GetClientConfig()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

func (c *Cluster) listGatewayURLs() []string {
	var urls []string
	for _, node := range c.ListNodes(RoleGateway) {
		urls = append(urls, node.URL())
	}
	return urls
}

func listAddresses(nodes []*Node) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.Address
	}
	return addresses
}
