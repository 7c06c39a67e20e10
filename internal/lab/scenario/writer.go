package scenario

import (
	"fmt"
	"math"

	"go.yaml.in/yaml/v3"
)

// Writer describes the head of a dataset, whose appends and reorganizations are the calls of one writer. Only the
// simulator makes those calls, and compacts. The initial chunks are final, and stay as they are for corrections.
type Writer struct {
	// Depth is the number of chunks that are not final.
	Depth              int
	ReorganizationRate float64
	// CompactedSize is the size up to which the final chunks are merged. Zero means no compaction.
	CompactedSize int64
}

func (d *Dataset) decodeWriter(node *yaml.Node) error {
	d.Writer = &Writer{Depth: 1}
	return decodeMapping(node, "writer", map[string]decoder{
		"depth":               bindInt(&d.Writer.Depth, 1, maxNewestChunks),
		"reorganization_rate": bindRate(&d.Writer.ReorganizationRate),
		"compacted_size":      bindSize(&d.Writer.CompactedSize),
	})
}

// drawDatasetArrivals returns those of each dataset's own rates.
func (s *Scenario) drawDatasetArrivals() (events []Event) {
	for _, dataset := range s.Datasets {
		template := Event{Action: AppendChunks, Dataset: dataset.Name}
		events = append(events, s.drawArrivals("appends of "+dataset.Name, dataset.AppendRate, template)...)
		if writer := dataset.Writer; writer != nil {
			spec := Reorganizations{Rate: writer.ReorganizationRate, Dataset: dataset.Name, Depth: writer.Depth}
			events = append(events, s.drawReorganizations(spec, " of "+dataset.Name)...)
		}
	}
	return events
}

func (s *Scenario) drawReorganizations(spec Reorganizations, streamSuffix string) []Event {
	random := s.NewRandom("reorganization depths" + streamSuffix)
	template := Event{Action: ReorganizeHead, Dataset: spec.Dataset}
	events := s.drawArrivals("reorganizations"+streamSuffix, spec.Rate, template)
	for index := range events {
		events[index].Count = min(spec.Depth, int(math.Pow(float64(spec.Depth+1), random.Float64())))
	}
	return events
}

// checkWithoutWriter refuses changes that would draw from the chunks of a writer, which a compaction may have merged.
func (s *Scenario) checkWithoutWriter(name, source string) error {
	if found := s.FindDatasets(name); found.Count > 0 && s.Datasets[found.First].Writer != nil {
		return fmt.Errorf("%s cannot name dataset %q, which has a writer", source, s.Datasets[found.First].Name)
	}
	return nil
}

// countFinalChunks returns the number of the dataset's chunks that no reorganization replaces.
func (c *Catalog) countFinalChunks(dataset int) int {
	spec := c.scenario.Datasets[dataset]
	if spec.Writer == nil {
		return 0
	}
	return max(spec.Chunks, len(c.keyOrder[dataset])-spec.Writer.Depth)
}

// GetFinalizedKey returns the end of the final chunks of a dataset with a writer.
func (c *Catalog) GetFinalizedKey(dataset int) int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return int64(c.countFinalChunks(dataset)) * KeysPerChunk
}
