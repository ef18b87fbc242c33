package virtual

import (
	"encoding/binary"
	"hash/crc32"
	"path/filepath"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/saltmarsh/weir/api/weir/catalog/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// LowerClusterVersion stops all nodes and sets version in their copies of the catalog, which must be current. Version 3
// rises again once all of them run.
func (c *Cluster) LowerClusterVersion(version ids.ClusterVersion) {
	const checksumBytes, headerBytes = 4, 5
	for _, node := range c.Nodes {
		node.Stop()
		path := filepath.Join(DataDirectory, datadir.CatalogFileName)
		content, err := vfs.ReadFile(node.Disk.Files(), path)
		require.NoError(c.t, err)
		state := &catalogv1.State{}
		require.NoError(c.t, proto.Unmarshal(content[headerBytes:], state))
		state.ClusterVersion = uint32(version)
		if version == ids.ClusterVersion1 {
			state.Tombstones = nil
			for _, member := range state.Nodes {
				member.MemoryLimitBytes = 0
				member.KafkaAddress = ""
			}
		}
		content, err = proto.MarshalOptions{}.MarshalAppend(content[:headerBytes], state)
		require.NoError(c.t, err)
		binary.BigEndian.PutUint32(content, crc32.Checksum(content[checksumBytes:], crc32.MakeTable(crc32.Castagnoli)))
		require.NoError(c.t, vfs.WriteFileAtomic(node.Disk.Files(), path, content))
	}
}
