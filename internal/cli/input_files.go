package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/tempfile"
)

// standardInputPath is the file argument that selects standard input.
const standardInputPath = "-"

// inputFiles are a command's file arguments, open for random access.
type inputFiles struct {
	files    []*os.File
	contents []client.File
}

func openInputFiles(paths []string, standardInput io.Reader) (inputs inputFiles, err error) {
	first := slices.Index(paths, standardInputPath)
	if slices.Contains(paths[first+1:], standardInputPath) {
		return inputFiles{}, errors.New("only one file can be standard input (-)")
	}
	for _, path := range paths {
		file, size, err := openSeekable(path, standardInput)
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

// openSeekable opens a file. It first copies a pipe to a temporary file.
func openSeekable(path string, standardInput io.Reader) (*os.File, int64, error) {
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
	if err != nil || info.IsDir() {
		return nil, 0, fmt.Errorf("%s is not a readable file", path)
	}
	return tempfile.CreateFrom(file)
}
