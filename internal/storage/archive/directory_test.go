package archive

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestDamagedManifestIsReportedAndStillStopsItsReplica(t *testing.T) {
	manifest := Manifest{
		FormatVersion: manifestVersion,
		Origin:        Origin{Log: 2, LogName: "payments", Cause: CauseLogRecovery},
		Extents:       map[uint64]store.Extent{0: {End: store.Position{Byte: 100, Offset: 3}}},
	}
	encoded := manifest.encode()
	decoded, err := decodeManifest(encoded)
	require.NoError(t, err)
	require.Equal(t, manifest, decoded)
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		fileSystem := vfs.NewMemFS()
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, vfs.WriteFileAtomic(fileSystem, "/2-1.1.json", damaged))
		directory, err := OpenDirectory(fileSystem, "/")
		require.NoError(t, err)
		require.True(t, directory.Contains("2-1.1"))
		require.Error(t, directory.ListManifests()["2-1.1"].Err, "bit=%d", bit)
		_, err = directory.ReadRecords("2-1.1", 0)
		require.ErrorContains(t, err, "2-1.1.json")
	}
}

func TestManifestOfVersion1IsDecoded(t *testing.T) {
	fields := `{"format_version":1,"log_id":2,"log":"payments","replica_id":3,"cause":"log-recovery","shared_offset":4,` +
		`"extents":null,"checksum":%d}`
	manifest, err := decodeManifest(fmt.Appendf(nil, fields, crc32.ChecksumIEEE(fmt.Appendf(nil, fields, 0))))
	require.NoError(t, err)
	require.Equal(t, Origin{Log: 2, LogName: "payments", Replica: 3, Cause: CauseLogRecovery, SharedOffset: 4}, manifest.Origin)
}

func TestUnknownIDTouchesNoFile(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	require.NoError(t, vfs.CreateDirectory(fileSystem, "/data/store"))
	directory, err := OpenDirectory(fileSystem, "/data/archives")
	require.NoError(t, err)
	for _, id := range []string{"", "2-1.1", "../store"} {
		require.ErrorIs(t, directory.Delete(id), ErrNotFound)
		_, err := directory.ReadRecords(id, 0)
		require.ErrorIs(t, err, ErrNotFound)
	}
	names, err := fileSystem.List("/data")
	require.NoError(t, err)
	require.Equal(t, []string{"store"}, names)
}
