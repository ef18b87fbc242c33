package sweep

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	largeLog         = "large"
	largeRecordBytes = 128 << 10
	largeRecordCount = 48
	// maxLargeFileCases bounds the damages of one large file.
	maxLargeFileCases = 40
)

func makeLargeValue(offset uint64) []byte {
	return bytes.Repeat([]byte{byte(offset + 1)}, largeRecordBytes)
}

// fillLargeLog uses several WAL segments. Retention seals the log's first store segment, which gives it an index file.
func (s *scenario) fillLargeLog() {
	settings := &weirv1.LogSettings{RetentionBytes: (largeRecordCount - 8) * largeRecordBytes}
	request := &weirv1.CreateLogsRequest{Names: []string{largeLog}, ReplicaCount: 3, Settings: settings}
	_, err := s.leader.Admin.CreateLogs(s.t.Context(), request)
	require.NoError(s.t, err)
	for offset := range uint64(largeRecordCount) {
		if offset == largeRecordCount-1 {
			time.Sleep(checkpointDelay)
		}
		records := []*weirv1.Record{{Value: makeLargeValue(offset)}}
		_, err := s.leader.Logs.Append(s.t.Context(), &weirv1.AppendRequest{Log: largeLog, Records: records})
		require.NoError(s.t, err)
	}
}

// requireLargeLog reads each retained record by its offset from the replica on target.
func (s *scenario) requireLargeLog() {
	s.leader.Start()
	s.WaitUntil("the target leads", func(ctx context.Context) error {
		_, err := s.target.Admin.TransferLeader(ctx, &weirv1.TransferLeaderRequest{
			Log: largeLog, ToNode: s.target.Name,
		})
		return err
	})
	for offset := uint64(8); offset < largeRecordCount; offset++ {
		response, err := s.target.Logs.Read(s.t.Context(), &weirv1.ReadRequest{Log: largeLog, From: &offset, Limit: 1})
		require.NoError(s.t, err)
		require.True(s.t, bytes.Equal(makeLargeValue(offset), response.Records[0].Value), "offset=%d", offset)
	}
}

// listLargeFileCases returns damages for the index files and the WAL segments that hold records of largeLog.
func listLargeFileCases(t *testing.T, o outage) (cases []damageCase) {
	runScenario(t, virtual.Options{}, func(s *scenario) {
		s.fillLargeLog()
		s.beginOutage(o)
		countByDirectory := map[string]int{}
		for _, path := range s.target.Disk.ListFiles(virtual.DataDirectory) {
			content, err := vfs.ReadFile(s.target.Disk.Files(), path)
			require.NoError(s.t, err)
			directory := filepath.Base(filepath.Dir(path))
			usedBytes := len(bytes.TrimRight(content, "\x00"))
			isIndex := directory == "store" && !strings.HasSuffix(path, ".seg") && usedBytes > 0
			if !isIndex && (directory != "wal" || usedBytes < largeRecordBytes) {
				continue
			}
			countByDirectory[directory]++
			damages := listDamages(content)
			firstFlip := slices.IndexFunc(damages, func(d damage) bool { return d.name == "flip-0" })
			s.t.Logf("file=%s sizeBytes=%d", formatFileName(path), len(content))
			for index, damage := range damages {
				if index <= firstFlip || index%(len(damages)/maxLargeFileCases|1) == 0 {
					cases = append(cases, damageCase{formatFileName(path), damage})
				}
			}
		}
		require.Greater(s.t, countByDirectory["wal"], 2)
		require.Positive(s.t, countByDirectory["store"])
	})
	return cases
}

func TestDamageOfIndexFilesAndOlderWALSegments(t *testing.T) {
	sweepDamage(t, listLargeFileCases, func(s *scenario, o outage, c damageCase) {
		s.fillLargeLog()
		s.runOutage(o, c)
		s.requireLargeLog()
	})
}
