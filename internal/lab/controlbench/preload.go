package controlbench

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file gives the schedulers a checkpoint in which the catalog is placed. A real
// placement sends several messages for each replica (journal/control-plane.md).

const (
	// chunksPerCommit is the number of preloaded chunks that became visible together.
	chunksPerCommit = 256
	// preloadIncarnation is the commit that registered every preloaded worker.
	preloadIncarnation = 1
)

// heldCopy is a replica that a worker starts with.
type heldCopy struct {
	Version, Object uint64
	Size            int64
}

// preloader generates the checkpoint, and with it each worker's copies.
type preloader struct {
	*run
	placer *scenario.Placer
}

// preloadSchedulers replaces the schedulers' data directories, and leaves the schedulers stopped.
func (r *run) preloadSchedulers(context.Context) error {
	p := &preloader{run: r, placer: r.fleet.NewPlacer()}
	var members []string
	schedulers := r.cluster.ListNodes(localcluster.RoleScheduler)
	for _, scheduler := range schedulers {
		scheduler.Kill()
		members = append(members, scheduler.Name)
	}
	// The empty cluster may have begun an archive.
	origin := r.cluster.ListNodes(localcluster.RoleOrigin)[0]
	origin.Kill()
	if err := errors.Join(os.RemoveAll(origin.DataDirectory), origin.Start()); err != nil {
		return err
	}
	var content bytes.Buffer
	var placementErr error
	encodingErr := checkpoint.EncodeRecords(&content, p.generateCatalog, func(yield func(*pb.CheckpointRecord) bool) { placementErr = p.generateRecords(yield) })
	if err := errors.Join(placementErr, encodingErr); err != nil {
		return err
	}
	for _, scheduler := range schedulers {
		if err := os.RemoveAll(scheduler.DataDirectory); err != nil {
			return err
		}
		if err := consensus.PreloadDirectory(scheduler.DataDirectory, members, content.Bytes()); err != nil {
			return fmt.Errorf("write the snapshot of %s: %w", scheduler.Name, err)
		}
	}
	return r.fleet.createAll()
}

func getCommitNumber(version uint64) uint64 { return preloadIncarnation + 1 + version/chunksPerCommit }

func (p *preloader) generateCatalog(yield func(*pb.CatalogCheckpointRecord) bool) {
	lastVersion := uint64(p.catalog.CountChunks())
	isActive := yield(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Header{Header: &pb.CatalogHeader{
		ClusterId: rand.Text(), LastNumber: getCommitNumber(lastVersion), LastVersion: lastVersion,
		LastDataset: uint64(len(p.scenario.Datasets)), Settings: p.scenario.Settings.ToProto(),
	}}})
	for index, dataset := range p.scenario.Datasets {
		record := &pb.CatalogDataset{Id: uint64(index + 1), Definition: &pb.Dataset{Name: dataset.Name, Replicas: uint32(dataset.Replicas), KeyField: rows.DefaultKeyField}}
		isActive = isActive && yield(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Dataset{Dataset: record}})
	}
	var version uint64
	for index := range p.scenario.Datasets {
		for _, chunk := range p.catalog.ListChunks(index) {
			version++
			isActive = isActive && yield(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Version{Version: p.buildVersionRecord(version, chunk)}})
		}
	}
}

func (p *preloader) generateRecords(yield func(*pb.CheckpointRecord) bool) error {
	header := &pb.CheckpointHeader{Number: getCommitNumber(uint64(p.catalog.CountChunks())), LastWorker: uint32(len(p.fleet.Workers))}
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
			record, err := p.buildPlacementRecord(version, chunk)
			if err != nil || !yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Placement{Placement: record}}) {
				return err
			}
		}
	}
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
		Status:       &pb.WorkerStatus{Liveness: placement.Alive, Reconciled: true, Reachable: true},
	}
}

func (p *preloader) buildVersionRecord(version uint64, chunk scenario.Chunk) *pb.CatalogVersion {
	hash, spec, number := hashObject(chunk.Object), &pb.ChunkSpec{}, getCommitNumber(version)
	p.describeChunk(chunk, spec)
	return &pb.CatalogVersion{
		Id: version, Dataset: uint64(chunk.Dataset + 1), Start: chunk.Start, End: chunk.End, Size: chunk.Size, Url: spec.Url, Sha256: hash[:], Format: spec.Format,
		Root: hash[:], RootSource: pb.RootSource_ROOT_SOURCE_PUBLISHER, Phase: uint32(catalog.Visible), VisibleFrom: number, Stamp: number,
	}
}

func (p *preloader) buildPlacementRecord(version uint64, chunk scenario.Chunk) (*pb.PlacementRecord, error) {
	record := &pb.PlacementRecord{Version: version}
	holders := p.placer.PlaceChunk(chunk)
	for _, holder := range holders {
		p.fleet.copies[holder] = append(p.fleet.copies[holder], heldCopy{Version: version, Object: chunk.Object, Size: chunk.Size})
		record.Replicas = append(record.Replicas, &pb.ReplicaRecord{
			Worker: uint32(holder + 1), State: placement.Listed, Reason: pb.Reason_REASON_BULK_CHANGE, Since: getCommitNumber(version),
		})
	}
	return record, p.scenario.CheckHolders(chunk, holders)
}
