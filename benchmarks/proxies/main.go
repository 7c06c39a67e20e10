// Command proxies compares a gateway with nginx and HAProxy over the same real
// workers, on loopback. It needs Linux, and both programs in PATH.
//
//	go run ./benchmarks/proxies cost   --binary ./chunksched
//	go run ./benchmarks/proxies faults --binary ./chunksched
//
// docs/performance-queries.md has the results.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

type options struct {
	binary, oldBinary, directory string
	duration                     time.Duration
	roundCount                   int
	skipHAProxy                  bool
	// The remaining fields are for the fault comparison.
	rate                    float64
	workerDelay, tryTimeout time.Duration
}

func main() {
	var o options
	pflag.StringVar(&o.binary, "binary", "chunksched", "the chunksched binary")
	pflag.StringVar(&o.oldBinary, "old-binary", "", "a second binary, whose gateway is measured beside the others")
	pflag.StringVar(&o.directory, "temp-dir", "", "the parent of the nodes' data")
	pflag.DurationVar(&o.duration, "duration", 5*time.Second, "the length of one measurement")
	pflag.IntVar(&o.roundCount, "rounds", 3, "the number of repetitions")
	pflag.BoolVar(&o.skipHAProxy, "skip-haproxy", false, "compare with nginx only; an overloaded HAProxy uses up this program's file descriptors")
	pflag.Float64Var(&o.rate, "rate", 500, "faults: requests per second to each frontend")
	pflag.DurationVar(&o.workerDelay, "worker-delay", 5*time.Millisecond, "faults: the response delay of a healthy worker")
	pflag.DurationVar(&o.tryTimeout, "try-timeout", 100*time.Millisecond, "faults: the time after which nginx and HAProxy try another worker")
	pflag.Parse()
	compare := map[string]func(context.Context, options) error{"cost": compareCost, "faults": compareFaults}[pflag.Arg(0)]
	if compare == nil || pflag.NArg() != 1 {
		fmt.Fprintf(os.Stderr, "invalid arguments %q: expected cost or faults\n", pflag.Args())
		os.Exit(2)
	}
	if o.roundCount < 1 || o.duration <= 0 || !(o.rate > 0) {
		fmt.Fprintf(os.Stderr, "invalid --rounds %d, --duration %s or --rate %g: expected positive values\n", o.roundCount, o.duration, o.rate)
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
