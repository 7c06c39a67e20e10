package frozen

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file sets the format of a dataset, and of the additions that name none.

// resolveFormat returns the format that workers check a new version against.
func (v *Version) resolveFormat() pb.ChunkFormat {
	return cmp.Or(v.declaredFormat, v.Dataset.Format, v.getFormatByExtension())
}

func (v *Version) getFormatByExtension() pb.ChunkFormat {
	name, _, _ := strings.Cut(v.URL, "?")
	return getFormatOfName(name)
}

// hasProvisionalFormat reports whether the next chunk to become visible sets the format.
func (d *Dataset) hasProvisionalFormat() bool { return !d.hasExplicitFormat && d.VisibleBytes == 0 }

// findFirstPendingVersion returns the first submitted of the dataset's pending head versions with bytes, or nil.
func (s *State) findFirstPendingVersion(dataset *Dataset) *Version {
	cache := &dataset.firstPending
	if cache.lastChange != s.lastChange || cache.pendingCount != s.pendingChanges.Len() {
		*cache = firstPendingCache{s.lastChange, s.pendingChanges.Len(), s.scanPendingVersions(dataset)}
	}
	return cache.version
}

// firstPendingCache is valid until a change is submitted or ends. Each waiting version needs it in each cycle.
type firstPendingCache struct {
	lastChange   uint64
	pendingCount int
	version      *Version
}

func (s *State) scanPendingVersions(dataset *Dataset) *Version {
	for change := range s.PendingChanges() {
		if change.Dataset != dataset {
			continue
		}
		for _, version := range change.Adds {
			if current, _ := dataset.head.Get(version.Start); current == version && version.Size > 0 {
				return version
			}
		}
	}
	return nil
}

// FindUndetectedFirstVersion returns an earlier version whose detection will set the format of the dataset
// of a pending version, or nil. Until then, version must not be recorded as opaque, as any mistaken file is.
func (s *State) FindUndetectedFirstVersion(version *Version) *Version {
	if !s.HasVersion3() || version.Phase != Pending || version.Format != formatUnknown || version.Dataset.Format != formatUnknown || s.IsAdoptionOnly(version.Change) {
		return nil
	}
	if first := s.findFirstPendingVersion(version.Dataset); first != nil && first.Change.ID < version.Change.ID && first.Format == formatUnknown {
		return first
	}
	return nil
}

func (s *State) setDatasetFormat(dataset *Dataset, format pb.ChunkFormat) {
	if format != formatUnknown && format != dataset.Format {
		dataset.Format = format
		s.takeNumber()
	}
}

// adoptFirstFormat gives a dataset without visible bytes the format of a version that
// is about to become visible.
func (s *State) adoptFirstFormat(version *Version) {
	if s.HasVersion2() && version.Dataset.VisibleBytes == 0 && version.Size > 0 && (!s.HasVersion3() || !version.Dataset.hasExplicitFormat) {
		s.setDatasetFormat(version.Dataset, version.Format)
	}
}

// adoptDeclaredFormat gives a dataset of command version 1 the format of its rows. An
// opaque chunk is no evidence, because it may have been published by mistake.
func (s *State) adoptDeclaredFormat(dataset *Dataset) {
	for version := range dataset.iterateHead(math.MinInt64, math.MaxInt64) {
		if version.Size > 0 && version.Format != formatUnknown && version.Format != formatOpaque {
			s.setDatasetFormat(dataset, version.Format)
			return
		}
	}
}

// adoptPendingFormat gives a dataset without a format that of a new change's first chunk,
// so that the chunks which follow it are checked against it before it is visible.
func (s *State) adoptPendingFormat(change *Change) {
	if !s.HasVersion3() || change.Dataset.Format != formatUnknown {
		return
	}
	if index := slices.IndexFunc(change.Adds, func(version *Version) bool { return version.Size > 0 && version.Format != formatUnknown }); index >= 0 {
		s.setDatasetFormat(change.Dataset, change.Adds[index].Format)
		for _, version := range change.Adds {
			if change.reverts == 0 {
				version.Format = version.resolveFormat()
			}
		}
	}
}

// resetDetectedFormat follows an abort, which may have withdrawn the chunk that set the format.
func (s *State) resetDetectedFormat(dataset *Dataset) {
	if !dataset.hasProvisionalFormat() || dataset.Format == formatUnknown {
		return
	}
	format := formatUnknown
	for version := range dataset.iterateHead(math.MinInt64, math.MaxInt64) {
		if version.Size == 0 {
			continue
		}
		if version.Format == dataset.Format {
			return
		}
		format = cmp.Or(format, version.Format)
	}
	dataset.Format = format
	s.takeNumber()
}

func (v *Version) describeFormatMismatch() string {
	return fmt.Sprintf("chunk %d:%d has the format %s, and dataset %q has %s",
		v.Start, v.End, getFormatName(v.Format), v.Dataset.Name, getFormatName(v.Dataset.Format))
}

func getFormatOfName(name string) pb.ChunkFormat {
	return map[string]pb.ChunkFormat{".jsonl": formatJSONLines, ".ndjson": formatJSONLines, ".parquet": formatParquet}[strings.ToLower(path.Ext(name))]
}

func getFormatName(format pb.ChunkFormat) string {
	return cmp.Or(map[pb.ChunkFormat]string{formatJSONLines: "jsonl", formatParquet: "parquet", formatOpaque: "opaque"}[format], "auto")
}
