package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	temporaryDirectoryName = "temporary"
	temporarySuffix        = ".partial_object"
	// temporaryFileLifetime is the age at which Open removes a temporary file. A Put that still uses it fails.
	temporaryFileLifetime = time.Hour
	copyBufferBytes       = 1 << 20
)

// directoryBackend keeps each object in a file. It writes and syncs a temporary file, and links it to its name, which
// fails if that exists. So processes need no lock, and an object is complete or absent after a power loss.
type directoryBackend struct {
	fileSystem         vfs.FS
	objectDirectory    string
	temporaryDirectory string
	// unsyncedNames has the names whose directory sync has failed. A second sync would prove nothing.
	unsyncedNames sync.Map
}

func newDirectoryBackend(directory string, options Options) (*directoryBackend, error) {
	if options.FileSystem == nil {
		return nil, fmt.Errorf("%w: a directory needs FileSystem", ErrInvalidArgument)
	}
	backend := &directoryBackend{
		fileSystem:         options.FileSystem,
		objectDirectory:    filepath.Join(directory, objectDirectory),
		temporaryDirectory: filepath.Join(directory, temporaryDirectoryName),
	}
	if options.Access == Create {
		if err := vfs.CreateRootDirectory(options.FileSystem, backend.objectDirectory); err != nil {
			return nil, err
		}
	}
	if options.Access != ReadOnly && backend.checkStore() == nil {
		backend.removeExpiredTemporaryFiles()
	}
	return backend, nil
}

// removeExpiredTemporaryFiles removes what crashed processes have left. A failure costs only space.
func (b *directoryBackend) removeExpiredTemporaryFiles() {
	fileNames, _ := b.fileSystem.List(b.temporaryDirectory)
	for _, fileName := range fileNames {
		path := filepath.Join(b.temporaryDirectory, fileName)
		info, err := b.fileSystem.Stat(path)
		if err == nil && strings.HasSuffix(fileName, temporarySuffix) && time.Since(time.Unix(0, info.ModifyTimeNanos)) > temporaryFileLifetime {
			_ = b.fileSystem.Remove(path)
		}
	}
}

// checkStore returns ErrNoStore if the directory is missing, as it is below an empty mount point.
func (b *directoryBackend) checkStore() error {
	info, err := b.fileSystem.Stat(b.objectDirectory)
	if isMissing(err) || (err == nil && !info.IsDirectory) {
		return fmt.Errorf("%w: there is no directory %s", ErrNoStore, b.objectDirectory)
	}
	return markDenial(err)
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func markDenial(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("%w: %w", ErrDenied, err)
	}
	return err
}

func (b *directoryBackend) getPath(name string) string { return filepath.Join(b.objectDirectory, name) }

func (b *directoryBackend) createObject(ctx context.Context, name string, content *io.SectionReader) error {
	if err := b.checkStore(); err != nil {
		return err
	}
	temporaryPath := filepath.Join(b.temporaryDirectory, rand.Text()+temporarySuffix)
	defer func() { _ = b.fileSystem.Remove(temporaryPath) }()
	if err := b.writeTemporaryFile(ctx, temporaryPath, content); err != nil {
		return markDenial(err)
	}
	path := b.getPath(name)
	if err := b.fileSystem.MkdirAll(filepath.Dir(path)); err != nil {
		return markDenial(err)
	}
	linkErr := b.fileSystem.Link(temporaryPath, path)
	if linkErr != nil && !errors.Is(linkErr, fs.ErrExist) {
		return markDenial(linkErr)
	}
	// Another process may have created the file or one of its directories, and not synced it yet.
	if err := b.syncAncestors(name); err != nil {
		return err
	}
	if linkErr != nil {
		return errExists
	}
	return nil
}

func (b *directoryBackend) writeTemporaryFile(ctx context.Context, path string, content *io.SectionReader) (err error) {
	err = b.fileSystem.MkdirAll(b.temporaryDirectory)
	if err != nil {
		return err
	}
	file, err := b.fileSystem.Open(path, vfs.Create)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	buffer := make([]byte, min(content.Size(), copyBufferBytes))
	for offset := int64(0); offset < content.Size(); offset += copyBufferBytes {
		if err := ctx.Err(); err != nil {
			return err
		}
		chunk := buffer[:min(content.Size()-offset, copyBufferBytes)]
		if _, err := io.ReadFull(content, chunk); err != nil {
			return newContentError(err)
		}
		if _, err := file.WriteAt(chunk, offset); err != nil {
			return err
		}
	}
	return file.Sync()
}

// syncAncestors makes the path from objectDirectory to an object durable.
func (b *directoryBackend) syncAncestors(name string) error {
	for path := b.getPath(name); path != b.objectDirectory; path = filepath.Dir(path) {
		if err := b.fileSystem.SyncDirectory(filepath.Dir(path)); err != nil {
			b.unsyncedNames.Store(name, err)
			break
		}
	}
	if err, hasFailed := b.unsyncedNames.Load(name); hasFailed {
		return fmt.Errorf("the name may not be durable, so the object needs another one: %w", err.(error))
	}
	return nil
}

// statObject returns ErrNotFound only if the store is there.
func (b *directoryBackend) statObject(name string) (Info, error) {
	fileInfo, err := b.fileSystem.Stat(b.getPath(name))
	if isMissing(err) || (err == nil && fileInfo.IsDirectory) {
		if err := b.checkStore(); err != nil {
			return Info{}, err
		}
		return Info{}, ErrNotFound
	}
	return newInfo(name, fileInfo), markDenial(err)
}

func newInfo(name string, fileInfo vfs.FileInfo) Info {
	return Info{Name: name, SizeBytes: fileInfo.Size, ModifyTime: time.Unix(0, fileInfo.ModifyTimeNanos)}
}

func (b *directoryBackend) readRange(_ context.Context, name string, offset, lengthBytes int64) ([]byte, Info, error) {
	info, err := b.statObject(name)
	if err != nil {
		return nil, Info{}, err
	}
	start, end := resolveRange(offset, lengthBytes, info.SizeBytes)
	if start >= end {
		return nil, Info{}, ErrInvalidRange
	}
	file, err := b.fileSystem.Open(b.getPath(name), vfs.ReadOnly)
	if err != nil {
		return nil, Info{}, markDenial(err)
	}
	defer file.Close()
	data := make([]byte, end-start)
	if count, err := file.ReadAt(data, start); count < len(data) {
		return nil, Info{}, err
	}
	return data, info, nil
}

func (b *directoryBackend) listPage(ctx context.Context, prefix, startAfter, _ string, pageSize int) (Page, string, error) {
	objects, err := b.appendObjects(ctx, nil, prefix, startAfter, pageSize+1)
	if err != nil {
		return Page{}, "", markDenial(err)
	}
	if err := b.checkStore(); err != nil {
		return Page{}, "", err
	}
	return Page{Objects: objects[:min(len(objects), pageSize)], IsLast: len(objects) <= pageSize}, "", nil
}

// appendObjects appends the objects below prefix, which is empty or ends with a slash, that follow startAfter, until
// there are maxCount.
func (b *directoryBackend) appendObjects(ctx context.Context, objects []Info, prefix, startAfter string, maxCount int) ([]Info, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	fileNames, err := b.fileSystem.List(b.getPath(prefix))
	if err != nil && !isMissing(err) {
		return nil, err
	}
	for _, fileName := range fileNames {
		if len(objects) == maxCount {
			break
		}
		name := prefix + fileName
		isBeforeStart := name < startAfter && !strings.HasPrefix(startAfter, name+"/")
		if isBeforeStart || !isValidName(name) {
			continue
		}
		fileInfo, err := b.fileSystem.Stat(b.getPath(name))
		switch {
		case isMissing(err): // It was deleted meanwhile.
		case err != nil:
			return nil, err
		case fileInfo.IsDirectory:
			objects, err = b.appendObjects(ctx, objects, name+"/", startAfter, maxCount)
			if err != nil {
				return nil, err
			}
		case name > startAfter:
			objects = append(objects, newInfo(name, fileInfo))
		}
	}
	return objects, nil
}

// deleteObject leaves empty directories, because their removal would race with another process's createObject.
func (b *directoryBackend) deleteObject(_ context.Context, name string) error {
	path := b.getPath(name)
	_, err := b.statObject(name)
	if err == nil {
		err = markDenial(b.fileSystem.Remove(path))
	}
	if err != nil && !errors.Is(err, ErrNotFound) && !isMissing(err) {
		return err
	}
	// If the file was missing, its removal by another process may not be durable yet.
	if err := b.fileSystem.SyncDirectory(filepath.Dir(path)); !isMissing(err) {
		return err
	}
	return nil
}

func (b *directoryBackend) close() {}
