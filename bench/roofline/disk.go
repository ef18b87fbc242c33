//go:build linux

package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// writePattern is how a file is written. An overwrite changes no metadata, so its fdatasync is cheaper.
type writePattern struct {
	isDirect, isOverwrite bool
}

func (p writePattern) String() string {
	mode, extent := "buffered", "growing file"
	if p.isDirect {
		mode = "O_DIRECT"
	}
	if p.isOverwrite {
		extent = "pre-written file"
	}
	return mode + ", " + extent
}

// measureWrites has writerCount goroutines each write writeBytes to its own file and sync, repeatedly.
func measureWrites(options settings, pattern writePattern, writerCount, writeBytes int) (measurement, error) {
	directory, err := os.MkdirTemp(options.dataDirectory, "roofline-")
	if err != nil {
		return measurement{}, err
	}
	defer os.RemoveAll(directory)
	// A mapping is page-aligned, as O_DIRECT requires. Random contents defeat compression and zero detection.
	buffer, err := syscall.Mmap(-1, 0, largeWriteBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return measurement{}, err
	}
	defer func() { _ = syscall.Munmap(buffer) }()
	_, _ = rand.Read(buffer) // It never fails.

	fileBytes := options.fileBytes / largeWriteBytes * largeWriteBytes
	files := make([]*os.File, writerCount)
	for index := range files {
		if files[index], err = createFile(filepath.Join(directory, strconv.Itoa(index)), pattern, buffer, fileBytes); err != nil {
			return measurement{}, err
		}
		defer files[index].Close()
	}
	latencies := make([][]time.Duration, writerCount)
	var writers errgroup.Group
	startTime := time.Now()
	for index, file := range files {
		var position int64
		writers.Go(func() (err error) {
			latencies[index], err = repeatOperation(options.duration, func() error {
				if _, err := file.WriteAt(buffer[:writeBytes], position); err != nil {
					return err
				}
				if position += int64(writeBytes); pattern.isOverwrite {
					position %= fileBytes
				}
				return syscall.Fdatasync(int(file.Fd()))
			})
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return measurement{}, err
	}
	elapsed := time.Since(startTime)
	return summarizeLatencies(slices.Concat(latencies...), writeBytes, elapsed), nil
}

// createFile fills the file with fileBytes, in units of buffer, if pattern overwrites.
func createFile(path string, pattern writePattern, buffer []byte, fileBytes int64) (*os.File, error) {
	flags := os.O_WRONLY | os.O_CREATE | os.O_EXCL
	if pattern.isDirect {
		flags |= syscall.O_DIRECT
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	for position := int64(0); pattern.isOverwrite && position < fileBytes && err == nil; position += int64(len(buffer)) {
		_, err = file.WriteAt(buffer, position)
	}
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("prepare %s: %w", path, err)
	}
	return file, nil
}
