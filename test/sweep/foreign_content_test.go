package sweep

// This file overwrites each block of one replica's store with bytes that are valid somewhere else.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
)

// foreignContent returns the bytes that replace the block of file at fileOffset.
type foreignContent func(s *foreignScenario, file storeFile, fileOffset int) []byte

var foreignContents = map[string]foreignContent{
	"zeros": func(*foreignScenario, storeFile, int) []byte { return nil },
	"other-log": func(s *foreignScenario, file storeFile, fileOffset int) []byte {
		return readCounterpart(s.otherLogFiles, file, fileOffset)
	},
	"older-history": func(s *foreignScenario, file storeFile, fileOffset int) []byte {
		return readCounterpart(s.olderFiles, file, fileOffset)
	},
	// The first block of a segment begins with a whole frame.
	"other-position": func(s *foreignScenario, file storeFile, fileOffset int) []byte {
		if fileOffset > 0 {
			return file.content
		}
		return s.findLargestSegment().content[vfs.BlockBytes:]
	},
	"frame-in-value": func(s *foreignScenario, _ storeFile, _ int) []byte { return s.embeddedFrames },
}

// readCounterpart returns the bytes of files from the stream position of fileOffset of a segment, and from the same
// offset of another kind of file.
func readCounterpart(files []storeFile, file storeFile, fileOffset int) (content []byte) {
	for _, other := range files {
		otherOffset := fileOffset
		if file.isSegment() {
			otherOffset += file.startByte - other.startByte
		}
		if filepath.Ext(other.path) == filepath.Ext(file.path) && otherOffset >= 0 && otherOffset < len(other.content) {
			content = other.content[otherOffset:]
		}
	}
	return content
}

func (s *foreignScenario) countBlocks() (blockCount int) {
	for _, file := range s.files {
		blockCount += file.countBlocks()
	}
	return blockCount
}

// overwriteBlock damages the stopped target.
func (s *foreignScenario) overwriteBlock(blockIndex int, content foreignContent) {
	blockIndex %= s.countBlocks() // An index file may not exist yet in every run.
	for _, file := range s.files {
		fileOffset := blockIndex * vfs.BlockBytes
		blockIndex -= file.countBlocks()
		if blockIndex >= 0 {
			continue
		}
		damaged := slices.Clone(file.content)
		block := damaged[fileOffset:min(fileOffset+vfs.BlockBytes, len(damaged))]
		clear(block[copy(block, content(s, file, fileOffset)):])
		opened, err := s.target.Disk.Files().Open(file.path, vfs.ReadWrite)
		require.NoError(s.t, err)
		_, err = opened.WriteAt(block, int64(fileOffset))
		require.NoError(s.t, errors.Join(err, opened.Sync(), opened.Close()))
		s.t.Logf("overwrote file=%s fileOffset=%d", filepath.Base(file.path), fileOffset)
		s.dropDamagedRecords(file, damaged)
		return
	}
}

// dropDamagedRecords removes from s.intact the records whose frames differ between file and damaged. A frame ends with its value.
func (s *foreignScenario) dropDamagedRecords(file storeFile, damaged []byte) {
	frameStart := 0
	for _, offset := range s.listOffsets() {
		value := s.values[offset]
		if index := bytes.Index(file.content, []byte(value)); index >= 0 {
			frameEnd := index + len(value)
			if !bytes.Equal(file.content[frameStart:frameEnd], damaged[frameStart:frameEnd]) {
				delete(s.intact, offset)
			}
			frameStart = frameEnd
		}
	}
}

func (s *foreignScenario) listOffsets() []uint64 { return slices.Sorted(maps.Keys(s.values)) }

// acceptRecords requires that records are those of the log, and notes them as served.
func (s *foreignScenario) acceptRecords(records []*weirv1.StoredRecord) {
	for _, served := range records {
		require.True(s.t, s.values[served.Offset] == string(served.Value),
			"offset=%d has the wrong value %.30q", served.Offset, served.Value)
		delete(s.intact, served.Offset)
	}
}

// readEachOffset reads the log through the target, and ignores errors.
func (s *foreignScenario) readEachOffset() {
	for _, offset := range s.listOffsets() {
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		response, _ := s.target.Logs.Read(ctx, &weirv1.ReadRequest{Log: testLog, From: &offset, Limit: 2})
		cancel()
		s.acceptRecords(response.GetRecords())
	}
}

// exportEachOffset reads the verified records of the target's archives, and ignores errors.
func (s *foreignScenario) exportEachOffset() {
	for _, archive := range s.listArchives() {
		if archive.Node != s.target.Name {
			continue
		}
		for _, offset := range s.listOffsets() {
			request := &weirv1.ReadArchiveRequest{Node: archive.Node, Id: archive.Id, From: offset}
			response, _ := s.target.Admin.ReadArchive(s.t.Context(), request)
			s.acceptRecords(response.GetRecords())
		}
	}
}

func (s *foreignScenario) requireIntactRecordsServed() {
	require.Empty(s.t, slices.Sorted(maps.Keys(s.intact)), "intact offsets that were not served")
}

// repairFromPeers requires that the target gets all records back, and can then serve them alone.
func (s *foreignScenario) repairFromPeers() {
	s.target.Start()
	s.readEachOffset()
	s.waitForEqualReplicas()
	for _, offset := range s.listOffsets() {
		s.intact[offset] = true
	}
	if slices.Contains(s.FindReplicas(testLog), s.target) {
		s.recoverAlone()
	} else {
		s.readEachOffset()
		s.requireIntactRecordsServed()
	}
}

// recoverAlone requires that each intact record is in the recovered log or in an archive.
func (s *foreignScenario) recoverAlone() {
	for _, node := range s.FindReplicas(testLog) {
		if node != s.target {
			node.Kill()
		}
	}
	s.target.Start()
	time.Sleep(minorityDuration)
	s.forceRecovery(s.target)
	s.readEachOffset()
	s.exportEachOffset()
	s.requireIntactRecordsServed()
}

func (s *foreignScenario) exportAfterForcedDeletion() {
	time.Sleep(minorityDuration)
	_, err := s.Admin().DeleteLog(s.t.Context(), &weirv1.DeleteLogRequest{Name: testLog, Force: true})
	require.NoError(s.t, err)
	s.target.Start()
	s.WaitUntil("the target has an archive", func(context.Context) error {
		if !slices.ContainsFunc(s.listArchives(), func(archive *weirv1.Archive) bool { return archive.Node == s.target.Name }) {
			return errors.New("no archive")
		}
		return nil
	})
	s.exportEachOffset()
	s.requireIntactRecordsServed()
}

var foreignOutcomes = map[string]func(*foreignScenario){
	"peers":    (*foreignScenario).repairFromPeers,
	"recovery": (*foreignScenario).recoverAlone,
	"archive":  (*foreignScenario).exportAfterForcedDeletion,
}

// No wrong record is served, and every intact one is readable.
func TestForeignContent(t *testing.T) {
	t.Parallel()
	caseIndex := 0
	for _, isConverted := range []bool{false, true} {
		var blockCount int
		runForeignScenario(t, isConverted, func(s *foreignScenario) { blockCount = s.countBlocks() })
		for _, hasWAL := range []bool{true, false} {
			for _, outcome := range slices.Sorted(maps.Keys(foreignOutcomes)) {
				for _, kind := range slices.Sorted(maps.Keys(foreignContents)) {
					for blockIndex := range blockCount {
						caseIndex++
						if caseIndex%getSampleStride() != 0 {
							continue
						}
						name := fmt.Sprintf("converted=%t/wal=%t/%s/%s/%d", isConverted, hasWAL, outcome, kind, blockIndex)
						t.Run(name, func(t *testing.T) {
							t.Parallel()
							runForeignScenario(t, isConverted, func(s *foreignScenario) {
								s.overwriteBlock(blockIndex, foreignContents[kind])
								if !hasWAL {
									s.removeWAL()
								}
								foreignOutcomes[outcome](s)
							})
						})
					}
				}
			}
		}
	}
}

func (s *foreignScenario) removeWAL() {
	for _, path := range s.target.Disk.ListFiles(virtual.DataDirectory) {
		if filepath.Base(filepath.Dir(path)) == "wal" {
			require.NoError(s.t, s.target.Disk.RemoveFile(path))
		}
	}
}
