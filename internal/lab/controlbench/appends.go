package controlbench

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file offers appends in an open loop. A refused call is not repeated, so the offered rate stays as given.

const (
	appendCallsPerSecond = 50
	// One call in followedCallInterval is timed until every gateway serves its last append.
	followedCallInterval = 10
	appendSize           = 100_000
	// firstAppendKey is above the keys of the scenario.
	firstAppendKey     = 1 << 60
	servedPollInterval = 20 * time.Millisecond
)

// AppendStep has the outcome of one offered rate.
type AppendStep struct {
	OfferedRate int `json:"offered_rate"`
	// ServedRate divides the accepted appends by the time until one gateway has served them all.
	ServedRate   float64 `json:"served_rate"`
	RefusedCount int     `json:"refused_count"`
	// Served and Refusal count the seconds from the time at which a call was due.
	Served  report.Distribution `json:"served_seconds"`
	Refusal report.Distribution `json:"refusal_seconds"`
}

func (s AppendStep) String() string {
	return fmt.Sprintf("%d appends/s offered, %.0f served; until served %s s; %d refused, after %s s", s.OfferedRate, s.ServedRate, s.Served, s.RefusedCount, s.Refusal)
}

type appendLoad struct {
	*run
	service api.SchedulerServiceClient
	nextKey int64
}

func (r *run) measureAppends(ctx context.Context) error {
	config, err := r.cluster.GetClientConfig()
	if err != nil {
		return err
	}
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	schedulers := r.cluster.ListNodes(localcluster.RoleScheduler)
	leader := schedulers[slices.IndexFunc(schedulers, func(node *localcluster.Node) bool { return node.Name == status.GetLeader() })]
	transport := &http.Transport{TLSClientConfig: config.SchedulerTLS.Clone(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	load := appendLoad{r, api.NewSchedulerServiceClient(httpserver.NewConnectClient(&http.Client{Transport: transport}, leader.Address)), firstAppendKey}
	for _, rate := range r.options.AppendRates {
		if err := r.measurePhase(ctx, fmt.Sprint("appends_", rate), func(ctx context.Context) error { return load.offerRate(ctx, rate) }); err != nil {
			return err
		}
	}
	return nil
}

func (l *appendLoad) buildAppends(count int) (changes []*pb.ChangeRequest) {
	for range count {
		l.nextKey++
		hash, dataset := hashObject(uint64(l.nextKey)), l.scenario.Datasets[int(l.nextKey)%len(l.scenario.Datasets)].Name
		digest := hex.EncodeToString(hash[:])
		changes = append(changes, &pb.ChangeRequest{Dataset: dataset, Add: []*pb.ChunkSpec{{
			Start: l.nextKey, End: l.nextKey + 1, Size: appendSize, Sha256: digest, Root: digest,
			Format: pb.ChunkFormat_CHUNK_FORMAT_OPAQUE, Url: l.originURL + "/" + dataset + "/" + digest,
		}}})
	}
	return changes
}

func (l *appendLoad) waitUntilServed(ctx context.Context, gateways *gatewaySet, change *pb.ChangeRequest) error {
	hasChunk := func(serving *snapshot.Snapshot) bool {
		return serving.Lookup(change.GetDataset(), change.GetAdd()[0].GetStart()) != nil
	}
	return l.waitUntil(ctx, servedPollInterval, func() error { return gateways.checkAll(hasChunk) })
}

func (l *appendLoad) offerRate(ctx context.Context, rate int) error {
	var mutex sync.Mutex
	var servedSeconds, refusalSeconds []float64
	var accepted []*pb.ChangeRequest
	step, startedAt := AppendStep{OfferedRate: rate}, time.Now()
	calls, callContext := errgroup.WithContext(ctx)
	for index := range int(l.options.Duration.Seconds() * appendCallsPerSecond) {
		dueAt := startedAt.Add(time.Duration(index) * time.Second / appendCallsPerSecond)
		changes := l.buildAppends((index+1)*rate/appendCallsPerSecond - index*rate/appendCallsPerSecond)
		if sleep(callContext, time.Until(dueAt)) != nil || len(changes) == 0 {
			continue
		}
		calls.Go(func() error {
			response, err := l.service.SubmitChanges(callContext, &pb.SubmitChangesRequest{Changes: changes, ValidatedRoots: true})
			isRefused := connect.CodeOf(err) == connect.CodeUnavailable
			if err != nil && !isRefused {
				return err
			}
			for _, result := range response.GetResults() {
				if result.GetError() != "" {
					return errors.New(result.GetError())
				}
			}
			isFollowed := !isRefused && index%followedCallInterval == 0
			if isFollowed {
				if err := l.waitUntilServed(callContext, &l.gateways, changes[len(changes)-1]); err != nil {
					return err
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isRefused {
				step.RefusedCount, refusalSeconds = step.RefusedCount+len(changes), append(refusalSeconds, time.Since(dueAt).Seconds())
			} else if accepted = append(accepted, changes...); isFollowed {
				servedSeconds = append(servedSeconds, time.Since(dueAt).Seconds())
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	firstGateway := &gatewaySet{gateways: l.gateways.gateways[:1]}
	for _, change := range accepted {
		if err := l.waitUntilServed(ctx, firstGateway, change); err != nil {
			return err
		}
	}
	step.ServedRate = float64(len(accepted)) / time.Since(startedAt).Seconds()
	step.Served, step.Refusal = report.Summarize(servedSeconds), report.Summarize(refusalSeconds)
	l.report.Appends = append(l.report.Appends, step)
	fmt.Fprintln(l.options.Progress, step)
	return nil
}
