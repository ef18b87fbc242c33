package engine

// The only segment of a log has the zero position in its name. In frame version 1, nothing in that file names its log.

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
)

// checkBothFormats calls prepare with an unconverted and a converted replica. Only the second passes the returned check.
func checkBothFormats(
	t *testing.T, bugID string, appendCount int, prepare func(*testing.T, *singleSegmentReplica) func(require.TestingT),
) {
	for _, isConverted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isConverted=%t", isConverted), func(t *testing.T) {
			r := startReplicaWithoutAStoredHash(t, newHistoryWithExpiredKeys(t, appendCount))
			if isConverted {
				prepare(t, r.convert(t))(t)
			} else {
				knownbug.ExpectFailure(t, bugID, prepare(t, r))
			}
		})
	}
}

func TestSoleSegmentOfAnotherLogIsRefusedWithoutAWAL(t *testing.T) {
	checkBothFormats(t, "foreign-segment", 10, func(t *testing.T, r *singleSegmentReplica) func(require.TestingT) {
		other := startSingleSegmentReplica(t, newHistoryInFormat(t, 2, 100, false))
		content, err := vfs.ReadFile(other.fs, listSegments(t, other.fs)[0])
		require.NoError(t, err)
		file := r.openSegment(t)
		require.NoError(t, file.Truncate(0))
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
		// An error is a refusal too.
		records, _ := r.createArchive(t, false).ReadRecords(archive.FormatID(testLog, 0), 0)
		return func(t require.TestingT) { require.Zero(t, len(records), "foreign records") }
	})
}

func (r *singleSegmentReplica) requireFirstRecord(t require.TestingT) {
	records, err := r.Read(testLog, 0, math.MaxUint64, 1, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, r.history.records[:1], records)
}

func TestFirstRecordsBeforeDamagedContentAreServedWithoutAStoredHash(t *testing.T) {
	checkBothFormats(t, "unlinked-prefix", 200, func(t *testing.T, r *singleSegmentReplica) func(require.TestingT) {
		chunk, err := startUpgradedReplica(t).exportChunk(store.Position{})
		require.NoError(t, err)
		_, err = r.openSegment(t).WriteAt([]byte{^chunk.Frames[chunk.End.Byte-1]}, int64(chunk.End.Byte-1))
		require.NoError(t, err)
		return r.requireFirstRecord
	})
}

func TestFirstRecordsBeforeUnrepairableDamageAreServedWithoutAStoredHash(t *testing.T) {
	checkBothFormats(t, "unlinked-prefix", 200, func(t *testing.T, r *singleSegmentReplica) func(require.TestingT) {
		_, err := r.openSegment(t).WriteAt(make([]byte, vfs.BlockBytes), vfs.BlockBytes)
		require.NoError(t, err)
		_, err = r.Scrub(t.Context(), testLog, iosched.Maintenance)
		require.ErrorIs(t, err, store.ErrCorrupt)
		return r.requireFirstRecord
	})
}

func TestFirstRecordsBeforeDamageAreExportedWithoutAWAL(t *testing.T) {
	checkBothFormats(t, "unlinked-prefix", 200, func(t *testing.T, r *singleSegmentReplica) func(require.TestingT) {
		_, err := r.openSegment(t).WriteAt(make([]byte, vfs.BlockBytes), vfs.BlockBytes)
		require.NoError(t, err)
		archives := r.createArchive(t, false)
		unverified, err := archives.ReadUnverifiedRecords(archive.FormatID(testLog, 0), 0)
		require.NoError(t, err)
		require.Equal(t, r.history.records[0], unverified[0])
		return func(t require.TestingT) {
			records, err := archives.ReadRecords(archive.FormatID(testLog, 0), 0)
			require.NoError(t, err)
			require.Equal(t, r.history.records[0], records[0])
		}
	})
}
