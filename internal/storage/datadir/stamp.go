package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// A stamp has a line for itself, for identity.json and for each file of the WAL. Package migrate converts version 1.
const stampFormatVersion = 2

// The names that package node and package wal use in a node's subdirectory.
const (
	walDirectoryName    = "wal"
	WALMetadataFileName = "metadata"
)

// stampedFile is identity.json or a file of the WAL.
type stampedFile struct {
	// name is relative to the data directory.
	name string
	vfs.FileInfo
}

// formatLine returns the file's line of the stamp. A line needs no checksum, because a damaged one matches no file.
func (f stampedFile) formatLine() string {
	return fmt.Sprintf("inode=%d ctime=%d %s\n", f.Inode, f.ChangeTimeNanos, f.name)
}

// mayBeOwnChange reports whether the running node can have made the last change of f. A write leaves both times equal,
// but an allocation need not. A restore that empties a used segment shows in the end marker's contents or times.
func (d *Directory) mayBeOwnChange(f stampedFile) bool {
	isWrittenOnce := f.name == IdentityFileName || filepath.Base(f.name) == WALMetadataFileName
	return !isWrittenOnce && (f.ChangeTimeNanos == f.ModifyTimeNanos || d.isUnwritten(f))
}

// isUnwritten reports whether the first block of f, which the node writes first, holds only zeros.
func (d *Directory) isUnwritten(f stampedFile) bool {
	file, err := d.fileSystem.Open(d.JoinPath(f.name), vfs.ReadOnly|vfs.NoReadahead)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	block := make([]byte, min(f.Size, vfs.BlockBytes))
	count, _ := file.ReadAt(block, 0)
	return count == len(block) && !slices.ContainsFunc(block, func(value byte) bool { return value != 0 })
}

// listStampedFiles returns identity.json, followed by the files of the WAL of diskID.
func (d *Directory) listStampedFiles(diskID string) ([]stampedFile, error) {
	identityInfo, err := d.fileSystem.Stat(d.JoinPath(IdentityFileName))
	if err != nil {
		return nil, err
	}
	files := []stampedFile{{IdentityFileName, identityInfo}}
	walDirectory := filepath.Join(nodeDirectoryPrefix+diskID, walDirectoryName)
	names, err := d.fileSystem.List(d.JoinPath(walDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		name = filepath.Join(walDirectory, name)
		info, err := d.fileSystem.Stat(d.JoinPath(name))
		if errors.Is(err, fs.ErrNotExist) {
			continue // An open WAL removes surplus segments.
		} else if err != nil {
			return nil, err
		}
		files = append(files, stampedFile{name, info})
	}
	return files, nil
}

// SaveStamp declares the present state of the files of diskID explained. After CheckRollback has found evidence, the
// caller must first have recorded that elsewhere. A failure can only make a later CheckRollback find evidence.
func (d *Directory) SaveStamp(diskID string) error {
	return d.SavePartialStamp(diskID, func(string, vfs.FileInfo) bool { return true })
}

// SavePartialStamp is SaveStamp for the files for which isExplained holds. name is relative to the data directory.
func (d *Directory) SavePartialStamp(diskID string, isExplained func(name string, info vfs.FileInfo) bool) error {
	files, err := d.listStampedFiles(diskID)
	if err != nil {
		return err
	}
	return d.replaceSelfDescribingFile(stampFileName, func(self vfs.FileInfo) string {
		lines := []string{formatStampHeader(self)}
		for _, file := range files {
			if isExplained(file.name, file.FileInfo) {
				lines = append(lines, file.formatLine())
			}
		}
		return strings.Join(lines, "")
	})
}

func formatStampHeader(self vfs.FileInfo) string {
	return fmt.Sprintf("v%d inode=%d btime=%d\n", stampFormatVersion, self.Inode, self.BirthTimeNanos)
}

// LoadStamp returns the content and the attributes of the stamp.
func (d *Directory) LoadStamp() (string, vfs.FileInfo, error) {
	stamp, err := d.readFile(stampFileName)
	if err != nil {
		return "", vfs.FileInfo{}, err
	}
	info, err := d.fileSystem.Stat(d.JoinPath(stampFileName))
	return string(stamp), info, err
}

// checkStamp returns an error unless the node's own writes explain every change since SaveStamp.
func (d *Directory) checkStamp(diskID string) error {
	stamp, stampInfo, err := d.LoadStamp()
	if err != nil {
		return err
	}
	files, err := d.listStampedFiles(diskID)
	if err != nil {
		return err
	}
	lines := slices.Collect(strings.Lines(stamp))
	switch {
	case !slices.Contains(lines, formatStampHeader(stampInfo)):
		return fmt.Errorf("%s is damaged, or is not the file that the node created", d.JoinPath(stampFileName))
	case len(lines) == 2:
		// The stamp lists only identity.json, so it precedes the creation of the WAL.
		lines = append(lines, listMetadataLines(files)...)
	}
	for _, file := range files {
		if !slices.Contains(lines, file.formatLine()) && !d.mayBeOwnChange(file) {
			return fmt.Errorf("another program has changed the content or attributes of %s", d.JoinPath(file.name))
		}
	}
	return nil
}

// listMetadataLines returns the line of the WAL's metadata file, if files has it.
func listMetadataLines(files []stampedFile) (lines []string) {
	for _, file := range files {
		if filepath.Base(file.name) == WALMetadataFileName {
			lines = append(lines, file.formatLine())
		}
	}
	return lines
}
