package migrate

import (
	"bufio"
	"io"
	"sync"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// DecodeBackup returns the catalog in a backup of any release.
func DecodeBackup(source io.Reader) (*catalog.Catalog, error) {
	reader := bufio.NewReader(source)
	if !hasEarlierFormat(reader) {
		return checkpoint.DecodeCatalog(reader)
	}
	state, err := frozen.InspectBackup(reader)
	if err != nil {
		return nil, catalog.Errorf(catalog.Invalid, "%v", err)
	}
	converted, _, err := Checkpoint{Checkpoint: state.BeginCheckpoint(), isBackup: true}.convert(&sync.Mutex{})
	if err != nil {
		return nil, catalog.Errorf(catalog.Invalid, "the backup is damaged: %v", err)
	}
	converted.Catalog().SetObserver(catalog.NopObserver{})
	return converted.Catalog(), nil
}

// ReadEarlierBackupHeader returns cluster_id, last_number and lost_histories of an earlier release's
// backup, without a conversion. It returns nil for other data.
func ReadEarlierBackupHeader(reader *bufio.Reader) *pb.CatalogHeader {
	if !hasEarlierFormat(reader) {
		return nil
	}
	header := frozen.ReadBackupHeader(reader)
	if header == nil {
		return nil
	}
	return &pb.CatalogHeader{ClusterId: header.GetClusterId(), LastNumber: header.GetNumber(), LostHistories: listLostHistories(header)}
}
