package placement_test

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const historyKeyCount = 4

// epochArchive is the checkpoint of a seal, and the records that follow it.
type epochArchive struct {
	seal    []byte
	records []*pb.CatalogRecord
}

// historyModel records the visible versions of each snapshot that any branch of a cluster has issued.
type historyModel struct {
	*placementtest.Fixture
	t        *testing.T
	random   *rand.Rand
	worker   placement.Worker
	visible  map[uint64][]uint64
	archives []*epochArchive
}

func (m *historyModel) encodeState(encode func(*bytes.Buffer, *placement.Checkpoint) error) []byte {
	var encoded bytes.Buffer
	view := m.BeginCheckpoint()
	defer view.Release()
	require.NoError(m.t, encode(&encoded, view))
	return encoded.Bytes()
}

func (m *historyModel) sealArchive() {
	seal := m.encodeState(func(output *bytes.Buffer, view *placement.Checkpoint) error {
		return checkpoint.EncodeCatalog(output, view, new(sync.Mutex))
	})
	m.archives = append(m.archives, &epochArchive{seal: seal})
}

func (m *historyModel) recordCommit(_ *pb.Command, result *placement.Result) {
	last := m.archives[len(m.archives)-1]
	last.records = append(last.records, result.Records...)
	dataset, err := m.Catalog().RequireDataset(placementtest.DatasetName)
	require.NoError(m.t, err)
	m.visible[m.Number()] = nil
	for version := range dataset.IterateVisibleVersions(0, historyKeyCount) {
		m.visible[m.Number()] = append(m.visible[m.Number()], version.ID())
	}
	if m.Catalog().HasGenerations() {
		first := generation.GetFirstNumber(generation.GetGeneration(m.Number()))
		if expected, isKnown := m.visible[first]; isKnown {
			require.Equal(m.t, expected, m.visible[m.Number()], "the contents of generation %d", first)
		}
	}
}

// runSteps decides changes, publishes all decided ones in one commit, and expires versions.
func (m *historyModel) runSteps() {
	for range m.random.IntN(12) {
		var operations []*pb.Operation
		switch key := m.random.Int64N(historyKeyCount); m.random.IntN(6) {
		case 0, 1, 2:
			if status, err := m.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{m.NewChunk(key, key+1, 1)}, BasedOn: new(m.Number())}); err == nil {
				change := m.PendingChange(status.GetId())
				m.Start(change)
				m.Place(change.Adds()[0], m.worker)
				operations = append(operations, &pb.Operation{Kind: placement.OpDecideChange, Change: change.ID()})
			}
		case 3, 4:
			for change := range m.PendingChanges() {
				operations = append(operations, &pb.Operation{Kind: placement.OpPublishChange, Change: change.ID()})
			}
		default:
			if replaced := slices.Collect(m.ReplacedVersions()); len(replaced) > 0 && m.random.IntN(3) == 0 {
				m.ExpiredNumber = m.Number()
				operations = append(operations, &pb.Operation{Kind: placement.OpExpireVersion, Version: replaced[m.random.IntN(len(replaced))].ID()})
			}
		}
		m.TryCycle(operations...)
	}
}

// recoverState continues from any prefix of an archive, or from a disk whose last commands no gateway has seen.
func (m *historyModel) recoverState() {
	disk, err := checkpoint.Decode(bytes.NewReader(m.encodeState(func(output *bytes.Buffer, view *placement.Checkpoint) error {
		return checkpoint.Encode(output, view, new(sync.Mutex))
	})))
	require.NoError(m.t, err)
	source := m.archives[len(m.archives)-1]
	recordCount, usesDisk := len(source.records), m.random.IntN(3) == 0
	// Otherwise the disk would be rewound together with the archive, and would reserve the same generations again.
	if !usesDisk || !m.Catalog().HasGenerations() {
		m.runSteps()
	}
	if !usesDisk {
		if m.random.IntN(4) == 0 {
			source = m.archives[m.random.IntN(len(m.archives))]
		}
		recordCount = len(source.records)
	}
	archived, err := checkpoint.DecodeCatalog(bytes.NewReader(source.seal))
	require.NoError(m.t, err)
	for _, record := range source.records[:max(recordCount-m.random.IntN(6), 0)] {
		require.NoError(m.t, archived.Replay(record))
	}
	if m.OnApply = nil; usesDisk {
		m.State, m.worker = disk, disk.WorkerByName("worker")
		m.runSteps()
	} else {
		m.State = placement.NewFromCatalog(archived)
	}
	require.NoError(m.t, m.BeginRecovery(uint64(len(m.archives)), 0))
	m.sealArchive()
	m.OnApply, m.ExpiredNumber = m.recordCommit, 0
	m.worker = m.Connect(m.Register("worker", "operator", 1<<30))
	for _, version := range slices.Collect(m.ReplacedVersions()) {
		m.RunCycle(m.NewOperation(placement.OpRecordUnknown, version, m.worker))
	}
	m.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	for _, change := range slices.Collect(m.PendingChanges()) {
		m.MustRunEffect(catalog.NewCancelEffect(change.ID(), "publisher"))
	}
}

func collectVersionIDs(chunks iter.Seq[*snapshot.Chunk]) (ids []uint64) {
	for chunk := range chunks {
		ids = append(ids, chunk.Version)
	}
	return ids
}

// checkSnapshots returns how many snapshots are readable.
func (m *historyModel) checkSnapshots() (readableCount int) {
	newest, err := snapshot.ApplyPages(schedulercore.NewMachine(m.State).NewFullSnapshot().Pages(new(sync.Mutex), false))
	require.NoError(m.t, err)
	for number, expected := range m.visible {
		chunks, isReadable := newest.ChunksAsOf(number, placementtest.DatasetName, 0, historyKeyCount)
		if !isReadable {
			isLost := catalog.ContainsNumber(m.Catalog().ListLostNumbers(), number) || number > m.Number()
			require.True(m.t, isLost || number < m.Catalog().HistoryStart(), "snapshot %d is refused", number)
			continue
		}
		require.Equal(m.t, expected, collectVersionIDs(chunks), "snapshot %d", number)
		changed := newest.Dataset(placementtest.DatasetName).ListChangedRanges(number)
		require.Equal(m.t, slices.Equal(expected, m.visible[m.Number()]), len(changed) == 0, "the feed since snapshot %d", number)
		readableCount++
	}
	return readableCount
}

func TestSnapshotsOfEarlierEpochsAreExactOrRefused(t *testing.T) {
	readableCount := 0
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &historyModel{Fixture: placementtest.NewAtVersion(t, 4+uint32(seed%3), nil), t: t, random: rand.New(rand.NewPCG(seed, 0)), visible: map[uint64][]uint64{}}
			m.SetFloor(1)
			m.sealArchive()
			m.OnApply = m.recordCommit
			m.worker = m.Connect(m.Register("worker", "operator", 1<<30))
			for range 6 {
				m.runSteps()
				readableCount += m.checkSnapshots()
				if m.random.IntN(2) == 0 {
					m.MustRun(&pb.Command{CommandVersion: 5})
				}
				m.runSteps()
				m.recoverState()
				readableCount += m.checkSnapshots()
			}
		})
	}
	require.Greater(t, readableCount, 1000)
}
