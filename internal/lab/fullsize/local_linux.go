package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/sitenetwork"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// addHosts returns the hosts file of a bench host, a mirror, three schedulers, and a host for each site's workers and
// gateways.
func addHosts(
	network *sitenetwork.Network,
	spec *scenario.Scenario,
) (hosts []*sitenetwork.Host, text []byte, err error) {
	addHost := func(role pki.Role, site int) {
		if err == nil {
			var host *sitenetwork.Host
			host, err = network.AddHost(site)
			hosts, text = append(
				hosts,
				host,
			), fmt.Appendf(
				text,
				"%s %s %s\n",
				role,
				cmp.Or(spec.Sites[site].Name, "main"),
				host.Address,
			)
		}
	}
	addHost(roleBench, scenario.OriginSite)
	addHost(roleMirror, scenario.OriginSite)
	for index := range scenario.SchedulerCount {
		addHost(pki.RoleScheduler, spec.GetSchedulerSite(index))
	}
	for site := range spec.Sites {
		addHost(pki.RoleWorker, site)
		addHost(pki.RoleGateway, site)
	}
	return hosts, text, err
}

func runLocally(ctx context.Context, scenarioPath, resultDirectory, binary string) error {
	if err := sitenetwork.Isolate(ctx); err != nil {
		return err
	}
	spec, err := scenario.Load(scenarioPath)
	if err != nil {
		return err
	}
	network, err := sitenetwork.New(spec)
	if err != nil {
		return err
	}
	hosts, hostsText, err := addHosts(network, spec)
	if err != nil {
		return err
	}
	network.Start()
	directory, err := os.MkdirTemp("", "chunksched-fullsize-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	kitDirectory := filepath.Join(directory, "kit")
	if err := createKit(kitDirectory, scenarioPath, hostsText, binary); err != nil {
		return err
	}
	var runs errgroup.Group
	for _, host := range hosts {
		command := exec.CommandContext(
			ctx,
			filepath.Join(kitDirectory, kitProgram),
			"run",
			kitDirectory,
			host.Address,
			resultDirectory,
			"--temp-dir",
			directory,
		)
		command.Stderr, command.Cancel = os.Stderr, func() error { return command.Process.Signal(syscall.SIGTERM) }
		if err := host.StartCommand(command); err != nil {
			return err
		}
		runs.Go(func() error {
			if err := command.Wait(); err != nil {
				return fmt.Errorf("host %s: %w", host.Address, err)
			}
			return nil
		})
	}
	return errors.Join(runs.Wait(), summarizeResults(os.Stdout, resultDirectory, nil))
}
