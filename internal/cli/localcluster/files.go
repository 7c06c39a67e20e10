package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Files in a cluster's directory.
const (
	// ClientConfigFile is written by Publish.
	ClientConfigFile = "client.yaml"
	// DescriptionFile is written by Publish, last, and removed by Open and Close.
	DescriptionFile = "cluster.json"
	// PKIDirectory is a directory of pki.Init.
	PKIDirectory = "pki"
	// LogDirectory has one file for each node.
	LogDirectory = "logs"

	nodesFile = "nodes.json"
	lockFile  = "lock"

	nodesFormatVersion = 1
)

type savedNodes struct {
	Version int     `json:"version"`
	Nodes   []*Node `json:"nodes"`
}

// loadNodes returns no nodes for a new directory.
func (c *Cluster) loadNodes() ([]*Node, error) {
	path := c.getPath(nodesFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var saved savedNodes
	if err := json.Unmarshal(text, &saved); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if saved.Version != nodesFormatVersion {
		return nil, fmt.Errorf("%s has format version %d: expected %d", path, saved.Version, nodesFormatVersion)
	}
	return saved.Nodes, nil
}

func (c *Cluster) saveNodes(nodes []*Node) error {
	return writeJSONFile(c.getPath(nodesFile), savedNodes{Version: nodesFormatVersion, Nodes: nodes})
}

// Description is the content of DescriptionFile, for scripts.
type Description struct {
	Nodes []NodeDescription `json:"nodes"`
}

// NodeDescription is one node of a Description.
type NodeDescription struct {
	Name          string   `json:"name"`
	Role          Role     `json:"role"`
	PID           int      `json:"pid"`
	URL           string   `json:"url"`
	MetricsURL    string   `json:"metrics_url"`
	DataDirectory string   `json:"data_dir"`
	LogPath       string   `json:"log"`
	Command       []string `json:"command"`
}

// Publish writes ClientConfigFile and then DescriptionFile, whose appearance tells
// scripts that the cluster is ready.
func (c *Cluster) Publish() error {
	if err := c.writeClientFile(); err != nil {
		return err
	}
	var description Description
	for _, node := range c.ListNodes() {
		description.Nodes = append(description.Nodes, NodeDescription{
			Name: node.Name, Role: node.Role, PID: node.PID(), URL: node.URL(), MetricsURL: node.MetricsURL(),
			DataDirectory: node.DataDirectory, LogPath: node.LogPath, Command: node.Command,
		})
	}
	return writeJSONFile(c.getPath(DescriptionFile), description)
}

func (c *Cluster) writeClientFile() error {
	return clientfile.Write(c.getPath(ClientConfigFile), clientfile.File{
		Schedulers:  listAddresses(c.ListNodes(RoleScheduler)),
		Credentials: filepath.Join(PKIDirectory, pki.AdminName),
		Gateways:    c.listGatewayURLs(),
	})
}

func removeDescription(directory string) error {
	if err := os.Remove(filepath.Join(directory, DescriptionFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// writeJSONFile writes a private file, because a node's command holds its token.
func writeJSONFile(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return fsync.WriteFile(path, append(text, '\n'), 0o600)
}
