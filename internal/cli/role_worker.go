package cli

import (
	"context"
	"errors"
	"log/slog"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/markdir"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/worker"
)

func parseProxyURL(text string) (*url.URL, error) {
	proxy, err := url.Parse(text)
	if err != nil || proxy.Scheme != "http" || proxy.Port() == "" {
		return nil, errors.New("expected http://[USER:PASSWORD@]HOST:PORT")
	}
	return proxy, nil
}

func newWorkerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "worker --join TOKEN --data-dir DIR --capacity SIZE --download-budget RATE",
		Short: "Run a worker, which stores chunks and serves them to gateways",
		Example: `  chunksched worker --join "$TOKEN" --data-dir /var/lib/chunksched/worker --capacity 200GB \
    --download-budget 50GB/h --advertise-address alice.example.org:7401`,
	}
	config := worker.Config{SoftwareVersion: getVersion(), MarkDirectory: markdir.GetDefault()}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for chunks and credentials")
	addJoinFlags(flags, &config.JoinToken, &config.Schedulers)
	flags.StringVar(&config.Name, "name", "", "with an invitation, join as OPERATOR.`NAME` (default: derived from the machine and --data-dir)")
	addListenFlags(flags, &config.ListenAddress, &config.MetricsAddress, ":7401")
	addProfilingFlag(flags, &config.Profiling)
	flags.StringVar(&config.AdvertiseAddress, "advertise-address", "", "`HOST[:PORT]` at which other nodes reach this one (default: this machine's own); if they cannot, it serves through relays")
	flags.StringVar(&config.Site, "site", "", "`NAME` of this worker's region, such as eu-west; gateways prefer workers of their own site")
	flags.StringVar(&config.Provider, "provider", "",
		"`NAME` of this worker's hosting provider or network; a chunk's replicas are spread over providers")
	addParsedFlag(flags, &config.DownloadProxy, parseProxyURL, "download-proxy", "", "`URL` of an HTTP proxy for all downloads, from the origin and from peers (default: none)")
	addParsedFlag(flags, &config.Capacity, parsePositiveSize, "capacity", "", capacityUsage)
	addParsedFlag(flags, &config.DownloadBudget, parsePositiveRate, "download-budget", "", downloadBudgetUsage)
	addParsedFlag(flags, &config.UploadLimit, units.ParseByteRate, "upload-limit", "", uploadLimitUsage)
	addParsedFlag(flags, &config.QueryCapacity, units.ParseEventRate, "query-capacity", "", "`RATE` limit on chunk reads, such as 400/s (default: none)")
	flags.StringVar(&config.EngineURL, "engine-url", "", "`URL` of a local query engine, for the gateways' query endpoint")
	flags.StringVar(&config.AdoptDirectory, "adopt", "", "`DIR` with chunk files to take over by hash, without downloading or altering them")
	addParsedFlag(flags, &config.ScrubRate, parsePositiveRate, "scrub-rate", "", "`RATE` at which idle copies are read to find bit rot (default: 1MiB/s)")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", worker.DefaultScrubInterval, "`DURATION` of the pause before each scrub pass")
	markRequired(command, "data-dir", "capacity", "download-budget")
	command.AddCommand(newWorkerStatusCommand(), newWorkerLeaveCommand(), newWorkerSetCommand())
	return bindRole(command, func(ctx context.Context, logger *slog.Logger) error {
		config.Logger = logger
		return worker.Run(ctx, config)
	})
}
