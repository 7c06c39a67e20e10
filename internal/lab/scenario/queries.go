package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"go.yaml.in/yaml/v3"
)

// Queries describes the open-loop query load.
type Queries struct {
	Rate float64
	// ResponseSize is the default of each class.
	ResponseSize int64
	// Mix has the classes of short queries. It has at least one, and their shares add up to 1.
	Mix []QueryClass
	// UncachedFraction of the queries bypass the gateways' caches, and so test the workers.
	UncachedFraction float64
	Timeout          time.Duration
	Zipf             float64
	NewestFirst      bool
	LongFraction     float64
	LongChunks       int
	LongDuration     time.Duration
}

// QueryClass is one kind of short query.
type QueryClass struct {
	Share float64
	// The size of an answer is log-uniform between these two, and at most that of its chunk.
	ResponseSize, MaxResponseSize int64
	// Newest, unless zero, replaces the popularity: a query reads one of the newest chunks of Dataset.
	Newest  int
	Dataset string
}

// GetMeanSize returns the mean size of the answers from a chunk of chunkSize bytes.
func (c *QueryClass) GetMeanSize(chunkSize int64) float64 {
	low, high := float64(c.ResponseSize), float64(c.MaxResponseSize)
	limit := min(high, float64(chunkSize))
	if limit <= low {
		return limit
	}
	return (limit - low + limit*math.Log(high/limit)) / math.Log(high/low)
}

func (s *Scenario) decodeQueryClass(node *yaml.Node) error {
	var class QueryClass
	err := decodeMapping(node, "a query class", map[string]decoder{
		"share":             bindFloat(&class.Share, 1e-9, 1e9),
		"response_size":     bindSize(&class.ResponseSize),
		"max_response_size": bindSize(&class.MaxResponseSize),
		"newest":            bindInt(&class.Newest, 1, maxNewestChunks),
		"dataset":           bindText(&class.Dataset),
	}, "share")
	switch {
	case err != nil:
	case class.MaxResponseSize != 0 && (class.ResponseSize == 0 || class.MaxResponseSize < class.ResponseSize):
		err = newLineError(node.Line, "max_response_size needs a response_size that is not larger")
	case class.Dataset != "" && class.Newest == 0:
		err = newLineError(node.Line, "the key dataset of a query class needs the key newest")
	}
	s.Queries.Mix = append(s.Queries.Mix, class)
	return err
}

// completeMix applies the defaults, and normalizes the shares.
func (q *Queries) completeMix() {
	if len(q.Mix) == 0 {
		q.Mix = []QueryClass{{Share: 1}}
	}
	var total float64
	for _, class := range q.Mix {
		total += class.Share
	}
	for index := range q.Mix {
		class := &q.Mix[index]
		class.Share, class.ResponseSize = class.Share/total, cmp.Or(class.ResponseSize, q.ResponseSize)
		class.MaxResponseSize = cmp.Or(class.MaxResponseSize, class.ResponseSize)
	}
}

func (q *Queries) drawClass(random *rand.Rand) *QueryClass {
	last := len(q.Mix) - 1
	if last > 0 {
		remainder := random.Float64()
		for index := range last {
			if remainder -= q.Mix[index].Share; remainder < 0 {
				return &q.Mix[index]
			}
		}
	}
	return &q.Mix[last]
}

// isReadByRecency reports whether a class asks for the newest chunks of a dataset. Its appended chunks get no
// popularity rank.
func (s *Scenario) isReadByRecency(dataset int) bool {
	return slices.ContainsFunc(s.Queries.Mix, func(class QueryClass) bool {
		return class.Newest > 0 && s.FindDatasets(class.Dataset).Contains(dataset)
	})
}

// Query is a short query.
type Query struct {
	Chunk        Chunk
	ResponseSize int64
}

// DrawQuery returns false if the query's class has no chunk. getServedEnd returns the key below which its
// gateway serves a dataset. A chunk that is drawn by popularity may belong to a change that is not visible yet.
func (c *Catalog) DrawQuery(random *rand.Rand, getServedEnd func(dataset int) int64) (query Query, exists bool) {
	class := c.scenario.Queries.drawClass(random)
	if class.Newest == 0 {
		query.Chunk, exists = c.DrawChunk(random)
	} else {
		dataset := c.scenario.FindDatasets(class.Dataset).draw(random)
		query.Chunk, exists = c.GetNewestChunk(dataset, getServedEnd(dataset), random.IntN(class.Newest))
	}
	size := float64(class.ResponseSize)
	if class.MaxResponseSize > class.ResponseSize {
		size *= math.Pow(float64(class.MaxResponseSize)/size, random.Float64())
	}
	query.ResponseSize = min(int64(size), query.Chunk.Size)
	return query, exists
}

// GetNewestChunk returns the chunk of a dataset that depth others follow below the key end.
func (c *Catalog) GetNewestChunk(dataset int, end int64, depth int) (_ Chunk, exists bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	order := c.keyOrder[dataset]
	index := sort.Search(len(order), func(index int) bool { return c.chunks[order[index]].End > end }) - 1 - depth
	if index < 0 {
		return Chunk{}, false
	}
	return c.chunks[order[index]], true
}
