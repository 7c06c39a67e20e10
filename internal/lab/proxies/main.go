// Command proxies compares a gateway with nginx and HAProxy over the same real
// workers, on loopback. It needs Linux, and both programs in PATH.
//
//	go run ./internal/lab/proxies cost   --binary ./chunksched
//	go run ./internal/lab/proxies faults --binary ./chunksched
//
// Two modes measure gateways alone, above their capacity and with distant workers:
//
//	go run ./internal/lab/proxies overload --binary ./chunksched --duration 12s
//	go run ./internal/lab/proxies distance --binary ./chunksched --workers 6 --worker-delay 50ms
//
// docs/performance-queries.md has the results.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

type options struct {
	binary, oldBinary, directory string
	// schedulerBinary replaces binary for the schedulers, unless it is empty.
	schedulerBinary        string
	gatewayBinaries        []string
	duration               time.Duration
	roundCount             int
	zipfWorkerCount        int
	workloadNames          []string
	skipNginx, skipHAProxy bool
	clientTimeout          time.Duration
	// The remaining fields are for faults and distance.
	workerCount                int
	rate                       float64
	workerDelay                time.Duration
	tryTimeouts                []time.Duration
	faultNames, nginxUpstreams []string
}

func (o options) validate(mode string) error {
	if o.roundCount < 1 || o.duration <= 0 || !(o.rate > 0) {
		return fmt.Errorf("invalid --rounds %d, --duration %s or --rate %g: expected positive values", o.roundCount, o.duration, o.rate)
	}
	if minCount := map[string]int{"faults": workersPerFault, "distance": replicaCount}[mode]; o.workerCount < minCount {
		return fmt.Errorf("invalid --workers %d: expected at least %d", o.workerCount, minCount)
	}
	if slices.Min(o.tryTimeouts) < time.Millisecond {
		return fmt.Errorf("invalid --try-timeout %s: expected at least 1ms", o.tryTimeouts)
	}
	return errors.Join(checkChoices("--faults", o.faultNames, faultNames), checkChoices("--workloads", o.workloadNames, listWorkloadNames()),
		checkChoices("--nginx-upstreams", o.nginxUpstreams, []string{upstreamPerWorker, upstreamPerChunk}))
}

func checkChoices(flag string, values, choices []string) error {
	if len(values) == 0 || slices.ContainsFunc(values, func(value string) bool { return !slices.Contains(choices, value) }) {
		return fmt.Errorf("invalid %s %q: expected one or more of %q", flag, values, choices)
	}
	return nil
}

func main() {
	var o options
	pflag.StringVar(&o.binary, "binary", "chunksched", "the chunksched binary")
	pflag.StringVar(&o.oldBinary, "old-binary", "", "a second binary, whose gateway is measured beside the others; cost also measures it with its own workers")
	pflag.StringSliceVar(&o.gatewayBinaries, "gateway-binaries", nil, "further binaries, of which only the gateways are measured, under their file names")
	pflag.StringVar(&o.directory, "temp-dir", "", "the parent of the nodes' data")
	pflag.DurationVar(&o.duration, "duration", 5*time.Second, "the length of one measurement")
	pflag.IntVar(&o.roundCount, "rounds", 3, "the number of repetitions")
	pflag.BoolVar(&o.skipHAProxy, "skip-haproxy", false, "leave HAProxy out")
	pflag.BoolVar(&o.skipNginx, "skip-nginx", false, "leave nginx out")
	pflag.StringSliceVar(&o.workloadNames, "workloads", listWorkloadNames(), "cost: the answer sizes to measure")
	pflag.IntVar(&o.zipfWorkerCount, "zipf-workers", 0, "cost: measure 4KiB with this many workers under Zipf load, instead of six under uniform load")
	pflag.DurationVar(&o.clientTimeout, "client-timeout", 2*time.Second, "overload: the time after which a client closes its connection")
	pflag.IntVar(&o.workerCount, "workers", 40, "faults, distance: the number of workers; faults makes 5% of them faulty")
	pflag.StringSliceVar(&o.faultNames, "faults", faultNames, "faults: the cases to measure")
	pflag.StringSliceVar(&o.nginxUpstreams, "nginx-upstreams", []string{upstreamPerWorker}, "faults: whether nginx has an upstream for each worker or each chunk; a list starts one nginx for each value")
	pflag.Float64Var(&o.rate, "rate", 500, "faults: requests per second to each frontend")
	pflag.DurationVar(&o.workerDelay, "worker-delay", 5*time.Millisecond, "faults: the response delay of a healthy worker; distance: the round trip")
	pflag.DurationSliceVar(&o.tryTimeouts, "try-timeout", []time.Duration{100 * time.Millisecond}, "faults: the time after which nginx and HAProxy try another worker; a list starts them once for each value")
	pflag.Parse()
	compare := map[string]func(context.Context, options) error{"cost": compareCost, "faults": compareFaults, "overload": compareOverload, "distance": measureDistance}[pflag.Arg(0)]
	if compare == nil || pflag.NArg() != 1 {
		fmt.Fprintf(os.Stderr, "invalid arguments %q: expected cost, faults, overload or distance\n", pflag.Args())
		os.Exit(2)
	}
	if err := o.validate(pflag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compare(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
