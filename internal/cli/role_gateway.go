package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

// defaultShutdownDelay lets a load balancer that checks every 2 s see two failures.
const defaultShutdownDelay = 5 * time.Second

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway --join TOKEN --data-dir DIR",
		Short: "Run a gateway, which answers queries over HTTP",
		Long: `Run a gateway, which answers queries over HTTP. It does not authenticate clients, so by default it listens on loopback only.
HTTPS adds HTTP/2, and renewed certificate files are in use within 2 s.

Limits apply to each client address. Behind a --trusted-proxy, that is the last entry of X-Forwarded-For that is
no trusted proxy. --client-header selects another header, which the proxy must set, and which may hold any ID.

After SIGTERM, /readyz fails. The gateway accepts queries until those that were running have finished and
--shutdown-delay has passed. It exits within twice max_query_duration, or at a second signal.`,
		Example: `  chunksched gateway --join "$TOKEN" --data-dir /var/lib/chunksched --listen :443 --tls-cert chain.pem --tls-key key.pem`,
	}
	var config gateway.Config
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for credentials and the snapshot (default: none, so every start needs a valid token)")
	addJoinFlags(flags, &config.JoinToken, &config.Schedulers)
	addListenFlags(flags, &config.ListenAddress, &config.MetricsAddress, "127.0.0.1:8080")
	flags.BoolVar(&config.PublicMetrics, "public-metrics", false, "serve /metrics on --listen even if that is not a loopback address")
	flags.StringVar(&config.Site, "site", "", "`NAME` of the gateway's region; reads prefer workers with the same --site")
	flags.StringVar(&config.RelayListenAddress, "relay-listen", "", "`HOST:PORT` on which to relay for workers that accept no connection, and for other gateways (default: none)")
	flags.StringVar(&config.RelayAdvertiseAddress, "relay-advertise-address", "", "`HOST[:PORT]` at which other nodes reach --relay-listen (default: this machine's own)")
	flags.BoolVar(&config.ServeStale, "serve-stale", false, "after grace_window without schedulers, stay ready and mark answers as stale instead of refusing queries")
	flags.StringVar(&config.CORSOrigin, "cors-origin", "*", "`ORIGIN` whose web pages may read the API; empty allows none")
	allowEmptyValue(flags, "cors-origin")
	flags.DurationVar(&config.QueueTimeout, "queue-timeout", gateway.DefaultQueueTimeout, "refuse a query that cannot start within `DURATION`")
	flags.DurationVar(&config.MaxScanTime, "max-scan-time", gateway.DefaultMaxScanTime, "fail a filtered query after `DURATION` of CPU time")
	flags.DurationVar(&config.IdleTimeout, "idle-timeout", gateway.DefaultIdleTimeout, "close a client's idle connection after `DURATION`; it must exceed the load balancer's")
	flags.DurationVar(&config.ShutdownDelay, "shutdown-delay", 0,
		"after SIGTERM, fail /readyz but accept queries for at least `DURATION` (default "+defaultShutdownDelay.String()+", or none on loopback)")
	addProfilingFlag(flags, &config.Profiling)
	flags.StringVar(&config.TLSCertificateFile, "tls-cert", "", "PEM `FILE` with the certificate chain for clients; selects HTTPS")
	flags.StringVar(&config.TLSKeyFile, "tls-key", "", "PEM `FILE` with the key of --tls-cert")
	flags.StringVar(&config.PublicURL, "public-url", "", "`URL` prefix of chunk URLs, behind a proxy (default: that of each request)")
	trustedProxies := flags.StringSlice("trusted-proxy", nil, "`CIDR` or address of a proxy whose --client-header names the client, for limits and logs; repeatable")
	flags.StringVar(&config.ClientHeader, "client-header", "", "`NAME` of the header in which a trusted proxy passes a client's address or ID (default "+gateway.DefaultClientHeader+")")
	flags.BoolVar(&config.AccessLog, "access-log", false, "log each API request, with its client, result and size")
	flags.IntVar(&config.MaxConcurrentQueries, "max-concurrent-queries", 0,
		"run at most `N` queries; a further one that leaves the queue gets 429 (default 4096, or what --memory-limit allows)")
	addParsedFlag(flags, &config.MaxQueryBodySize, parsePositiveSize, "max-query-body", "",
		"`SIZE` limit on the body of a POST query (default "+strconv.Itoa(gateway.DefaultMaxQueryBodySize>>20)+"MiB)")
	flags.IntVar(&config.MaxIdleConnections, "max-idle-connections", router.DefaultMaxIdleConnections, "keep at most `N` idle connections to workers")
	addParsedFlag(flags, &config.CacheSize, parseCacheSize, "cache-size", "",
		"`SIZE` of the part of --memory-limit that caches verified data; 0 turns it off (default: a sixteenth)")
	flags.StringVar(&config.CacheListenAddress, "cache-listen", ":0",
		"`[HOST]:PORT` on which to share hot blocks with the site's gateways; empty shares none. "+
			"HOST defaults to the interface that leads to the schedulers")
	allowEmptyValue(flags, "cache-listen")
	addParsedFlag(flags, &config.MemoryLimit, parsePositiveSize, "memory-limit", "",
		"`SIZE` of the most memory to use, at least 1GiB; less than the default admits fewer clients (default 8GiB)")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return bindRole(command, func(ctx context.Context, logger *slog.Logger) error {
		config.Logger, config.LimitHeap = logger, runtimetuner.LimitMemory
		for _, text := range *trustedProxies {
			network, err := parseNetwork(strings.TrimSpace(text))
			if err != nil {
				return fmt.Errorf("invalid --trusted-proxy %q: expected an IP address or a network, such as 10.0.0.0/8", text)
			}
			config.TrustedProxies = append(config.TrustedProxies, network)
		}
		if !flags.Changed("shutdown-delay") && !httpserver.IsLoopback(config.ListenAddress) {
			config.ShutdownDelay = defaultShutdownDelay
		}
		runtimetuner.RaiseMinimumHeap()
		go runtimetuner.AdaptParallelism(ctx)
		go runtimetuner.LimitHeapGrowth(ctx)
		return gateway.Run(ctx, config)
	})
}

func parseCacheSize(text string) (int64, error) {
	size, err := units.ParseSize(text)
	return cmp.Or(size, router.NoCache), err
}

// parseNetwork also accepts a single address.
func parseNetwork(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		return address.Unmap().Prefix(address.Unmap().BitLen())
	}
	return netip.ParsePrefix(text)
}
