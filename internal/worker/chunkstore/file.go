package chunkstore

import (
	"os"

	"github.com/fathom-archive/chunksched/internal/base/directio"
)

// trackedFile passes each read and write through TrackOperation.
type trackedFile struct {
	store *Store
	file  *os.File
}

func (s *Store) openFile(path string, flags int) (*trackedFile, error) {
	tracked := &trackedFile{store: s}
	err := s.TrackOperation(func() (err error) {
		tracked.file, err = os.OpenFile(path, flags, fileMode)
		return err
	})
	if err != nil {
		return nil, err
	}
	return tracked, nil
}

func (f *trackedFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.transferBytes((*os.File).ReadAt, data, offset)
}

func (f *trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeBytes((*os.File).WriteAt, data, offset)
}

func (f *trackedFile) readDirect(data []byte, offset int64) (int, error) {
	return f.transferBytes(directio.ReadAt, data, offset)
}

func (f *trackedFile) writeDirect(data []byte, offset int64) (int, error) {
	return f.writeBytes(directio.WriteAt, data, offset)
}

func (f *trackedFile) writeBytes(write func(*os.File, []byte, int64) (int, error), data []byte, offset int64) (int, error) {
	if err := f.store.checkWriteSpace(len(data)); err != nil {
		return 0, err
	}
	return f.transferBytes(write, data, offset)
}

func (f *trackedFile) transferBytes(transfer func(*os.File, []byte, int64) (int, error), data []byte, offset int64) (count int, err error) {
	err = f.store.TrackOperation(func() error {
		count, err = transfer(f.file, data, offset)
		return err
	})
	return count, err
}

func (f *trackedFile) getSize() (size int64, err error) {
	err = f.store.TrackOperation(func() error {
		info, err := f.file.Stat()
		if err == nil {
			size = info.Size()
		}
		return err
	})
	return size, err
}

func (f *trackedFile) Sync() error { return f.store.TrackOperation(f.file.Sync) }

func (f *trackedFile) Close() error { return f.store.TrackOperation(f.file.Close) }
