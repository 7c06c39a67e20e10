package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	datasetName  = "rows"
	rowSize      = 128
	replicaCount = 3
	setupTimeout = 10 * time.Minute
)

// layout describes a testbed.
type layout struct {
	workerCount          int
	chunkCount, rowCount int64
	// hasLinks puts a proxy that can delay responses before each worker.
	hasLinks bool
	// isZipf makes the popularity of a chunk inversely proportional to its rank.
	isZipf bool
	// isDistant makes the workers advertise distantHost.
	isDistant bool
	// engineURL may be empty.
	engineURL string
}

// testbed is a cluster with one dataset, and the frontends that serve it.
type testbed struct {
	layout
	directory string
	cluster   *localcluster.Cluster
	workers   []*localcluster.Node
	// links and addresses are by worker name.
	links     map[string]*proxy.Proxy
	addresses map[string]string
	// content is the whole dataset, and chunks are in key order.
	content   []byte
	chunks    []*pb.ChunkInfo
	frontends []*frontend
	cleanups  []func()
}

// runTestbed calls use with a ready testbed, and then removes it.
func runTestbed(ctx context.Context, o options, shape layout, use func(*testbed) error) (err error) {
	t := &testbed{layout: shape, links: map[string]*proxy.Proxy{}, addresses: map[string]string{}}
	if t.directory, err = os.MkdirTemp(o.directory, "chunksched-proxies-"); err != nil {
		return err
	}
	defer os.RemoveAll(t.directory)
	defer func() {
		for _, cleanup := range t.cleanups {
			cleanup()
		}
	}()
	setupCtx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := t.startCluster(setupCtx, o); err != nil {
		return err
	}
	if err := t.loadDataset(setupCtx); err != nil {
		return err
	}
	if err := t.startFrontends(setupCtx, o); err != nil {
		return err
	}
	return use(t)
}

func (t *testbed) startCluster(ctx context.Context, o options) (err error) {
	t.cluster, err = localcluster.Open(localcluster.Config{
		Directory: t.directory, Binary: cmp.Or(o.schedulerBinary, o.binary), AdvertiseWorker: t.advertiseWorker,
		// The replicas must stay where the proxies' static configuration expects them.
		Settings: map[string]string{"cycle": "200ms", "repair_delay": "1h", "grace_window": "1h", "worker_query_capacity": "1000000/s"},
		GetEnvironment: func(node *localcluster.Node) []string {
			if node.Role == localcluster.RoleGateway {
				return []string{"GOMAXPROCS=1"}
			}
			return nil
		},
	})
	if err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, func() { _ = t.cluster.Close() })
	specs := make([]localcluster.NodeSpec, t.workerCount)
	for index := range specs {
		specs[index] = localcluster.NodeSpec{Role: localcluster.RoleWorker, Capacity: 1 << 40, DownloadBudget: 100 << 20}
		if t.engineURL != "" {
			specs[index].Arguments = []string{"--engine-url", t.engineURL}
		}
	}
	if t.workers, err = t.cluster.AddNodes(specs...); err != nil {
		return err
	}
	for _, worker := range t.workers {
		if err := replaceBinary(worker, o.binary); err != nil {
			return err
		}
	}
	return t.cluster.WaitUntilReady(ctx)
}

func (t *testbed) advertiseWorker(worker *localcluster.Node) (string, error) {
	t.addresses[worker.Name] = worker.Address
	if t.isDistant {
		t.addresses[worker.Name] = strings.Replace(worker.Address, "127.0.0.1", distantHost, 1)
	}
	if t.hasLinks {
		link, err := proxy.Start(worker.Address)
		if err != nil {
			return "", err
		}
		t.cleanups = append(t.cleanups, link.Close)
		t.links[worker.Name], t.addresses[worker.Name] = link, link.Address()
	}
	return t.addresses[worker.Name], nil
}

func (t *testbed) loadDataset(ctx context.Context) error {
	administrator, err := t.cluster.NewClient()
	if err != nil {
		return err
	}
	defer administrator.Close()
	if _, err := administrator.CreateDataset(ctx, &pb.Dataset{Name: datasetName, Replicas: replicaCount}); err != nil {
		return err
	}
	for key := range t.chunkCount * t.rowCount {
		t.content = fmt.Appendf(t.content, "{\"key\":%-10d,\"text\":\"%099x\"}\n", key, uint64(key)*0x9e3779b97f4a7c15)
	}
	var uploads errgroup.Group
	uploads.SetLimit(128)
	for index := range t.chunkCount {
		uploads.Go(func() error {
			from, to := index*t.rowCount, (index+1)*t.rowCount
			object := client.Object{Start: from, End: to, Content: bytes.NewReader(t.content[from*rowSize : to*rowSize]), Size: t.rowCount * rowSize}
			change, err := administrator.Put(ctx, datasetName, object, client.PutOptions{})
			if err == nil {
				_, err = administrator.Wait(ctx, change.Id, nil)
			}
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	for chunk, err := range administrator.ListChunks(ctx, datasetName, nil) {
		if err != nil {
			return err
		}
		t.chunks = append(t.chunks, chunk)
	}
	return nil
}
