package engine

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestCheckpointsAndLookupsHaveGroupFiltersBuilt(t *testing.T) {
	const entryCount, groupBytes, minFilterCount = 3000, 32 << 10, 8
	fs, h := vfs.NewMemFS(), newHistoryInFormat(t, 1, entryCount, true)
	n := startNodeWithOptions(t, "/wal", Options{FS: fs, Directory: storePath, GroupBytes: groupBytes})
	n.open(testLog)
	for index := uint64(100); index <= entryCount; index += 100 {
		n.applyUpTo(testLog, h, index)
		n.waitForTrim()
	}
	listFilters := func() []string {
		return slices.DeleteFunc(listFiles(t, fs), func(name string) bool { return filepath.Ext(name) != ".filter" })
	}
	waitForFilters := func() {
		require.Eventually(t, func() bool {
			return len(listFilters()) >= minFilterCount && !n.findView(testLog).store.MayNeedGroupFilter()
		}, waitTimeout, time.Millisecond)
	}
	waitForFilters()
	for _, name := range listFilters()[:minFilterCount] {
		require.NoError(t, fs.Remove(filepath.Join(storePath, name)))
	}
	records, err := n.LookupKey(testLog, []byte("absent"), math.MaxUint64, 1, 1)
	require.NoError(t, err)
	require.Empty(t, records)
	waitForFilters()
	n.requireHistory(testLog, h)
}
