package gateway

import (
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/router"
)

// maxListedRanges bounds the ranges of one dataset in the list of datasets.
const maxListedRanges = 1000

type datasetList struct {
	Snapshot uint64         `json:"snapshot"`
	Datasets []datasetEntry `json:"datasets"`
}

type datasetEntry struct {
	Name       string `json:"name"`
	KeyField   string `json:"key_field"`
	Replicas   uint32 `json:"replicas"`
	ChunkCount int    `json:"chunk_count"`
	Size       int64  `json:"size"`
	// Start and End are null if the dataset has no visible chunk.
	Start           *int64     `json:"start"`
	End             *int64     `json:"end"`
	Ranges          []keyRange `json:"ranges"`
	RangesTruncated bool       `json:"ranges_truncated,omitempty"`
	FinalizedKey    *int64     `json:"finalized_key,omitempty"`
	// Indexes has the indexed fields by table.
	Indexes map[string][]string `json:"indexes,omitempty"`
}

func serveDatasets(e *exchange) error {
	if err := e.pinSnapshot(0); err != nil {
		return err
	}
	if err := e.admitQuery(admission.ClassSmall); err != nil {
		return err
	}
	list := datasetList{Snapshot: e.query.Snapshot().Number(), Datasets: []datasetEntry{}}
	for dataset := range e.query.Snapshot().Datasets() {
		if dataset.Deleted {
			continue
		}
		list.Datasets = append(list.Datasets, newDatasetEntry(dataset))
	}
	return e.writeJSON(list)
}

func newDatasetEntry(dataset *router.Dataset) datasetEntry {
	entry := datasetEntry{
		Name: dataset.Name, KeyField: dataset.KeyField, Replicas: dataset.Replicas,
		ChunkCount: dataset.ChunkCount(), Size: dataset.Size(), Ranges: []keyRange{}, Indexes: map[string][]string{},
		FinalizedKey: dataset.FinalizedKey,
	}
	for _, declared := range dataset.Indexes {
		entry.Indexes[declared.GetTable()] = declared.GetFields()
	}
	if start, end, ok := dataset.Bounds(); ok {
		entry.Start, entry.End = &start, &end
	}
	for start, end := range dataset.Ranges() {
		if len(entry.Ranges) == maxListedRanges {
			entry.RangesTruncated = true
			break
		}
		entry.Ranges = append(entry.Ranges, keyRange{Start: start, End: end})
	}
	return entry
}
