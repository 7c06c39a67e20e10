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
		return (*cachedFile)(p.reader.file)
	}
	return p.reader.file
}

// cachedFile reads only from the page cache. A miss is no failure of the disk, but a read that hangs is.
type cachedFile trackedFile

func (f *cachedFile) ReadAt(data []byte, offset int64) (count int, err error) {
	_ = f.store.TrackOperation(func() error {
		count, err = pagecache.ReadAt(f.file, data, offset)
		return nil
	})
	return count, err
}
