package chunkstore

import (
	"io"

	"github.com/fathom-archive/chunksched/internal/base/pagecache"
)

// PinCached is Pin for a caller that must not wait for the disk. It, OpenTree, View and
// ReadAt fail with pagecache.ErrNotCached instead.
func (s *Store) PinCached(version uint64) (*Pin, error) {
	pin, err := s.addPin(version)
	if err != nil {
		return nil, err
	}
	if pin.reader == nil {
		pin.Release()
		return nil, pagecache.ErrNotCached
	}
	pin.isCachedOnly = true
	return pin, nil
}

func (p *Pin) getFile() io.ReaderAt {
	if p.isCachedOnly {
		return p.reader.file.mapping
	}
	return p.reader.file
}

func (f *trackedFile) mapContents() {
	_ = f.store.TrackOperation(func() error {
		f.mapping = pagecache.Map(f.file)
		return nil
	})
}
