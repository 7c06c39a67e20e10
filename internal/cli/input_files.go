package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// standardInputPath is the file argument that selects standard input.
const standardInputPath = "-"

// inputFiles are a command's file arguments, open for random access.
type inputFiles struct {
	files    []*os.File
	contents []client.File
}

// openInputFiles calls getDataset for the indexes of the first directory.
func openInputFiles(
	ctx context.Context,
	paths []string,
	standardInput io.Reader,
	getDataset func() (*pb.Dataset, error),
) (inputs inputFiles, err error) {
	getDataset = sync.OnceValues(getDataset)
	first := slices.Index(paths, standardInputPath)
	if slices.Contains(paths[first+1:], standardInputPath) {
		return inputFiles{}, errors.New("only one file can be standard input (-)")
	}
	for _, path := range paths {
		var size int64
		file, err := readUntilCancelled(ctx, path, func(path string) (file *os.File, err error) {
			file, size, err = openSeekable(ctx, path, standardInput, getDataset)
			return file, err
		})
		if err != nil {
			inputs.close()
			return inputFiles{}, err
		}
		inputs.files = append(inputs.files, file)
		inputs.contents = append(inputs.contents, io.NewSectionReader(file, 0, size))
	}
	return inputs, nil
}

func (i inputFiles) close() {
	for _, file := range i.files {
		_ = file.Close()
	}
}

func (i inputFiles) containsFile(other os.FileInfo) bool {
	return slices.ContainsFunc(i.files, func(file *os.File) bool {
		info, err := file.Stat()
		return err == nil && os.SameFile(info, other)
	})
}

// openSeekable opens a file. It first copies a pipe, or packs the tables of a directory, to a temporary file.
func openSeekable(
	ctx context.Context,
	path string,
	standardInput io.Reader,
	getDataset func() (*pb.Dataset, error),
) (*os.File, int64, error) {
	if path == standardInputPath {
		return tempfile.CreateFrom(standardInput)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		return file, info.Size(), nil
	}
	defer file.Close()
	if err != nil {
		return nil, 0, fmt.Errorf("%s is not a readable file", path)
	}
	if !info.IsDir() {
		return tempfile.CreateFrom(file)
	}
	dataset, err := getDataset()
	if err != nil {
		return nil, 0, err
	}
	packed, size, err := client.PackTables(os.DirFS(path), client.WithIndexes(ctx, dataset))
	if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", path, err)
	}
	return packed, size, nil
}

// readUntilCancelled abandons read when ctx ends, because nothing interrupts a blocked open
// or read of a pipe. The command then exits, which releases what read holds.
func readUntilCancelled[T any](ctx context.Context, path string, read func(path string) (T, error)) (T, error) {
	var result, zero T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = read(path)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, fmt.Errorf("the input %s has not ended, and nothing was changed: %w", path, ctx.Err())
	}
}
