package scenario

import (
	"fmt"
	"math/rand/v2"
	"strconv"

	"go.yaml.in/yaml/v3"
)

// Dataset describes a dataset and its initial chunks.
type Dataset struct {
	Name           string
	Chunks         int
	ChunkSize      int64
	ChunkSizeSigma float64
	Replicas       int
	// AppendRate adds to Scenario.Appends.
	AppendRate float64
	// Writer is nil unless the dataset has a head.
	Writer *Writer
}

// DatasetRange holds Count consecutive indexes into Scenario.Datasets.
type DatasetRange struct{ First, Count int }

// Contains reports whether the range has the index dataset.
func (r DatasetRange) Contains(dataset int) bool {
	return dataset >= r.First && dataset < r.First+r.Count
}

func (r DatasetRange) draw(random *rand.Rand) int {
	if r.Count == 1 {
		return r.First
	}
	return r.First + random.IntN(r.Count)
}

// FindDatasets returns the named dataset, or the group that an entry with the key count defines.
// The empty name stands for the first entry, and an unknown one gives an empty range.
func (s *Scenario) FindDatasets(name string) DatasetRange { return s.datasetRanges[name] }

// FindDataset returns the index of the named dataset, or -1.
func (s *Scenario) FindDataset(name string) int {
	if found := s.FindDatasets(name); found.Count > 0 && s.Datasets[found.First].Name == name {
		return found.First
	}
	return -1
}

func (s *Scenario) decodeDataset(node *yaml.Node) error {
	dataset, count := Dataset{Replicas: 3}, 0
	err := decodeMapping(node, "a dataset", map[string]decoder{
		"name":             bindName(&dataset.Name, func(name string) bool { return s.FindDatasets(name).Count > 0 }),
		"count":            bindInt(&count, 1, maxDatasets-len(s.Datasets)),
		"chunks":           bindInt(&dataset.Chunks, 0, maxChunks),
		"chunk_size":       bindSize(&dataset.ChunkSize),
		"chunk_size_sigma": bindFloat(&dataset.ChunkSizeSigma, 0, 4),
		"replicas":         bindInt(&dataset.Replicas, 1, maxReplicas),
		"append_rate":      bindRate(&dataset.AppendRate),
		"writer":           dataset.decodeWriter,
	}, "name", "chunks", "chunk_size")
	if err != nil {
		return err
	}
	group := DatasetRange{len(s.Datasets), max(1, count)}
	if s.datasetRanges[dataset.Name] = group; group.First == 0 {
		s.datasetRanges[""] = group
	}
	if count == 0 {
		s.Datasets = append(s.Datasets, dataset)
	}
	for index := range count {
		member := dataset
		member.Name += "-" + strconv.Itoa(index+1)
		if s.FindDatasets(member.Name).Count > 0 {
			return newLineError(node.Line, "name %q is already in use", member.Name)
		}
		s.datasetRanges[member.Name], s.Datasets = DatasetRange{len(s.Datasets), 1}, append(s.Datasets, member)
	}
	return nil
}

// validateDatasetNames checks the names outside of events.
func (s *Scenario) validateDatasetNames() error {
	names := []string{s.Corrections.Dataset, s.Appends.Dataset, s.Reorganizations.Dataset, s.Followers.Dataset}
	for _, class := range s.Queries.Mix {
		names = append(names, class.Dataset)
	}
	for _, name := range names {
		if s.FindDatasets(name).Count == 0 {
			return fmt.Errorf("dataset: no dataset is named %q", name)
		}
	}
	if s.Corrections.Dataset != "" {
		return s.checkWithoutWriter(s.Corrections.Dataset, "corrections")
	}
	return nil
}
