package catalog

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file sets the format of a dataset, and of the additions that name none.

// Short names of the formats; see pb.ChunkFormat.
const (
	formatUnknown = pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED
	formatOpaque  = pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
)

// GetExpectedFormat returns the format of an addition that names none. Before the first chunk is visible, that
// is the format of the first pending one, so that those which follow it are checked against it.
func (d Dataset) GetExpectedFormat() pb.ChunkFormat {
	if _, first, found := d.pendingWithFormat.Min(); found {
		return first.Format()
	}
	return d.format
}

// FindUndetectedFirstVersion returns an earlier version whose detection will set the format of the dataset
// of a pending version, or zero. Until then, the version must not be recorded as opaque, as any mistaken file is.
func (v Version) FindUndetectedFirstVersion() Version {
	if v.phase != Pending || v.Format() != formatUnknown || v.dataset.GetExpectedFormat() != formatUnknown {
		return Version{}
	}
	if _, first, found := v.dataset.pendingWithoutFormat.Min(); found && first.change.id < v.change.id {
		return first
	}
	return Version{}
}

func (c *Catalog) indexPendingFormat(version Version) {
	dataset := version.dataset
	if dataset.format != formatUnknown {
		return
	}
	dataset.pendingWithFormat.Delete(version.id)
	dataset.pendingWithoutFormat.Delete(version.id)
	switch {
	case version.phase != Pending || version.size == 0:
	case version.Format() == formatUnknown:
		dataset.pendingWithoutFormat.Set(version.id, version)
	default:
		dataset.pendingWithFormat.Set(version.id, version)
	}
}

func (c *Catalog) setDatasetFormat(dataset Dataset, format pb.ChunkFormat) {
	if format != formatUnknown && format != dataset.format {
		dataset.format = format
		dataset.pendingWithFormat.Clear()
		dataset.pendingWithoutFormat.Clear()
		c.reportDataset(dataset)
	}
}

func (v Version) getFormatByExtension() pb.ChunkFormat {
	name, _, _ := strings.Cut(v.URL(), "?")
	return format.GetByExtension(name)
}

// resolveFormats sets the format that workers check each addition against. areDetected
// means that the publisher did not state the formats that the additions have.
func (d Dataset) resolveFormats(adds []Version, areDetected bool) error {
	expected := d.GetExpectedFormat()
	// An opaque chunk that may yet be cancelled exempts no other from the checks of its format.
	isProvisionallyOpaque := expected == formatOpaque && !d.hasExplicitFormat && d.visibleBytes == 0 && d.pendingCount > 0
	inherited := expected
	for _, version := range adds {
		if inherited == formatUnknown && version.size > 0 {
			inherited = cmp.Or(version.Format(), version.getFormatByExtension())
		}
	}
	for _, version := range adds {
		// An empty object shows no format, and a move or repair publishes one that is visible already.
		isDetected := areDetected && version.size > 0 && d.findTwin(version).IsZero()
		if version.Format() == formatUnknown && isProvisionallyOpaque {
			version.format, isDetected = packEnum(version.getFormatByExtension()), true
		} else if version.Format() == formatUnknown {
			version.format = packEnum(cmp.Or(inherited, version.getFormatByExtension()))
		}
		if isDetected && inherited != formatUnknown && version.Format() != formatUnknown && version.Format() != inherited {
			return Errorf(Conflict, "%s. Nothing was changed; to publish it, state its format (--format)", version.describeFormatMismatch(inherited))
		}
	}
	return nil
}

func (v Version) describeFormatMismatch(expected pb.ChunkFormat) string {
	return fmt.Sprintf("chunk %d:%d has the format %s, and dataset %q has %s",
		v.start, v.end, format.GetName(v.Format()), v.dataset.name, format.GetName(expected))
}
