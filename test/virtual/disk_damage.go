package virtual

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// FindStoredValue returns the segment file of n that has value, and its offset there. The path is empty if none has.
func (n *Node) FindStoredValue(value []byte) (path string, fileOffset int64) {
	for _, path := range n.Disk.ListFiles("/") {
		if strings.HasSuffix(path, ".seg") {
			contents, _ := vfs.ReadFile(n.Disk.Files(), path) // A file may be removed meanwhile.
			if index := bytes.Index(contents, value); index >= 0 {
				return path, int64(index)
			}
		}
	}
	return "", 0
}

// DamageValue waits until node has written value to a segment file, and flips a bit of it.
func (c *Cluster) DamageValue(node *Node, value []byte) {
	c.t.Helper()
	c.WaitUntil("the value is in a segment", func(context.Context) error {
		path, fileOffset := node.FindStoredValue(value)
		if path == "" {
			return fmt.Errorf("no segment of %s has it", node.Name)
		}
		return node.Disk.FlipBit(path, fileOffset)
	})
}
