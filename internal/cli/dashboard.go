package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// accessCheckTimeout is how long the command waits for a leader before it prints the URL.
const accessCheckTimeout = 3 * time.Second

// checkDashboardAccess reports wrong credentials or addresses in the terminal. A missing leader is left to the page.
func checkDashboardAccess(call invocation) error {
	ctx, cancel := context.WithTimeout(call.Context(), accessCheckTimeout)
	defer cancel()
	_, err := call.client.GetStatus(ctx)
	if err != nil && (ctx.Err() != nil || errors.Is(err, client.ErrUnavailable)) {
		_, err = call.client.ListSchedulers(call.Context())
	}
	return err
}

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Print a URL at which a browser can open the read-only dashboard, until interrupted",
		Long: `Relay the schedulers' read-only dashboard to a loopback port, with an administrator's
credentials, and print its URL. The URL contains a secret, and is valid until the
command ends. From another machine, forward the port with SSH.`,
		Example: "  chunksched dashboard --port 8070",
		Args:    requireArguments(),
	}
	// CHUNKSCHED_LISTEN, which may be set for a node, would also set a flag --listen.
	port := command.Flags().Uint16("port", 0, "`PORT` on 127.0.0.1 to listen on (default: a free one)")
	return bindClientCommand(command, func(call invocation) error {
		if err := checkDashboardAccess(call); err != nil {
			return err
		}
		config, err := loadClientConfig(command)
		if err != nil {
			return err
		}
		// The proxy shares the certificate of config, and not that of call.client.
		renewalClient, err := client.New(config)
		if err != nil {
			return err
		}
		defer renewalClient.Close()
		defer renewalClient.StartRenewal(call.Context())()
		proxy, err := dashboard.NewProxy(config.Schedulers, config.CopyID, config.SchedulerTLS)
		if err != nil {
			return err
		}
		proxy.ListSchedulers = call.client.ListSchedulers
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port))
		if err != nil {
			return err
		}
		defer listener.Close()
		url := "http://" + listener.Addr().String() + proxy.Path()
		if err := call.print(map[string]string{"url": url}, func(output table) { output.addRow(url) }); err != nil {
			return err
		}
		call.PrintErrln("Open that URL in a browser. Ctrl-C ends its validity.")
		return httpserver.Serve(call.Context(), listener, httpserver.Config{Handler: proxy.Handler(), MaxConnections: 256})
	})
}
