package vfs

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const descriptorRetryInterval = 10 * time.Millisecond

// descriptorRetryFS repeats the calls that need a file descriptor until one is free.
type descriptorRetryFS struct {
	FS
	logger   *slog.Logger
	warnings rate.Sometimes
}

// WithDescriptorRetry returns inner, except that EMFILE and ENFILE delay a call, as a slow disk would, and
// never fail it.
func WithDescriptorRetry(inner FS, logger *slog.Logger) FS {
	return &descriptorRetryFS{FS: inner, logger: logger, warnings: rate.Sometimes{Interval: 10 * time.Second}}
}

func (f *descriptorRetryFS) retryCall(call func() error) error {
	for {
		err := call()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return err
		}
		f.warnings.Do(func() { f.logger.Warn("waiting for a file descriptor; raise the open file limit", "error", err) })
		time.Sleep(descriptorRetryInterval)
	}
}

func (f *descriptorRetryFS) Open(path string, flags Flags) (file File, err error) {
	err = f.retryCall(func() error {
		file, err = f.FS.Open(path, flags)
		return err
	})
	return file, err
}

func (f *descriptorRetryFS) List(directory string) (names []string, err error) {
	err = f.retryCall(func() error {
		names, err = f.FS.List(directory)
		return err
	})
	return names, err
}

func (f *descriptorRetryFS) RemoveAll(path string) error {
	return f.retryCall(func() error { return f.FS.RemoveAll(path) })
}

func (f *descriptorRetryFS) SyncDirectory(directory string) error {
	return f.retryCall(func() error { return f.FS.SyncDirectory(directory) })
}

func (f *descriptorRetryFS) SyncAll(directory string) error {
	return f.retryCall(func() error { return f.FS.SyncAll(directory) })
}
