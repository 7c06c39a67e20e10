package load

import (
	"crypto/tls"
	"fmt"
	"net/url"
	"strings"
	"sync"

	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

const answersPerEvent = 256

// gatewayClient holds what the connections to one gateway share.
type gatewayClient struct {
	Gateway
	config    *Config
	url       *url.URL
	tlsConfig *tls.Config

	mutex sync.Mutex
	// batches holds, by dataset, the answers that are not yet recorded, each with
	// its absolute send time.
	batches map[string][]int64
}

func newGatewayClient(config *Config, gateway Gateway) (*gatewayClient, error) {
	parsed, err := url.Parse(strings.TrimRight(gateway.URL, "/"))
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("invalid gateway URL %q: expected http://HOST:PORT or https://HOST:PORT", gateway.URL)
	}
	tlsConfig := new(tls.Config)
	if config.TLS != nil {
		tlsConfig = config.TLS.Clone()
	}
	tlsConfig.ServerName = parsed.Hostname()
	return &gatewayClient{Gateway: gateway, config: config, url: parsed, tlsConfig: tlsConfig, batches: map[string][]int64{}}, nil
}

// recordQuery uses the compact form for an ordinary answer.
func (c *gatewayClient) recordQuery(query *checker.Query) {
	if query.Error != "" || query.Mismatch != "" || query.Stale || query.Version != 0 || len(query.Objects) != 1 {
		stored := *query
		stored.Objects = append([]int64(nil), query.Objects...)
		c.config.Log.Record(checker.Event{Query: &stored})
		return
	}
	elapsed := c.config.Log.Now() - query.Sent
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := c.batches[query.Dataset]
	batch = append(batch, int64(query.Sent), int64(elapsed), int64(query.Snapshot), query.From, query.To-query.From, query.Objects[0])
	c.batches[query.Dataset] = batch
	if len(batch) == answersPerEvent*checker.AnswerWidth {
		c.flushBatch(query.Dataset)
	}
}

func (c *gatewayClient) flushBatch(dataset string) {
	now, values := c.config.Log.Now(), c.batches[dataset]
	for index := 0; index < len(values); index += checker.AnswerWidth {
		values[index] = int64(now) - values[index]
	}
	c.config.Log.Record(checker.Event{Time: now, Answers: &checker.Answers{Gateway: c.Name, Dataset: dataset, Values: values}})
	c.batches[dataset] = make([]int64, 0, len(values))
}

func (c *gatewayClient) flushBatches() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for dataset := range c.batches {
		c.flushBatch(dataset)
	}
}
