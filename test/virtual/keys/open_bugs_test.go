package keys

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestKeyFilesWithDamageInDifferentBlocksRepairEachOther(t *testing.T) {
	runWithLog(t, virtual.Options{}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		// These keys fill more than three blocks of one file.
		for range 20 {
			l.storeKeys()
		}
		l.storeTrimmedKeys()
		for index, node := range l.Nodes {
			node.Stop()
			paths := listFiles(node, ".keyindex")
			require.Len(t, paths, 1)
			require.NoError(t, node.Disk.FlipBit(paths[0], int64(index*vfs.BlockBytes+20)))
		}
		for _, node := range l.Nodes {
			node.Start()
		}
		l.FindLeader(logName)
		_, err := l.Admin().Verify(t.Context(), &weirv1.VerifyRequest{}) // Each replica reads its damaged block.
		require.NoError(t, err)
		time.Sleep(time.Minute)
		_, err = l.Client.Append(t.Context(), logName, client.Record{})
		require.NoError(t, err)
		_, err = l.Client.AppendBatch(t.Context(), logName, buildBatch(0))
		knownbug.ExpectFailure(t, "confirm-11", func(t require.TestingT) { require.NoError(t, err) })
	})
}
