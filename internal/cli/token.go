package cli

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// tokenOptions are the flags of token create.
type tokenOptions struct {
	identity        pki.Identity
	directory       string
	outputDirectory string
	lifetime        time.Duration
	useCount        uint32
	asJSON          *bool
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --role ROLE",
		Short: "Create a node's join token, or a client's credentials",
		Long: `For a worker, gateway or origin, print a token for --join. It admits one node name,
any number of times, until the name is revoked or --ttl has passed. A node needs it
again after it has lost its directory or its certificate has expired, and a gateway
without --data-dir needs it at every start.

For a publisher or admin, write a directory with a certificate and a client.yaml,
and print the path of that file.

Both are signed with the CA in --dir, and need no running node. --ttl starts by the schedulers'
clocks if two of them answer within 3 s, and otherwise by this machine's.

With --uses, print an invitation, with which an operator starts that many workers, at most 10,000.
It needs an administrator's credentials and a running cluster, and not the CA. Above about a
million uses in all, the oldest invitations that are used up, expired or revoked are forgotten.`,
		Example: `  chunksched token create --role worker --operator alice --uses 10
  chunksched token create --dir cluster --role worker --name alice-1 --operator alice
  chunksched token create --dir cluster --role publisher --name etl --dataset blocks --output etl`,
		Args: requireArguments(),
	}
	options := tokenOptions{asJSON: addJSONFlag(command)}
	flags := command.Flags()
	addConfigFlag(command)
	flags.StringVar(&options.directory, "dir", "", "`DIR` of init or dev (default: that of the client configuration)")
	addParsedFlag(flags, &options.identity.Role, parseTokenRole, "role", "", "`ROLE`: worker, gateway, origin, publisher or admin")
	flags.StringVar(&options.identity.Name, "name", "", "unique node `NAME` (default: the role and a random suffix)")
	flags.StringVar(&options.identity.Operator, "operator", "", "`NAME` of a worker's failure domain (default: the worker's name)")
	flags.Uint32Var(&options.useCount, "uses", 0, "create an invitation for `N` workers of --operator, which choose their names")
	flags.StringSliceVar(&options.identity.Datasets, "dataset", nil, "dataset `NAME` that a publisher may change, or * for all; repeatable")
	flags.DurationVar(&options.lifetime, "ttl", 0, "validity `DURATION` (default: no expiry for a token; 2 years, renewed during use, for a client)")
	flags.StringVar(&options.outputDirectory, "output", "", "new `DIR` for a client's credentials (default: clients/NAME in --dir)")
	markRequired(command, "role")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.Changed("uses") {
			return createInvitation(command, options)
		}
		return createToken(command, options)
	}
	return newParentCommand("token", "Manage invitations, join tokens and client credentials", command, newTokenListCommand(), newTokenRevokeCommand())
}

func parseTokenRole(text string) (pki.Role, error) {
	role, err := pki.ParseRole(strings.ToLower(text))
	if err != nil || role == pki.RoleScheduler {
		return "", fmt.Errorf("invalid role %q: expected worker, gateway, origin, publisher or admin", text)
	}
	return role, nil
}

func createToken(command *cobra.Command, options tokenOptions) error {
	identity := &options.identity
	identity.Name = cmp.Or(identity.Name, string(identity.Role)+"-"+strings.ToLower(rand.Text()[:8]))
	if identity.Role == pki.RoleWorker {
		identity.Operator = cmp.Or(identity.Operator, identity.Name)
	}
	if err := identity.Validate(); err != nil {
		return addUsageHint(command, err)
	}
	if options.lifetime < 0 {
		return fmt.Errorf("--ttl %s is negative", options.lifetime)
	}
	configPath := filepath.Join(options.directory, pki.ClientFile)
	if options.directory == "" {
		var err error
		if configPath, err = findClientConfig(command); err != nil {
			return fmt.Errorf("--dir is not set, and: %w", err)
		}
		options.directory = filepath.Dir(configPath)
	}
	authority, cluster, err := loadClusterDirectory(options.directory, configPath)
	if err != nil {
		return err
	}
	if isSchedulerName(options.directory, identity.Name) {
		return fmt.Errorf("%s %w", identity, pki.ErrSchedulerName)
	}
	if identity.Role == pki.RolePublisher || identity.Role == pki.RoleAdmin {
		return createClientCredentials(command, options, authority, cluster)
	}
	if options.outputDirectory != "" {
		return fmt.Errorf("--output %s applies to a publisher or admin: the token of a %s is printed", options.outputDirectory, identity.Role)
	}
	token, err := authority.CreateToken(*identity, options.lifetime, cluster.Schedulers...)
	if err != nil {
		return err
	}
	result := map[string]any{"token": token, "role": identity.Role, "name": identity.Name, "operator": identity.Operator}
	return printResult(command.OutOrStdout(), *options.asJSON, result, func(output table) { output.addRow(token) })
}

// isSchedulerName reports whether an init or dev directory has credentials of a scheduler with
// the name. If they were removed, the schedulers refuse the name at its first use.
func isSchedulerName(directory, name string) bool {
	return slices.ContainsFunc([]string{"", localcluster.PKIDirectory}, func(subdirectory string) bool {
		credentials, err := pki.Load(filepath.Join(directory, subdirectory, name))
		return err == nil && credentials.Authority() != nil && credentials.Identity().Name == name
	})
}

// loadClusterDirectory returns the CA of an init or dev directory, and the client
// configuration at configPath, which has the current addresses and the copy ID.
func loadClusterDirectory(directory, configPath string) (*pki.Authority, clientfile.File, error) {
	authority, err := pki.LoadAuthority(directory)
	if err != nil {
		var devError error
		if authority, devError = pki.LoadAuthority(filepath.Join(directory, localcluster.PKIDirectory)); devError != nil {
			return nil, clientfile.File{}, err
		}
	}
	cluster, err := clientfile.Read(configPath)
	if err == nil {
		authority.CopyID, err = cluster.CopyID, clusterid.ValidateCopyID(cluster.CopyID)
	}
	if err != nil && !os.IsNotExist(err) {
		return nil, clientfile.File{}, fmt.Errorf("%s: %w", configPath, err)
	}
	// The administrator's credentials hold the addresses that its commands have learned.
	if credentials, err := pki.Load(cluster.Credentials); cluster.Credentials != "" && err == nil && credentials.SetSchedulers(cluster.Schedulers, cluster.CopyID) == nil {
		cluster.Schedulers = credentials.Schedulers()
	}
	return authority, cluster, nil
}

func createClientCredentials(command *cobra.Command, options tokenOptions, authority *pki.Authority, cluster clientfile.File) error {
	directory := cmp.Or(options.outputDirectory, filepath.Join(options.directory, "clients", options.identity.Name))
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty: pass another as --output", directory)
	}
	authority.CertificateLifetime = options.lifetime
	issuedAt := time.Now()
	if options.lifetime > 0 {
		issuedAt = authority.FetchClusterTime(cluster.Schedulers)
	}
	credentials, err := authority.IssueAt(issuedAt, options.identity)
	if err != nil {
		return err
	}
	if err := credentials.Save(directory); err != nil {
		return err
	}
	cluster.Credentials = "."
	if cluster.GatewayCA != "" {
		// A copy keeps the directory usable on another machine.
		certificates, err := os.ReadFile(cluster.GatewayCA)
		if err != nil {
			return err
		}
		cluster.GatewayCA = "gateway-ca.pem"
		if err := os.WriteFile(filepath.Join(directory, cluster.GatewayCA), certificates, 0o600); err != nil {
			return err
		}
	}
	configPath := filepath.Join(directory, pki.ClientFile)
	if err := clientfile.Write(configPath, cluster); err != nil {
		return err
	}
	result := map[string]any{"config": configPath, "role": options.identity.Role, "name": options.identity.Name}
	return printResult(command.OutOrStdout(), *options.asJSON, result, func(output table) { output.addRow(configPath) })
}
