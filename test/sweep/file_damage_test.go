package sweep

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const (
	// smallFileBytes is the most content of a file in which every byte is flipped.
	smallFileBytes = 1024
	// failoverDuration outlasts the elections after a restart.
	failoverDuration = 3 * time.Second
	// minorityDuration is how long the damaged and the lagging replica run without the leader.
	minorityDuration = 10 * time.Second
)

// outage is the state of the cluster in which a file is damaged.
type outage struct {
	isCleanStop bool
	// isLeaderDown also means that the third replica lacks the last appends.
	isLeaderDown bool
}

var outages = []outage{{false, false}, {false, true}, {true, false}, {true, true}}

func (o outage) String() string {
	return fmt.Sprintf("clean=%t,leaderDown=%t", o.isCleanStop, o.isLeaderDown)
}

// beginOutage stops the target, and returns a copy of its disk from before acknowledged appends and catalog changes.
func (s *scenario) beginOutage(o outage) (backup *disk.Disk) {
	s.CreateLogs(3, "deleted")
	time.Sleep(checkpointDelay)
	if o.isLeaderDown {
		// It must not witness a WAL position beyond that of the backup, which would expose every restore.
		s.third.Kill()
	}
	if o.isCleanStop {
		s.target.Stop()
	}
	backup = s.target.Disk.Clone()
	s.target.Start()
	time.Sleep(failoverDuration)
	_, err := s.leader.Admin.DeleteLog(s.t.Context(), &weirv1.DeleteLogRequest{Name: "deleted"})
	require.NoError(s.t, err)
	s.appendRecords(s.leader, 2)
	time.Sleep(checkpointDelay)
	s.appendRecords(s.leader, 2)
	if o.isLeaderDown {
		s.leader.Kill()
	}
	if o.isCleanStop {
		s.target.Stop()
	}
	s.target.Kill()
	return backup
}

func (s *scenario) endOutage(o outage) {
	s.target.Start()
	s.third.Start()
	if o.isLeaderDown {
		// The log may wait for the leader. If it does not, it must have every record.
		if s.tryAppend(s.third, minorityDuration) == nil {
			s.t.Log("the log was available without its former leader")
		}
		s.leader.Start()
	}
	s.requireRecovery()
}

// damage changes the file at path. backup is an earlier state of files.
type damage struct {
	name  string
	apply func(files, backup *vfs.MemFS, path string) error
}

var randomIDPattern = regexp.MustCompile(`[0-9a-f]{12,}`)

// formatFileName returns a name for the file at path that is the same in every cluster.
func formatFileName(path string) string {
	name := randomIDPattern.ReplaceAllString(strings.TrimPrefix(path, virtual.DataDirectory+"/"), "ID")
	return strings.ReplaceAll(name, "/", ":")
}

// listFlipOffsets returns every byte of a small file. Of a large one it returns the first, middle and last byte that
// each block uses. Both include the first byte of each used block's padding.
func listFlipOffsets(content []byte) []int {
	var all, sample []int
	for start := 0; start < len(content); start += vfs.BlockBytes {
		block := content[start:min(start+vfs.BlockBytes, len(content))]
		usedBytes := len(strings.TrimRight(string(block), "\x00"))
		if len(content) <= smallFileBytes {
			usedBytes = len(content)
		}
		if usedBytes == 0 && start > 0 {
			continue
		}
		for index := range min(usedBytes+1, len(block)) {
			all = append(all, start+index)
			if index == 0 || index == usedBytes/2 || index >= usedBytes-1 {
				sample = append(sample, start+index)
			}
		}
	}
	if len(all) <= smallFileBytes {
		return all
	}
	return sample
}

// listDamages returns the damages for a file with about the given content; a file differs a little between runs.
func listDamages(content []byte) []damage {
	damages := []damage{
		{"remove", func(files, _ *vfs.MemFS, path string) error { return files.Remove(path) }},
		{"restore", func(files, backup *vfs.MemFS, path string) error {
			return errors.Join(files.Remove(path), copyWithTime(files, backup, path))
		}},
		{"restore-in-place", copyWithTime},
		{"overwrite-with-old-content", copyContent},
		{"eio", func(files, _ *vfs.MemFS, path string) error {
			return files.SetUnreadable(path, 0, int64(len(content)))
		}},
	}
	usedBytes := len(strings.TrimRight(string(content), "\x00"))
	for quarter := range 4 {
		damages = append(damages, newTruncation(fmt.Sprint("truncate-to-quarter-", quarter), usedBytes*quarter/4))
	}
	damages = append(damages, newTruncation("truncate-last-byte", max(len(content)-1, 0)))
	for _, offset := range listFlipOffsets(content) {
		damages = append(damages, damage{fmt.Sprint("flip-", offset), func(files, _ *vfs.MemFS, path string) error {
			info, err := files.Stat(path)
			return errors.Join(err, files.FlipBit(path, min(int64(offset), info.Size-1)))
		}})
		if offset%vfs.BlockBytes == 0 && len(content) > vfs.BlockBytes {
			damages = append(damages, damage{fmt.Sprint("eio-", offset), func(files, _ *vfs.MemFS, path string) error {
				return files.SetUnreadable(path, int64(offset), 1)
			}})
		}
	}
	return damages
}

func newTruncation(name string, sizeBytes int) damage {
	return damage{name, func(files, _ *vfs.MemFS, path string) error {
		file, err := files.Open(path, vfs.ReadWrite)
		if err != nil {
			return err
		}
		return errors.Join(file.Truncate(int64(sizeBytes)), file.Close())
	}}
}

// copyContent is "cp".
func copyContent(files, backup *vfs.MemFS, path string) error {
	content, err := vfs.ReadFile(backup, path)
	if err != nil {
		return err
	}
	return vfs.WriteFile(files, path, content)
}

// copyWithTime is "cp -p".
func copyWithTime(files, backup *vfs.MemFS, path string) error {
	info, err := backup.Stat(path)
	return errors.Join(err, copyContent(files, backup, path), files.SetModifyTime(path, info.ModifyTimeNanos))
}

// damageCase is one damage of the file with the given formatFileName.
type damageCase struct {
	fileName string
	damage
}

func listDamageCases(t *testing.T, o outage) (cases []damageCase) {
	runScenario(t, virtual.Options{}, func(s *scenario) {
		s.beginOutage(o)
		paths := s.target.Disk.ListFiles(virtual.DataDirectory)
		require.Contains(s.t, strings.Join(paths, " "), ".seg", "the store must have files")
		for _, path := range paths {
			content, err := vfs.ReadFile(s.target.Disk.Files(), path)
			require.NoError(s.t, err)
			damages := listDamages(content)
			s.t.Logf("file=%s sizeBytes=%d caseCount=%d", formatFileName(path), len(content), len(damages))
			for _, damage := range damages {
				cases = append(cases, damageCase{formatFileName(path), damage})
			}
		}
	})
	return cases
}

func (c damageCase) applyTo(damaged, backup *disk.Disk) error {
	for _, path := range damaged.ListFiles(virtual.DataDirectory) {
		if formatFileName(path) == c.fileName {
			return c.apply(damaged.Files(), backup.Files(), path)
		}
	}
	return fs.ErrNotExist
}

func (s *scenario) runOutage(o outage, c damageCase) {
	backup := s.beginOutage(o)
	err := c.applyTo(s.target.Disk, backup)
	if errors.Is(err, fs.ErrNotExist) {
		s.t.Skip("this run or its backup lacks the file")
	}
	require.NoError(s.t, err)
	s.endOutage(o)
}

func TestFileDamage(t *testing.T) { sweepDamage(t, listDamageCases, (*scenario).runOutage) }

func sweepDamage(
	t *testing.T, listCases func(*testing.T, outage) []damageCase, test func(*scenario, outage, damageCase),
) {
	t.Parallel()
	for outageIndex, o := range outages {
		t.Run(o.String(), func(t *testing.T) {
			t.Parallel()
			cases := listCases(t, o)
			for index := outageIndex * *stride / len(outages); index < len(cases); index += *stride {
				t.Run(cases[index].fileName+"/"+cases[index].name, func(t *testing.T) {
					t.Parallel()
					runScenario(t, virtual.Options{Seed: uint64(index)}, func(s *scenario) { test(s, o, cases[index]) })
				})
			}
		})
	}
}

func TestRestoreOfTheWholeDirectory(t *testing.T) {
	for _, o := range outages {
		for _, isInPlace := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v,inPlace=%t", o, isInPlace), func(t *testing.T) {
				t.Parallel()
				runScenario(t, virtual.Options{}, func(s *scenario) {
					backup := s.beginOutage(o)
					require.NoError(s.t, s.target.Disk.RestoreFiles(backup, isInPlace))
					s.endOutage(o)
				})
			})
		}
	}
}
