package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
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
	// copyBufferBytes is the unit of progress.
	copyBufferBytes = 256 << 10
	// directoryCommitBytesPerSecond is low, because a network file system sends a whole file during its sync.
	directoryCommitBytesPerSecond = 64 << 10
)

// directoryBackend keeps each object in a file. It writes and syncs a temporary file, and links it to its name, which
// fails if that exists. So processes need no lock, and an object is complete or absent after a power loss.
type directoryBackend struct {
	fileSystem         vfs.FS
	objectDirectory    string
	temporaryDirectory string
	// unsyncedNames has the names whose directory sync has failed. A second sync proves nothing until rewriteObject.
	unsyncedNames sync.Map
}

func newDirectoryBackend(directory string, options Options) (*directoryBackend, error) {
	if options.FileSystem == nil {
		return nil, fmt.Errorf("%w: a directory needs FileSystem", ErrInvalidArgument)
	}
	return &directoryBackend{
		fileSystem:         options.FileSystem,
		objectDirectory:    filepath.Join(directory, objectDirectory),
		temporaryDirectory: filepath.Join(directory, temporaryDirectoryName),
	}, nil
}

func (b *directoryBackend) prepareWrites(ctx context.Context, access Access) error {
	if access == Create {
		if err := vfs.CreateRootDirectory(b.fileSystem, b.objectDirectory); err != nil {
			return err
		}
	}
	if b.checkStore() == nil {
		b.removeExpiredTemporaryFiles(ctx)
	}
	return nil
}

func (b *directoryBackend) computeCommitTime(sizeBytes int64) time.Duration {
	return time.Duration(sizeBytes) * time.Second / directoryCommitBytesPerSecond
}

// recoverFromStall is false, because another attempt would only block another thread.
func (b *directoryBackend) recoverFromStall() bool { return false }

// finishStep records the progress of a request, and fails if nobody waits for it any more.
func finishStep(ctx context.Context) error {
	getProgress(ctx).stepCount.Add(1)
	return ctx.Err()
}

// removeExpiredTemporaryFiles removes what crashed processes have left. A failure costs only space.
func (b *directoryBackend) removeExpiredTemporaryFiles(ctx context.Context) {
	fileNames, _ := b.fileSystem.List(b.temporaryDirectory)
	for _, fileName := range fileNames {
		if finishStep(ctx) != nil {
			return
		}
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
	temporaryPath := b.createTemporaryPath()
	defer func() { _ = b.fileSystem.Remove(temporaryPath) }()
	if err := b.writeTemporaryFile(ctx, temporaryPath, content); err != nil {
		return markDenial(err)
	}
	path := b.getPath(name)
	if err := b.fileSystem.MkdirAll(filepath.Dir(path)); err != nil {
		return markDenial(err)
	}
	if err := finishStep(ctx); err != nil {
		return err
	}
	// A failure that is recorded later may concern the entry that this call creates.
	failure, hasFailed := b.unsyncedNames.Load(name)
	linkErr := b.fileSystem.Link(temporaryPath, path)
	if linkErr != nil && !errors.Is(linkErr, fs.ErrExist) {
		return markDenial(linkErr)
	}
	if hasFailed && linkErr != nil {
		if err := b.rewriteObject(ctx, path); err != nil {
			return markDenial(err)
		}
	}
	b.unsyncedNames.CompareAndDelete(name, failure)
	// Another process may have created the file or one of its directories, and not synced it yet.
	if err := b.syncAncestors(ctx, name); err != nil {
		return err
	}
	if linkErr != nil {
		return errExists
	}
	return nil
}

func (b *directoryBackend) createTemporaryPath() string {
	return filepath.Join(b.temporaryDirectory, rand.Text()+temporarySuffix)
}

// rewriteObject atomically replaces the file at path with a copy. That is a new change of its directory, which the next sync must write.
func (b *directoryBackend) rewriteObject(ctx context.Context, path string) error {
	file, err := b.fileSystem.Open(path, vfs.ReadOnly)
	if err != nil {
		return err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if err != nil {
		return err
	}
	temporaryPath := b.createTemporaryPath()
	defer func() { _ = b.fileSystem.Remove(temporaryPath) }()
	if err := b.writeTemporaryFile(ctx, temporaryPath, io.NewSectionReader(file, 0, sizeBytes)); err != nil {
		return err
	}
	return b.fileSystem.Rename(temporaryPath, path)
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
		if err := finishStep(ctx); err != nil {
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
func (b *directoryBackend) syncAncestors(ctx context.Context, name string) error {
	for path := b.getPath(name); path != b.objectDirectory; path = filepath.Dir(path) {
		if err := finishStep(ctx); err != nil {
			return err
		}
		if err := b.fileSystem.SyncDirectory(filepath.Dir(path)); err != nil {
			b.unsyncedNames.Store(name, &err)
			break
		}
	}
	if err, hasFailed := b.unsyncedNames.Load(name); hasFailed {
		return fmt.Errorf("the name may not be durable: %w", *err.(*error))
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

func (b *directoryBackend) readRange(ctx context.Context, name string, offset, lengthBytes int64) ([]byte, Info, error) {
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
	for chunk := range slices.Chunk(data, copyBufferBytes) {
		if err := finishStep(ctx); err != nil {
			return nil, Info{}, err
		}
		if count, err := file.ReadAt(chunk, start); count < len(chunk) {
			return nil, Info{}, err
		}
		start += int64(len(chunk))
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
		if err := finishStep(ctx); err != nil {
			return nil, err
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
func (b *directoryBackend) deleteObject(ctx context.Context, name string) error {
	path := b.getPath(name)
	_, err := b.statObject(name)
	if err == nil {
		err = finishStep(ctx)
	}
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
