// Command review records a cluster under load and faults, and checks the record against
// the promises. It uses only the chunksched binary, its message formats, HTTP and files.
//
//	review plan   -dir PLAN -binary FILE -seed 1 [-hosts A,B,...] [-old-binary FILE]
//	review host   -dir PLAN -start UNIX_SECONDS -output DIR -data DIR [-host A]
//	review record -dir PLAN -start UNIX_SECONDS -output DIR
//	review check  -dir PLAN -output DIR
//
// Run host on each machine, again after a power loss, and record on one. All get the same
// start, and end by themselves. check reads every *.events file below its output directory.
// Describe faults from outside as Fault events in one more such file: of the kind "power-loss"
// for each node of such a machine, and for the node "quorum" while two schedulers cannot vote.
// The faults that hang or fail a disk need strace.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) == 0 {
		return errors.New("expected a command: plan, host, record or check")
	}
	flags, p := flag.NewFlagSet(arguments[0], flag.ExitOnError), &plan{}
	flags.StringVar(&p.Directory, "dir", "", "absolute directory of the plan and the credentials")
	flags.StringVar(&p.Binary, "binary", "", "absolute path of chunksched")
	flags.StringVar(&p.OldBinary, "old-binary", "", "release from which the run starts with a rolling upgrade")
	flags.Uint64Var(&p.Seed, "seed", 1, "seed of the faults and the workload")
	flags.DurationVar(&p.Duration, "duration", 3*time.Minute, "time with faults and changes")
	flags.BoolVar(&p.Restores, "restores", false, "also take and restore backups")
	flags.BoolVar(&p.Overloads, "overloads", false, "overload the gateways instead of stopping them")
	flags.StringVar(&p.SeaweedFSBinary, "seaweedfs", "", "absolute path of weed, which selects an S3 origin")
	flags.StringVar(&p.OriginBudget, "origin-budget", "0", "value of the setting origin_budget")
	flags.StringVar(&p.LastingFault, "lasting-fault", "", "kind of a fault that one worker has throughout, instead of all others")
	hosts := flags.String("hosts", "127.0.0.1", "machines; the first also has the origin")
	host := flags.String("host", "127.0.0.1", "this machine's entry in -hosts")
	start := flags.Int64("start", 0, "start of the run, in Unix seconds")
	outputDirectory := flags.String("output", "", "directory for events and logs")
	dataDirectory := flags.String("data", "", "directory for the nodes' data")
	readRate := flags.Int("rate", 300, "upper limit of the reads per second")
	_ = flags.Parse(arguments[1:]) // It exits on an error.

	if arguments[0] == "plan" {
		return p.create(strings.Split(*hosts, ","))
	}
	if err := p.load(); err != nil {
		return err
	}
	if arguments[0] == "check" {
		return checkDirectory(p, *outputDirectory)
	}
	// This start has a monotonic reading, so the wall clock may be stepped from now on.
	startedAt := time.Now().Add(time.Until(time.Unix(*start, 0)))
	r, err := openRun(p, startedAt, *outputDirectory, arguments[0])
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch arguments[0] {
	case "host":
		r.runHost(ctx, *host, *dataDirectory)
	case "record":
		r.runClients(ctx, *readRate)
	default:
		return fmt.Errorf("unknown command %q", arguments[0])
	}
	return nil
}
