package placement

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReplicaKeepsValuesThatExceedItsRow(t *testing.T) {
	s := New()
	version := s.addVersion(catalog.NewUnknownVersion(1, 10))
	records := []replicaRecord{
		{since: generation.MaxNumber, reason: reasonMask}, {since: generation.MaxNumber + 1}, {since: 1},
		{since: 1 << 40, reason: reasonMask + 1}, {since: 1 << 40, source: 7}, {since: 1 << 40, sizeDifference: -3},
	}
	for index := range records {
		records[index].worker, records[index].state = Worker{&workerRow{id: uint32(index + 1)}}, Dropping
		s.addWorker(records[index].worker)
		s.addRecord(version, records[index])
	}
	for _, record := range records {
		require.Equal(t, record, version.FindReplica(record.worker).getRecord())
		s.removeRecord(version, version.FindReplica(record.worker))
	}
	require.Same(t, &s.context.emptyLinks, version.links)

	removed, successor := records[0].worker, Worker{&workerRow{id: 99}}
	s.context.removeWorker(removed)
	s.addWorker(successor)
	s.addRecord(version, replicaRecord{worker: successor, state: Retired})
	require.True(t, version.FindReplica(removed).IsZero(), "the slot has been reused")
}

func TestContentsWithOneHashStayDistinct(t *testing.T) {
	s := New()
	s.Apply(1, &pb.Command{Command: &pb.Command_Initialize{Initialize: &pb.Initialize{ClusterId: "cluster", Settings: settings.Default().ToProto()}}})
	s.Apply(1, NewEffectCommand(&pb.CatalogEffect{Effect: &pb.CatalogEffect_CreateDataset{CreateDataset: &pb.Dataset{Name: "events"}}}))
	var first, second contentKey
	for keys, found := map[uint32]contentKey{}, false; !found; keys[s.contents.hashKey(second)] = second {
		binary.BigEndian.PutUint64(second.digest[:], uint64(len(keys)))
		first, found = keys[s.contents.hashKey(second)]
	}
	var versions []Version
	addVersion := func(key contentKey) {
		stored, err := catalog.DecodeVersion(&pb.CatalogVersion{Id: uint64(len(versions) + 1), Sha256: key.digest[:]}, s.Dataset("events"))
		require.NoError(t, err)
		versions = append(versions, s.addVersion(stored))
	}
	addVersion(first)
	addVersion(second)
	require.Nil(t, versions[1].links.shared)
	s.removeVersion(versions[0])
	addVersion(second)
	addVersion(first)
	require.Equal(t, 2, versions[2].links.shared.versionCount)
	s.removeVersion(versions[1])
	s.removeVersion(versions[2])
	addVersion(first)
	require.Equal(t, 2, versions[3].links.shared.versionCount)
	s.removeVersion(versions[3])
	s.removeVersion(versions[4])
	require.Empty(t, s.contents.getBucket(s.contents.hashKey(first)))
	require.Empty(t, s.contents.byKey)
}
