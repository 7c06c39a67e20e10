package scheduler

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/markdir"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/apiserver"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/archiver"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/conversion"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/gauges"
	"github.com/fathom-archive/chunksched/internal/scheduler/handshake"
	"github.com/fathom-archive/chunksched/internal/scheduler/leadercommit"
	"github.com/fathom-archive/chunksched/internal/scheduler/nodeserver"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcache"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcheck"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/scheduler/recovery"
	"github.com/fathom-archive/chunksched/internal/scheduler/reports"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/scheduler/usageserver"
	"github.com/fathom-archive/chunksched/internal/scheduler/workercheck"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
)

// server has the parts of a running scheduler.
type server struct {
	process       *process.Process
	driver        *driver.Driver
	origins       *origin.Set
	handshakes    *handshake.Limiter
	reports       *reports.Forwarder
	objects       *objectcheck.Checker
	objectCache   *objectcache.Cache
	workers       *workercheck.Inspector
	archiver      *archiver.Archiver
	recovery      *recovery.Manager
	converter     *conversion.Converter
	committer     *leadercommit.Committer
	api           apiserver.Service
	nodes         *nodeserver.Service
	usage         *usageserver.Service
	readForwarder *relay.Server
}

// coreOutput implements schedulercore.Output.
type coreOutput struct {
	*driver.Driver
	*nodeserver.Service
	*reports.Forwarder
	*objectcheck.Checker
	*workercheck.Inspector
	*archiver.Archiver
}

// peerService implements PeerService.
type peerService struct {
	*reports.Forwarder
	*objectcheck.Checker
	*workercheck.Inspector
	*objectcache.Cache
}

func newServer(ctx context.Context, config Config) (*server, error) {
	initial, err := settings.Default().With(config.InitialSettings)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.Load(config.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	identity := credentials.Identity()
	if identity.Role != pki.RoleScheduler {
		return nil, fmt.Errorf("the credentials in %s are those of %s, expected a scheduler", config.CredentialsDirectory, identity)
	}
	origins, err := origin.NewSet(origin.SetConfig{URLs: config.Origins, S3: config.S3, Credentials: credentials})
	if err != nil {
		return nil, err
	}
	archiveLocator, err := archive.NewLocator(config.Archive, origins, credentials)
	if err != nil {
		return nil, err
	}
	proofKey, err := credentials.Authority().DeriveKey("chunksched archive proof")
	if err != nil {
		return nil, err
	}
	formerClusterID, err := recovery.ReadFormerClusterID(config.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	s := &server{origins: origins}
	s.process = process.New(ctx, credentials, slices.Collect(maps.Keys(config.Peers)), initial, cmp.Or(config.Logger, slog.Default()))
	credentials.SetSchedulerNames(s.process.MemberNames)
	s.connectParts(archiveLocator, config, proofKey, formerClusterID)
	return s, s.readForwarder.RegisterMetrics(s.process.Registry)
}

func (s *server) connectParts(archiveLocator *archive.Locator, config Config, proofKey []byte, formerClusterID string) {
	p, output := s.process, &coreOutput{}
	s.driver = driver.New(p, schedulercore.Config{
		OnLostCommits: func() { s.recovery.HandleArchiveConflict(errors.New("nodes have seen commits that the log lacks")) },
		Session:       process.NewRandomID(), ClusterID: clusterid.New(), InitialSettings: p.GetSettings(), ReadWallClock: p.ReadMedianClock,
		ProofKey: proofKey, FormerClusterID: formerClusterID, CACreatedAt: p.Credentials.GetCACreationTime(),
	}, schedulercore.NewMachine(placement.New()), output)
	s.handshakes = handshake.NewLimiter(p, handshake.Config{
		CanServeWorkers: s.canServeWorkers, WaitForCore: s.driver.WaitForWorkerEvents, OnRefusedWorker: s.driver.ObserveRefusedWorker,
	})
	peerClient, relayNode := peers.NewClient(p), relay.Node{Credentials: p.Credentials, GetSettings: p.GetSettings}
	workerDialer := &workerdial.Dialer{Client: relay.NewClient(p.Context, relayNode)}

	s.reports = reports.NewForwarder(p, s.driver, peerClient)
	s.workers = workercheck.NewInspector(p, s.driver, peerClient, s.handshakes, workerDialer)
	s.objects = objectcheck.NewChecker(p, s.driver, peerClient, s.origins, archiveLocator, s.workers.OpenCopy)
	s.converter = conversion.NewConverter(p, s.driver, peerClient, archiveLocator, config.ForcesUpgrade)
	s.recovery = recovery.NewManager(p, s.driver, recovery.Config{
		Peers: peerClient, Objects: s.objects, Origins: s.origins, ArchiveLocator: archiveLocator, DataDirectory: config.DataDirectory, CredentialsDirectory: config.CredentialsDirectory,
		CheckConversion: s.converter.CheckRoster,
	})
	s.committer = leadercommit.NewCommitter(p, s.driver, peerClient)

	s.objectCache = objectcache.New(p, peerClient)

	s.api = apiserver.NewService(p, s.driver, apiserver.Config{Peers: peerClient, Committer: s.committer, Objects: s.objects, ObjectCache: s.objectCache, Recovery: s.recovery, Origins: s.origins})
	s.nodes = nodeserver.NewService(p, s.driver, s.handshakes, s.origins, s.objectCache)
	s.usage = usageserver.NewService(p, s.driver, peerClient)
	s.readForwarder = s.nodes.NewReadForwarder(relayNode, workerDialer)
	gauges.Register(p, s.driver, s.checkReady, s.nodes.CountStreams, s.origins.DescribeOutage)

	s.archiver = archiver.New(p, s.driver, archiver.Config{Locator: archiveLocator, OnConflict: s.recovery.HandleArchiveConflict, OnFailure: s.objects.ObserveOriginFailure})
	*output = coreOutput{s.driver, s.nodes, s.reports, s.objects, s.workers, s.archiver}
}

func (s *server) openConsensus(config Config, listenAddress string) error {
	peerAddresses := maps.Clone(config.Peers)
	delete(peerAddresses, s.process.Name)
	nodeConfig := consensus.Config{
		Name:             s.process.Name,
		AdvertiseAddress: cmp.Or(config.AdvertiseAddress, config.Peers[s.process.Name], listenAddress),
		Peers:            peerAddresses,
		Directory:        config.DataDirectory,
		MarkDirectory:    markdir.GetDefault(),
		CommandVersion:   catalog.MaxCommandVersion,
		Dial: func(ctx context.Context, name, address string) (net.Conn, error) {
			return (&tls.Dialer{Config: s.process.Credentials.ClientTLS(pki.RoleScheduler, name)}).DialContext(ctx, "tcp", address)
		},
		GetPeerName: func(request *http.Request) (string, error) {
			identity, err := s.process.Credentials.Authorize(request.TLS, pki.RoleScheduler)
			return identity.Name, err
		},
		ReadSeal:          s.recovery.ReadSeal,
		Recover:           s.recovery.RecoverFromArchive,
		CheckDisk:         s.recovery.CheckDisk,
		CheckOtherBranch:  s.recovery.CheckOtherBranch,
		GetArchiveURL:     s.recovery.GetArchiveURL,
		GetDiskEvidence:   s.recovery.GetDiskEvidence,
		OnDiskEvidence:    s.recovery.ObserveDiskEvidence,
		FoundedHistoryID:  config.foundedHistoryID,
		ProbeStore:        s.archiver.ProbeStore,
		ProbeProposer:     func() { s.driver.RunEvent(func(driver.View) {}) },
		HeartbeatInterval: s.process.GetSettings().HeartbeatInterval,
		Logger:            s.process.Logger,
	}
	s.converter.ConfigureNode(&nodeConfig)
	return s.driver.OpenNode(nodeConfig)
}

// pollPeerClocks uses the same addresses as the consensus: the configured and the advertised ones.
func (s *server) pollPeerClocks(ctx context.Context, peerAddresses map[string]string) {
	s.process.Credentials.PollClocks(ctx, func() []string {
		advertised := s.process.Node.GetAdvertisedAddresses()
		addresses := slices.AppendSeq(advertised[:], maps.Values(peerAddresses))
		slices.Sort(addresses)
		return slices.Compact(addresses)
	})
}

func (s *server) checkReady() error {
	switch conflict := s.recovery.CheckNoConflict(); {
	case s.process.Context.Err() != nil:
		return errors.New(apierror.ErrShuttingDown.Message())
	case s.converter.IsPending():
		return fmt.Errorf("scheduler %q is not ready: %s", s.process.Name, cmp.Or(s.process.Node.DescribeProblem(), s.converter.DescribeWait()))
	case conflict != nil:
		return fmt.Errorf("scheduler %q is not ready: %w", s.process.Name, conflict)
	case !s.process.Node.IsReady() || !s.driver.IsInitialized():
		return fmt.Errorf("scheduler %q is not ready: %s", s.process.Name, cmp.Or(s.process.Node.DescribeProblem(), "it is recovering, and waits for the initialization of the cluster"))
	}
	return nil
}

func (s *server) canServeWorkers() bool {
	leader, _ := s.process.Node.GetLeader()
	return leader != "" && s.process.Node.IsReady()
}
