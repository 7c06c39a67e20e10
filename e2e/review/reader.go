package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

const (
	readerCount         = 48
	overloadReaderCount = 3000
)

// overloadGateway adds readers without pauses during the first half of the fault. A third have timeouts under 2 s.
func (r *run) overloadGateway(ctx context.Context, f fault, firstIndex int) {
	ctx, cancel := context.WithDeadline(ctx, r.startedAt.Add(f.At+f.Duration))
	defer cancel()
	gateway := r.Nodes[slices.IndexFunc(r.Nodes, func(n node) bool { return n.Name == f.Node })]
	var readers sync.WaitGroup
	for index := range overloadReaderCount {
		sleepFor(ctx, f.At+f.Duration/2*time.Duration(index)/overloadReaderCount-r.getTime())
		timeout := 2 * maxQueryDuration
		if index%3 == 0 {
			timeout = rand.N(2 * time.Second)
		}
		readers.Go(func() { r.runReader(ctx, firstIndex+index, gateway, 0, timeout) })
	}
	readers.Wait()
}

// runReader sends one request at a time to one gateway. It reads bytes by listings up to a grace window old.
func (r *run) runReader(ctx context.Context, index int, gateway node, interval, timeout time.Duration) {
	random, datasets := rand.New(rand.NewPCG(r.Seed, uint64(1000+index))), slices.Sorted(maps.Keys(rowSizes))
	client := &http.Client{Transport: &http.Transport{}, Timeout: timeout}
	defer client.CloseIdleConnections()
	var listing readEvent
	sleepFor(ctx, warmupDuration-10*time.Second-r.getTime())
	for sleepFor(ctx, time.Duration(random.ExpFloat64()*float64(interval))) {
		read := readEvent{Kind: "rows", Gateway: gateway.Name, Reader: index, Dataset: datasets[random.IntN(len(datasets))], StartedAt: r.getTime()}
		read.From = random.IntN(keysPerDataset)
		maxSize := 20_000
		if random.IntN(20) == 0 {
			maxSize = 2_000_000
		}
		read.To = min(read.From+1+random.IntN(maxSize/rowSizes[read.Dataset]+1), keysPerDataset)
		path := fmt.Sprintf("/v1/datasets/%s/rows?from=%d&to=%d", read.Dataset, read.From, read.To)
		choice := random.IntN(20)
		hasListing := len(listing.Chunks) > 0 && read.StartedAt-listing.StartedAt < graceWindow
		if choice == 0 {
			read.Kind, path = "chunks", "/v1/datasets/"+read.Dataset+"/chunks"
		} else if choice < 4 && hasListing {
			chunk := listing.Chunks[random.IntN(len(listing.Chunks))]
			location, _ := url.Parse(chunk.URL)
			read.Kind, read.Dataset, read.Chunks, path = "bytes", listing.Dataset, []listedChunk{chunk}, location.Path
			read.From = random.IntN(chunk.Size)
			read.To = min(read.From+1+random.IntN(maxSize), chunk.Size)
		}
		if err := sendRead(ctx, client, "http://"+gateway.getAddress(0)+path, &read); err != nil {
			read.Error = err.Error()
		}
		if read.Kind == "chunks" && !read.IsStale && !hasListing {
			listing = read
			listing.Chunks = slices.Clone(read.Chunks)
		}
		for index := range read.Chunks {
			read.Chunks[index].URL = ""
		}
		if ctx.Err() == nil {
			r.writeEvent(event{Read: &read})
		}
	}
}

func sendRead(ctx context.Context, client *http.Client, location string, read *readEvent) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return err
	}
	testenv.DrawCacheBypass(request)
	if read.Kind == "bytes" {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", read.From, read.To-1))
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	read.Status = response.StatusCode
	read.Snapshot, _ = strconv.ParseUint(response.Header.Get("Chunksched-Snapshot"), 10, 64)
	read.IsStale, read.IsProven = response.Header.Get("Chunksched-Stale") == "true", response.Header.Get("Chunksched-Proven") == "true"
	body, err := io.ReadAll(response.Body)
	read.Size, read.SHA256 = len(body), computeSHA256(body)
	isDocument := read.Kind == "chunks" || read.Status >= http.StatusBadRequest
	if err != nil || !isDocument {
		return err
	}
	var document struct {
		Code, Detail string
		Chunks       []listedChunk
	}
	err = json.Unmarshal(body, &document)
	read.Code, read.Error = document.Code, document.Detail
	for _, chunk := range document.Chunks {
		chunk.ListedIn = read.Snapshot
		read.Chunks = append(read.Chunks, chunk)
	}
	return err
}
