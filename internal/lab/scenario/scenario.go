// Package scenario parses scenario files and derives their workload from the
// seed: the fleet, the catalog, the timeline of changes and faults, and the
// targets of each fault. The simulator and the benchmark share it, so both run
// the same workload. docs/scenarios.md describes the format.
package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
)

// SchedulerCount is the size of every cluster's consensus group.
const SchedulerCount = 3

// Scenario is a validated scenario file with its defaults applied. Sizes are in
// bytes and rates are per second.
type Scenario struct {
	Name                     string
	Seed                     uint64
	Warmup, Duration, Settle time.Duration
	// Config holds the settings that the file names, in the syntax of `config set`.
	Config map[string]string
	// Settings are the product's defaults with Config applied.
	Settings settings.Settings
	// NetworkLatency is the one-way delay between two nodes of one site.
	NetworkLatency time.Duration
	// OriginFirstByte is added to each of the origin's answers.
	OriginFirstByte time.Duration
	// OriginChecksums is what the origin attests of each upload: ChecksumsNone, ChecksumsCRC or ChecksumsSHA256.
	OriginChecksums string
	// ArchiveWriteTime is the duration of a write to the archive, besides the round trips to the origin's site.
	ArchiveWriteTime time.Duration
	// Parts means that the publisher describes the parts of its chunks.
	Parts bool
	// AllowShrink is the publisher's --allow-shrink, which skips the guard against incomplete input.
	AllowShrink bool
	// Sites has at least one element.
	Sites []Site
	// Providers may be empty. The workers then name none.
	Providers       []Provider
	Gateways        int
	Workers         []WorkerClass
	Datasets        []Dataset
	Queries         Queries
	Churn           Churn
	Corrections     Corrections
	Appends         Appends
	Reorganizations Reorganizations
	Followers       Followers
	// Events are as written in the file. BuildTimeline expands them.
	Events []Event
	// datasetRanges is by the name of a dataset or of a group.
	datasetRanges map[string]DatasetRange
}

// Values of Scenario.OriginChecksums.
const (
	ChecksumsNone = "none"
	// ChecksumsCRC is what Amazon S3 attests of a multipart upload.
	ChecksumsCRC    = "crc"
	ChecksumsSHA256 = "sha256"
)

// WorkerClass describes identical workers.
type WorkerClass struct {
	Name           string
	Count          int
	Capacity       int64
	DownloadBudget float64
	// LinkRate is the bandwidth in each direction. Zero means defaultLinkFactor times DownloadBudget.
	LinkRate float64
	// Uplink is what the worker's answers share with the chunks for its peers. If it is zero, answers cost nothing.
	Uplink float64
	// DiskRate is the rate at which a version is built from a patch, verified and synced.
	DiskRate float64
	// DiskReadRate is the rate at which a stored copy is read and verified. Zero means DiskRate.
	DiskReadRate float64
	// Operators is the number of failure domains. Zero gives each worker its own.
	Operators int
	// QueryCapacity is the chunk reads per second of one worker. Zero is unlimited.
	QueryCapacity float64
	// IsBehindNAT means that its workers accept no connection.
	IsBehindNAT bool
}

const defaultLinkFactor = 8

// GetLinkRate returns LinkRate or its default.
func (c *WorkerClass) GetLinkRate() float64 {
	return cmp.Or(c.LinkRate, defaultLinkFactor*c.DownloadBudget)
}

// GetUplink returns Uplink, or infinity.
func (c *WorkerClass) GetUplink() float64 { return cmp.Or(c.Uplink, math.Inf(1)) }

// GetTransferRate returns the sustained rate that both the budget and the link allow.
func (c *WorkerClass) GetTransferRate() float64 { return min(c.DownloadBudget, c.GetLinkRate()) }

// Churn holds the Poisson rates of worker arrivals and departures.
type Churn struct {
	Joins, Crashes, Drains, Restarts float64
	RestartDowntime                  time.Duration
}

// Corrections describes the background corrections.
type Corrections struct {
	Rate float64
	Zipf float64
	// ChangedFraction is the share of a chunk's bytes that differ. It is 1 for a rewrite.
	ChangedFraction float64
	// Dataset, unless empty, replaces Zipf: any of its chunks is as likely as another.
	Dataset string
}

// Appends describes the background appends.
type Appends struct {
	Rate    float64
	Dataset string
}

// Reorganizations describes the background changes that rewrite the newest chunks of a dataset.
type Reorganizations struct {
	Rate    float64
	Dataset string
	// Depth is the most chunks that one rewrites. Their count is log-uniform.
	Depth int
}

// Followers describes the clients that follow the datasets of a group in turn. The simulator has none.
type Followers struct {
	Count   int
	Dataset string
	// NewestCount is how many of the initial chunks each one reads.
	NewestCount int
}

// Action is the kind of an event.
type Action string

// The actions of a scenario file.
const (
	JoinWorkers         Action = "join_workers"
	CrashWorkers        Action = "crash_workers"
	DrainWorkers        Action = "drain_workers"
	PauseWorkers        Action = "pause_workers"
	LagWorkers          Action = "lag_workers"
	SlowWorkers         Action = "slow_workers"
	PartitionWorkers    Action = "partition_workers"
	CorruptReplicas     Action = "corrupt_replicas"
	FillDisks           Action = "fill_disks"
	BreakDisks          Action = "break_disks"
	DenyOrigin          Action = "deny_origin"
	ForgeAnswers        Action = "forge_answers"
	HangSchedulerDisks  Action = "hang_scheduler_disks"
	PartitionSite       Action = "partition_site"
	LagGateways         Action = "lag_gateways"
	PartitionGateways   Action = "partition_gateways"
	CrashGateways       Action = "crash_gateways"
	CrashSchedulers     Action = "crash_schedulers"
	PauseSchedulers     Action = "pause_schedulers"
	PartitionSchedulers Action = "partition_schedulers"
	ArchiveOutage       Action = "archive_outage"
	OriginOutage        Action = "origin_outage"
	CorrectChunks       Action = "correct_chunks"
	ReorganizeHead      Action = "reorganize_head"
	RevertChange        Action = "revert_change"
	RepartitionChunks   Action = "repartition_chunks"
	AppendChunks        Action = "append_chunks"
	SetQueryRate        Action = "set_query_rate"
	ShiftPopularity     Action = "shift_popularity"
	StepClocks          Action = "step_clocks"
)

// IsChange reports whether the action publishes changes.
func (a Action) IsChange() bool {
	return slices.Contains([]Action{CorrectChunks, ReorganizeHead, RevertChange, RepartitionChunks, AppendChunks}, a)
}

// IsWorkload reports whether the action concerns the data or the traffic, and not the nodes.
func (a Action) IsWorkload() bool { return a.IsChange() || a == SetQueryRate || a == ShiftPopularity }

// Values of the enumerated keys of an event.
const (
	DiskIntact = "intact"
	DiskEmpty  = "empty"
	DiskOld    = "old"

	ModeHang     = "hang"
	ModeIOError  = "io_error"
	ModeReadOnly = "read_only"

	SelectRandom      = "random"
	SelectHottest     = "hottest"
	SelectDownloading = "downloading"

	FromSchedulers = "schedulers"
	FromGateways   = "gateways"
	// FromGatewaysOnly leaves the path from the schedulers, and so the gateways' detours.
	FromGatewaysOnly = "gateways_only"
	FromOrigin       = "origin"
	FromAll          = "all"

	TargetLeader   = "leader"
	TargetFollower = "follower"
	TargetAll      = "all"

	RoleWorker    = "worker"
	RoleGateway   = "gateway"
	RoleScheduler = "scheduler"
)

// Event is one fault or change. Each field holds the key of the same name.
type Event struct {
	// At counts from the start of the measured period.
	At     time.Duration
	Action Action
	Every  time.Duration
	Times  int

	Count, Operators int
	Class, Select    string
	Provider         string
	// Duration is zero only for a fault that never ends.
	Duration        time.Duration
	Disk            string
	DiskAge         time.Duration
	Delay, Offset   time.Duration
	Factor, Rate    float64
	From, Target    string
	Role            string
	Dataset         string
	Atomic          bool
	Into            int
	Mode, Site      string
	ChangedFraction float64

	// Description has the action and its keys as the file gives them, without the times.
	Description string
	// Line is the event's line in the file. It is zero for a background event.
	Line int
	// Background marks an arrival of churn, corrections, appends or reorganizations.
	Background bool
	seed       uint64
}

// NewRandom returns the generator of the event's own random choices, so that no
// event's draws depend on how many another one made.
func (e Event) NewRandom() *rand.Rand {
	return rand.New(rand.NewPCG(e.seed, xxhash.Sum64String(string(e.Action))))
}

// NewRandom returns a generator that depends only on the seed and the stream name.
func (s *Scenario) NewRandom(stream string) *rand.Rand {
	return rand.New(rand.NewPCG(s.Seed, xxhash.Sum64String(stream)))
}
