// Package process holds what all parts of one running scheduler share without the driver's mutex:
// its identity, its Raft node, the committed settings, its metrics and its background tasks.
package process

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// MetricPrefix begins the name of every metric.
const MetricPrefix = "chunksched_"

// Process is safe for concurrent use. Its fields are constant once Node is set.
type Process struct {
	// Context ends at shutdown, and with it every task.
	Context context.Context
	Name    string
	// MemberNames has the names of all schedulers, in ascending order.
	MemberNames []string
	Credentials *pki.Credentials
	Logger      *slog.Logger
	Registry    *prometheus.Registry
	// Node is set by driver.Driver.OpenNode.
	Node *consensus.Node

	settings atomic.Pointer[settings.Settings]
	tasks    sync.WaitGroup
}

// New returns a process whose settings are initial until SetSettings. peerNames may include its own name.
func New(ctx context.Context, credentials *pki.Credentials, peerNames []string, initial settings.Settings, logger *slog.Logger) *Process {
	name := credentials.Identity().Name
	names := append([]string{name}, peerNames...)
	slices.Sort(names)
	p := &Process{Context: ctx, Name: name, MemberNames: slices.Compact(names), Credentials: credentials, Logger: logger, Registry: httpserver.NewRegistry()}
	p.Registry.MustRegister(credentials.Collector())
	p.SetSettings(initial)
	return p
}

// Go starts a task, which must return once Context ends.
func (p *Process) Go(task func()) { p.tasks.Go(task) }

// Wait returns once every task has returned.
func (p *Process) Wait() { p.tasks.Wait() }

// SetSettings follows each commit that changes the settings.
func (p *Process) SetSettings(committed settings.Settings) { p.settings.Store(&committed) }

// GetSettings returns the settings that this scheduler has applied.
func (p *Process) GetSettings() settings.Settings { return *p.settings.Load() }

// GetTimeout is the limit on one exchange with another node. Its lower bound
// covers a TLS handshake, whose cost does not shrink with heartbeat_interval.
func (p *Process) GetTimeout() time.Duration {
	return max(p.GetSettings().SilenceTimeout(), 2*time.Second)
}

// ReadMedianClock supplies every wall time that is stored in the state, or compared with one.
func (p *Process) ReadMedianClock() time.Time {
	return p.Credentials.ConvertToMedianClock(time.Now())
}

// GetSchedulerAddresses returns the advertised address of each scheduler, by name.
func (p *Process) GetSchedulerAddresses() map[string]string {
	addresses, advertised := map[string]string{}, p.Node.GetAdvertisedAddresses()
	for index, name := range p.MemberNames {
		addresses[name] = advertised[index]
	}
	return addresses
}

// NewCounter registers a counter whose name is MetricPrefix followed by name.
func (p *Process) NewCounter(name, help string) prometheus.Counter {
	return promauto.With(p.Registry).NewCounter(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help})
}

// NewRandomID is never zero.
func NewRandomID() uint64 { return rand.Uint64() | 1 }
