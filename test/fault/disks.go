package fault

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// Patterns of the files in a data directory.
const (
	walPattern     = "node-*/wal/segment-*"
	segmentPattern = "node-*/store/*.seg"
	// indexPattern matches the indexes of growing and of sealed segments.
	indexPattern = "node-*/store/*.[bi][ld][kx]"
)

// EraseDisk empties the data directory of node, which must not be running.
func (r *Run) EraseDisk(node *Node) {
	entries, err := os.ReadDir(node.DataDirectory)
	r.CheckError(err, "list the data directory")
	for _, entry := range entries {
		r.CheckError(os.RemoveAll(filepath.Join(node.DataDirectory, entry.Name())), "erase the data directory")
	}
	r.Note("disk erased", "%s", node.Name)
}

// CopyDisk returns a new directory with a copy of the files of node, which must not be running.
func (r *Run) CopyDisk(node *Node) string {
	backup := r.CreateDirectory(r.Directories[0])
	r.CheckError(os.CopyFS(backup, os.DirFS(node.DataDirectory)), "copy the data directory")
	return backup
}

// RestoreDisk copies backup over the data directory of node, and deletes backup. Like `cp -r`, it keeps the inodes
// of the files that exist, and the files that backup lacks.
func (r *Run) RestoreDisk(node *Node, backup string) {
	r.CheckError(fs.WalkDir(os.DirFS(backup), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := filepath.Join(node.DataDirectory, path)
		if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		content, err := os.ReadFile(filepath.Join(backup, path))
		if err != nil {
			return err
		}
		return os.WriteFile(target, content, 0o600)
	}), "restore the data directory")
	r.CheckError(os.RemoveAll(backup), "delete the copy")
	r.Note("old disk restored", "%s", node.Name)
}

// ListFiles returns the files of node that match pattern and are not empty.
func (r *Run) ListFiles(node *Node, pattern string) (paths []string) {
	matches, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	r.CheckError(err, "list "+pattern)
	for _, path := range matches {
		if info, err := os.Stat(path); err == nil && info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// FlipBit inverts one bit of the file at path, in place. selectOffset returns the byte's offset in content.
func (r *Run) FlipBit(path string, selectOffset func(content []byte) int) {
	content, err := os.ReadFile(path)
	r.CheckError(err, "read the file")
	offset := selectOffset(content)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	r.CheckError(err, "open the file")
	defer func() { _ = file.Close() }()
	_, err = file.WriteAt([]byte{content[offset] ^ 0x10}, int64(offset))
	r.CheckError(err, "flip a bit")
	r.Note("bit flipped", "%s, offset=%d of %d", filepath.Base(path), offset, len(content))
}

// WaitUntilRepaired waits until `weir verify` passes. A call that finds damage also starts its repair.
func (r *Run) WaitUntilRepaired(timeout time.Duration) {
	r.WaitUntil(timeout, "the damage is repaired", func() error {
		output, err := r.RunCommand("verify")
		if err != nil {
			r.Note("weir verify, before the repair", "%s", output[:min(len(output), 300)])
			r.Sleep(time.Second)
		}
		return err
	})
}
