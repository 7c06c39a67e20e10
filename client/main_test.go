package client_test

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fathom-archive/chunksched/internal/cli"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

// TestMain runs a real cluster for the example. Its nodes run this test binary.
func TestMain(m *testing.M) {
	if slices.Contains(os.Args, "--listen") {
		os.Exit(cli.Main(os.Args[1:]))
	}
	if err := runWithCluster(m); err != nil {
		log.Fatal(err)
	}
}

func runWithCluster(m *testing.M) error {
	directory, err := os.MkdirTemp("", "chunksched-client-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := localcluster.Open(localcluster.Config{Directory: directory, Settings: map[string]string{"cycle": "100ms"}})
	if err != nil {
		return err
	}
	defer cluster.Close()
	worker := localcluster.NodeSpec{Role: localcluster.RoleWorker, Capacity: 1e6, DownloadBudget: 1e6}
	if _, err := cluster.AddNodes(worker, localcluster.NodeSpec{Role: localcluster.RoleGateway}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := cluster.Publish(); err != nil {
		return err
	}
	if err := os.Setenv("CHUNKSCHED_CONFIG", filepath.Join(directory, localcluster.ClientConfigFile)); err != nil {
		return err
	}
	m.Run()
	return nil
}
