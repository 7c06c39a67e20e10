package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
)

// Limits of a scenario, about ten times the largest supported cluster.
const (
	maxFileSize       = 1 << 20
	maxWorkers        = 200_000
	maxGateways       = 10_000
	maxChunks         = 50_000_000
	maxDatasets       = 10_000
	maxNewestChunks   = 1000
	maxFollowers      = 10_000
	maxReplicas       = 16
	maxTimelineEvents = 5_000_000
)

// defaultDiskRate is 250 MB/s.
const defaultDiskRate = 250e6

// namePattern limits class, site and dataset names, which become parts of paths and URLs.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// Load reads and validates the scenario file at path.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

// DefaultArchiveWriteTime is typical of a small PUT and a LIST on S3.
const DefaultArchiveWriteTime = 100 * time.Millisecond

// Parse decodes and validates a scenario. An error names the key and its line.
func Parse(text []byte) (*Scenario, error) {
	root, err := parseDocument(text)
	if err != nil {
		return nil, err
	}
	s := &Scenario{
		Name: "unnamed", Seed: 1, Settle: -1, Gateways: 1, Parts: true,
		OriginChecksums: ChecksumsCRC, ArchiveWriteTime: DefaultArchiveWriteTime,
		Config: map[string]string{}, Settings: settings.Default(),
		Queries: Queries{ResponseSize: 4 << 10, Timeout: 10 * time.Second, LongChunks: 50},
		Churn:   Churn{RestartDowntime: time.Minute}, Corrections: Corrections{ChangedFraction: 1},
		Reorganizations: Reorganizations{Depth: 1}, Followers: Followers{NewestCount: 10},
		datasetRanges: map[string]DatasetRange{},
	}
	if err := decodeMapping(root, "the scenario", s.bindKeys(), "duration", "workers", "datasets"); err != nil {
		return nil, err
	}
	if len(s.Sites) == 0 {
		s.Sites = []Site{{Share: 1, RoundTrips: []time.Duration{0}}}
	}
	if s.Settle < 0 {
		s.Settle = 2 * s.Settings.Retention()
	}
	if s.Queries.LongDuration == 0 {
		s.Queries.LongDuration = s.Settings.MaxQueryDuration / 2
	}
	s.Queries.completeMix()
	if err := s.validate(); err != nil {
		return nil, err
	}
	return s, nil
}

func parseDocument(text []byte) (*yaml.Node, error) {
	if len(text) > maxFileSize {
		return nil, fmt.Errorf("the scenario exceeds the limit of %d bytes", maxFileSize)
	}
	var document, next yaml.Node
	documents := yaml.NewDecoder(bytes.NewReader(text))
	if err := documents.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the scenario is empty")
	} else if err != nil {
		return nil, err
	}
	if err := documents.Decode(&next); err == nil && next.Content[0].Tag != "!!null" {
		return nil, newLineError(next.Line, "a scenario file holds one YAML document")
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return document.Content[0], nil
}

func (s *Scenario) bindKeys() map[string]decoder {
	parseSeed := func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }
	return map[string]decoder{
		"name":               bindText(&s.Name),
		"seed":               bindScalar(&s.Seed, describeSyntax(parseSeed, "a non-negative integer")),
		"warmup":             bindDuration(&s.Warmup, 0),
		"duration":           bindDuration(&s.Duration, time.Millisecond),
		"settle":             bindDuration(&s.Settle, 0),
		"config":             s.decodeConfig,
		"network_latency":    bindDuration(&s.NetworkLatency, 0),
		"origin_first_byte":  bindDuration(&s.OriginFirstByte, 0),
		"origin_checksums":   s.decodeOriginChecksums,
		"archive_write_time": bindDuration(&s.ArchiveWriteTime, 0),
		"parts":              bindBool(&s.Parts),
		"allow_shrink":       bindBool(&s.AllowShrink),
		"sites":              s.decodeSites,
		"providers":          bindList(s.decodeProvider),
		"schedulers":         bindChoice(new(string), strconv.Itoa(SchedulerCount)),
		"gateways":           bindInt(&s.Gateways, 1, maxGateways),
		"workers":            bindList(s.decodeWorkerClass),
		"datasets":           bindList(s.decodeDataset),
		"queries": bindMapping("queries", map[string]decoder{
			"rate":              bindRate(&s.Queries.Rate),
			"response_size":     bindSize(&s.Queries.ResponseSize),
			"mix":               bindList(s.decodeQueryClass),
			"uncached_fraction": bindFloat(&s.Queries.UncachedFraction, 0, 1),
			"timeout":           bindDuration(&s.Queries.Timeout, time.Millisecond),
			"zipf":              bindExponent(&s.Queries.Zipf),
			"newest_first":      bindBool(&s.Queries.NewestFirst),
			"long_fraction":     bindFloat(&s.Queries.LongFraction, 0, 1),
			"long_chunks":       bindInt(&s.Queries.LongChunks, 1, maxChunks),
			"long_duration":     bindDuration(&s.Queries.LongDuration, time.Millisecond),
		}),
		"churn": bindMapping("churn", map[string]decoder{
			"joins":            bindRate(&s.Churn.Joins),
			"crashes":          bindRate(&s.Churn.Crashes),
			"drains":           bindRate(&s.Churn.Drains),
			"restarts":         bindRate(&s.Churn.Restarts),
			"restart_downtime": bindDuration(&s.Churn.RestartDowntime, 0),
		}),
		"corrections": bindMapping("corrections", map[string]decoder{
			"rate":             bindRate(&s.Corrections.Rate),
			"zipf":             bindExponent(&s.Corrections.Zipf),
			"changed_fraction": bindFloat(&s.Corrections.ChangedFraction, 0, 1),
			"dataset":          bindText(&s.Corrections.Dataset),
		}),
		"reorganizations": bindMapping("reorganizations", map[string]decoder{
			"rate":    bindRate(&s.Reorganizations.Rate),
			"dataset": bindText(&s.Reorganizations.Dataset),
			"depth":   bindInt(&s.Reorganizations.Depth, 1, maxNewestChunks),
		}),
		"followers": bindMapping("followers", map[string]decoder{
			"count":   bindInt(&s.Followers.Count, 0, maxFollowers),
			"dataset": bindText(&s.Followers.Dataset),
			"newest":  bindInt(&s.Followers.NewestCount, 0, maxNewestChunks),
		}),
		"appends": bindMapping(
			"appends",
			map[string]decoder{"rate": bindRate(&s.Appends.Rate), "dataset": bindText(&s.Appends.Dataset)},
		),
		"events": bindList(s.decodeEvent),
	}
}

// decodeOriginChecksums also takes a Boolean, which says whether the origin attests the SHA-256 or nothing.
func (s *Scenario) decodeOriginChecksums(node *yaml.Node) error {
	if attests, err := strconv.ParseBool(node.Value); err == nil {
		s.OriginChecksums = map[bool]string{true: ChecksumsSHA256, false: ChecksumsNone}[attests]
		return nil
	}
	return bindChoice(&s.OriginChecksums, ChecksumsCRC, ChecksumsSHA256, ChecksumsNone)(node)
}

func bindExponent(target *float64) decoder { return bindFloat(target, 0, 10) }

func bindName(target *string, isUsed func(name string) bool) decoder {
	return bindScalar(target, func(name string) (string, error) {
		if !namePattern.MatchString(name) {
			return "", fmt.Errorf("invalid name %q: expected a match of %s", name, namePattern)
		}
		if isUsed(name) {
			return "", fmt.Errorf("name %q is already in use", name)
		}
		return name, nil
	})
}

func (s *Scenario) decodeConfig(node *yaml.Node) (err error) {
	decoders := map[string]decoder{}
	for _, key := range settings.Keys() {
		decoders[key] = bindScalar(new(string), func(text string) (string, error) {
			s.Config[key] = text
			return text, nil
		})
	}
	if err := decodeMapping(node, "config", decoders); err != nil {
		return err
	}
	s.Settings, err = settings.Default().With(s.Config)
	return err
}

func (s *Scenario) decodeWorkerClass(node *yaml.Node) error {
	class := WorkerClass{Name: "class-" + strconv.Itoa(len(s.Workers)+1), DiskRate: defaultDiskRate}
	err := decodeMapping(node, "a worker class", map[string]decoder{
		"name":            bindName(&class.Name, func(name string) bool { return s.findClass(name) >= 0 }),
		"count":           bindInt(&class.Count, 0, maxWorkers),
		"capacity":        bindSize(&class.Capacity),
		"download_budget": bindRange(&class.DownloadBudget, units.ParseByteRate, 1, 1e12),
		"link_rate":       bindRange(&class.LinkRate, units.ParseByteRate, 1, 1e12),
		"uplink":          bindRange(&class.Uplink, units.ParseByteRate, 1, 1e12),
		"disk_rate":       bindRange(&class.DiskRate, units.ParseByteRate, 1, 1e12),
		"disk_read_rate":  bindRange(&class.DiskReadRate, units.ParseByteRate, 1, 1e12),
		"operators":       bindInt(&class.Operators, 1, maxWorkers),
		"behind_nat":      bindBool(&class.IsBehindNAT),
		"query_capacity":  bindRange(&class.QueryCapacity, units.ParseEventRate, 0.001, 1e9),
	}, "count", "capacity", "download_budget")
	s.Workers = append(s.Workers, class)
	return err
}

func (s *Scenario) findClass(name string) int {
	return slices.IndexFunc(s.Workers, func(class WorkerClass) bool { return class.Name == name })
}
