package fencing

import (
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/virtual"
)

// removeEntries removes the files and directories of a stopped node whose whole name matches pattern.
func (f fixture) removeEntries(node *virtual.Node, pattern string) {
	matcher, files := regexp.MustCompile("^("+pattern+")$"), node.Disk.Files()
	for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
		for ; path != virtual.DataDirectory; path = filepath.Dir(path) {
			if matcher.MatchString(filepath.Base(path)) {
				require.NoError(f.t, files.RemoveAll(path))
			}
		}
	}
	require.NoError(f.t, files.SyncAll("/"))
}

func TestMajorityWithoutItsWALsAcknowledgesNothing(t *testing.T) {
	for _, pattern := range []string{"wal|store", "wal|store|keys", "wal|store|keys|identity.stamp|clean-stop", "wal|store|keys|catalog.*"} {
		for event, stopNode := range map[string]func(*virtual.Node){"crash": (*virtual.Node).Kill, "stop": (*virtual.Node).Stop} {
			t.Run(event+"/"+pattern, func(t *testing.T) {
				t.Parallel()
				runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
					for _, node := range f.Nodes {
						stopNode(node)
					}
					for _, node := range f.Nodes[1:] {
						f.removeEntries(node, pattern)
						node.Start()
					}
					time.Sleep(healTime)
					require.Error(t, f.tryAppend(f.Nodes[1], testLog, "conflicting"))

					for _, node := range f.Nodes[1:] {
						node.Stop()
					}
					f.Nodes[0].Start()
					f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
					values, err := f.readValues(f.Nodes[0], testLog)
					require.NoError(t, err)
					require.Equal(t, []string{"shared"}, values)
				})
			})
		}
	}
}
