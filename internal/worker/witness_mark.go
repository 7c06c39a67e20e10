package worker

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/markdir"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	witnessMarkExtension = ".witness"
	// witnessMarkSize is within one page, so that a killed process leaves a whole mark.
	witnessMarkSize = 1024
	// idleWitnessMarkAge is the age from which any worker removes a mark whose leases have ended.
	idleWitnessMarkAge = time.Minute
)

// storedWitness is the witness of a worker's last report.
type storedWitness struct {
	ClusterID string            `json:"cluster_id"`
	Uptime    time.Duration     `json:"uptime"`
	Witness   *pb.WitnessReport `json:"witness"`
}

// witnessMark keeps the worker's vote across a restart of its process. Unlike a disk, it cannot be older than the last report.
type witnessMark struct {
	// path is empty if this machine can hold no mark.
	path, clusterID string
}

// openWitnessMark also returns workercore.Config.Witness.
func openWitnessMark(config Config, clusterID string, logger *slog.Logger) (*witnessMark, *pb.WitnessReport) {
	mark := &witnessMark{clusterID: clusterID}
	if config.MarkDirectory == "" {
		return mark, nil
	}
	bootID, bootErr := markdir.ReadBootID()
	dataDirectory, pathErr := filepath.Abs(config.DataDirectory)
	if err := cmp.Or(bootErr, pathErr, markdir.Create(config.MarkDirectory)); err != nil {
		logger.Debug("cannot keep the worker's vote across a restart", "error", err)
		return mark, nil
	}
	mark.path = filepath.Join(config.MarkDirectory, fmt.Sprintf("%x%s", sha256.Sum256([]byte(bootID+dataDirectory)), witnessMarkExtension))
	removeExpiredWitnessMarks(config.MarkDirectory)
	if stored := readWitnessMark(mark.path); clusterID != "" && stored.ClusterID == clusterID {
		return mark, stored.Witness
	}
	return mark, nil
}

// readWitnessMark shortens the leases by the mark's age. Its Witness is nil if none remains.
func readWitnessMark(path string) (stored storedWitness) {
	content, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(content, &stored) != nil || stored.Witness == nil {
		return storedWitness{}
	}
	age, witness := int64(markdir.GetUptime()-stored.Uptime), stored.Witness
	witness.LeaseNanoseconds, witness.ExtendedLeaseNanoseconds = max(witness.LeaseNanoseconds-age, 0), max(witness.ExtendedLeaseNanoseconds-age, 0)
	if age < 0 || witness.LeaseNanoseconds+witness.ExtendedLeaseNanoseconds == 0 {
		return storedWitness{}
	}
	return stored
}

// removeExpiredWitnessMarks ignores errors: each costs one page of memory.
func removeExpiredWitnessMarks(directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*"+witnessMarkExtension))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > idleWitnessMarkAge && readWitnessMark(path).Witness == nil {
			_ = os.Remove(path)
		}
	}
}

// storeReport precedes the report. It returns false if an earlier one may remain in the mark.
func (m *witnessMark) storeReport(witness *pb.WitnessReport) bool {
	if m.path == "" || m.writeContent(storedWitness{ClusterID: m.clusterID, Uptime: markdir.GetUptime(), Witness: witness}) == nil {
		return true
	}
	_ = os.Remove(m.path)
	_, err := os.Lstat(m.path)
	return errors.Is(err, fs.ErrNotExist)
}

func (m *witnessMark) writeContent(stored storedWitness) error {
	content, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-*s", witnessMarkSize, content)
	return errors.Join(err, file.Close())
}
