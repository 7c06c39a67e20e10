package controlbench

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/localcluster"
	"github.com/fathom-archive/chunksched/internal/scenario"
	"github.com/fathom-archive/chunksched/internal/state"
	"github.com/fathom-archive/chunksched/internal/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file gives the schedulers a checkpoint in which the catalog is placed. A real
// placement sends several messages for each replica (journal/control-plane.md).

const (
	// chunksPerCommit is the number of preloaded chunks that became visible together.
	chunksPerCommit = 256
	// placementChoices is the number of random workers of which the emptiest gets a
	// replica. maxDrawsPerWorker bounds the search in a full fleet.
	placementChoices  = 4
	maxDrawsPerWorker = 50
	// preloadIncarnation is the commit that registered every preloaded worker.
	preloadIncarnation = 1
	// snapshotHeader is the line that package consensus writes before a checkpoint.
	snapshotHeader = "chunksched-consensus 1 preload\n"
)

// heldCopy is a replica that a worker starts with.
type heldCopy struct {
	Version, Object uint64
	Size            int64
}

// preloader generates the checkpoint, and with it each worker's copies.
type preloader struct {
	*run
	random    *mathrand.Rand
	usedBytes []int64
}

// preloadSchedulers replaces the schedulers' data directories, and leaves the schedulers stopped.
func (r *run) preloadSchedulers(context.Context) error {
	p := &preloader{run: r, random: r.scenario.NewRandom("preload"), usedBytes: make([]int64, len(r.fleet.Workers))}
	var configuration raft.Configuration
	schedulers := r.cluster.ListNodes(localcluster.RoleScheduler)
	for _, scheduler := range schedulers {
		scheduler.Kill()
		configuration.Servers = append(configuration.Servers, raft.Server{ID: raft.ServerID(scheduler.Name), Address: raft.ServerAddress(scheduler.Name)})
	}
	content := bytes.NewBufferString(snapshotHeader)
	var placementErr error
	encodingErr := state.EncodeRecords(content, func(yield func(*pb.CheckpointRecord) bool) { placementErr = p.generateRecords(yield) })
	if err := errors.Join(placementErr, encodingErr); err != nil {
		return err
	}
	for _, scheduler := range schedulers {
		if err := writeSnapshot(scheduler.DataDirectory, configuration, content.Bytes()); err != nil {
			return fmt.Errorf("write the snapshot of %s: %w", scheduler.Name, err)
		}
	}
	return nil
}

func writeSnapshot(directory string, configuration raft.Configuration, content []byte) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	store, err := raft.NewFileSnapshotStore(directory, 1, io.Discard)
	if err != nil {
		return err
	}
	const index, term = 1, 1
	_, addressEncoder := raft.NewInmemTransport("")
	sink, err := store.Create(raft.SnapshotVersionMax, index, term, configuration, index, addressEncoder)
	if err != nil {
		return err
	}
	_, err = sink.Write(content)
	return errors.Join(err, sink.Close())
}

func getCommitNumber(version uint64) uint64 { return preloadIncarnation + 1 + version/chunksPerCommit }

func (p *preloader) generateRecords(yield func(*pb.CheckpointRecord) bool) error {
	lastVersion := uint64(p.catalog.CountChunks())
	header := &pb.CheckpointHeader{
		ClusterId: rand.Text(), Number: getCommitNumber(lastVersion), LastVersion: lastVersion,
		LastWorker: uint32(len(p.fleet.Workers)), Settings: p.scenario.Settings.ToProto(),
	}
	for _, dataset := range p.scenario.Datasets {
		header.Datasets = append(header.Datasets, &pb.Dataset{Name: dataset.Name, Replicas: uint32(dataset.Replicas), KeyField: "key"})
	}
	if !yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Header{Header: header}}) {
		return nil
	}
	for _, member := range p.fleet.Workers {
		if !yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Worker{Worker: p.buildWorkerRecord(member)}}) {
			return nil
		}
	}
	var version uint64
	for index := range p.scenario.Datasets {
		for _, chunk := range p.catalog.ListChunks(index) {
			version++
			record, err := p.buildVersionRecord(version, chunk)
			if err != nil || !yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Version{Version: record}}) {
				return err
			}
		}
	}
	yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_End{End: true}})
	return nil
}

// buildWorkerRecord registers the session that the worker's core will choose.
func (p *preloader) buildWorkerRecord(member scenario.Worker) *pb.WorkerRecord {
	command := p.fleet.buildCommand(member.Index, actionStart)
	spec := command.buildSpec(p.fleet.getHost(member.Index).address)
	session := workercore.New(workercore.Config{Seed: command.Seed, Spec: spec}, nil, 0).GetStatus().Session
	return &pb.WorkerRecord{
		Id: uint32(member.Index + 1), Incarnation: preloadIncarnation,
		Registration: &pb.Registration{Name: member.Name, Operator: member.Operator, Session: session, Spec: spec},
		Status:       &pb.WorkerStatus{Liveness: state.Alive, Reconciled: true, Reachable: true},
	}
}

func (p *preloader) buildVersionRecord(version uint64, chunk scenario.Chunk) (*pb.VersionRecord, error) {
	dataset, hash, spec := p.scenario.Datasets[chunk.Dataset], hashObject(chunk.Object), &pb.ChunkSpec{}
	p.describeChunk(chunk, spec)
	record := &pb.VersionRecord{
		Id: version, Dataset: dataset.Name, Start: chunk.Start, End: chunk.End, Size: chunk.Size, Url: spec.Url, Sha256: hash[:],
		Format: spec.Format, Phase: uint32(state.Visible), VisibleFrom: getCommitNumber(version),
	}
	operators := make([]string, 0, dataset.Replicas)
	for range dataset.Replicas {
		holder := p.selectHolder(chunk.Size, operators)
		if holder == nil {
			return nil, fmt.Errorf("fewer than %d operators have space for chunk %d:%d of dataset %q", dataset.Replicas, chunk.Start, chunk.End, dataset.Name)
		}
		operators = append(operators, holder.Operator)
		p.usedBytes[holder.Index] += chunk.Size
		p.fleet.copies[holder.Index] = append(p.fleet.copies[holder.Index], heldCopy{Version: version, Object: chunk.Object, Size: chunk.Size})
		record.Replicas = append(record.Replicas, &pb.ReplicaRecord{
			Worker: uint32(holder.Index + 1), State: state.Listed, Reason: pb.Reason_REASON_BULK_CHANGE, Since: record.VisibleFrom,
		})
	}
	return record, nil
}

// selectHolder returns nil if it finds no worker of another operator with enough space.
func (p *preloader) selectHolder(size int64, excludedOperators []string) (selected *scenario.Worker) {
	workers, lowestFill := p.fleet.Workers, 1.0
	for draw := 0; draw < maxDrawsPerWorker*len(workers) && (draw < placementChoices || selected == nil); draw++ {
		candidate := &workers[p.random.IntN(len(workers))]
		if fill := float64(p.usedBytes[candidate.Index]+size) / float64(candidate.Class.Capacity); fill <= lowestFill && !slices.Contains(excludedOperators, candidate.Operator) {
			selected, lowestFill = candidate, fill
		}
	}
	return selected
}
