package keyindex

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// listSections returns all sections of f.
func listSections(t *testing.T, s *Set, f *file) (sections []section) {
	stored, err := s.loadFooter(t.Context(), testClass, f)
	require.NoError(t, err)
	for _, p := range stored.partitions {
		for blockIndex := range p.countBlocks() {
			sections = append(sections, p.locateBlock(blockIndex))
		}
		sections = append(sections, p.locateIndex(), p.locateFilter())
	}
	trailerOffset := stored.fileBytes - checksumBytes - trailerBytes
	tableBytes := int64(len(stored.partitions)) * partitionEntryBytes
	return append(sections, section{trailerOffset - checksumBytes - tableBytes, tableBytes}, section{trailerOffset, trailerBytes})
}

// requireRejected checks that data, as the file of offsets, fails an import, and fails the lookup of its keys if it is in place.
func requireRejected(t *testing.T, data []byte, offsets Range) {
	fileSystem := vfs.NewMemFS()
	s := openSet(t, newOptions(fileSystem))
	require.ErrorIs(t, s.ImportFile(t.Context(), testClass, offsets, copyFrom(bytes.NewReader(data))), ErrCorrupt)
	require.Empty(t, s.ListRanges())
	require.Empty(t, listNames(t, fileSystem))

	require.NoError(t, vfs.WriteFile(fileSystem, s.newFile(offsets, 1).path, data))
	s = openSet(t, newOptions(fileSystem))
	s.SetResidency(FiltersResident)
	_, _ = s.LoadResidentSections(t.Context(), testClass)
	_, _, err := s.Lookup(t.Context(), offsets, listHashes(makeKeys(offsets)))
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, err, ErrNotCovered)
	require.Equal(t, offsets.Start, s.GetCoveredEnd(offsets.Start))
}

func TestBitFlipInEverySectionIsAnError(t *testing.T) {
	t.Parallel()
	offsets := Range{0, 270}
	s := openSet(t, newOptions(vfs.NewMemFS()))
	writeRanges(t, s, offsets)
	data := readBytes(t, s, s.getFiles()[0])
	for _, damaged := range listSections(t, s, s.getFiles()[0]) {
		// Every byte of a short section, and both ends of a long one.
		stepBytes := 1 + damaged.sizeBytes/100*10
		for distance := int64(0); distance < damaged.sizeBytes/2+checksumBytes && damaged.fileOffset+distance < damaged.getEnd(); distance += stepBytes {
			for _, fileOffset := range []int64{damaged.fileOffset + distance, damaged.getEnd() - 1 - distance} {
				data[fileOffset] ^= 1 << (fileOffset % 8)
				requireRejected(t, data, offsets)
				data[fileOffset] ^= 1 << (fileOffset % 8)
			}
		}
	}
}

func TestMisdirectedBlocksAndFilesAreErrors(t *testing.T) {
	offsets := Range{0, 500}
	encodeFile := func(fileRange Range, modify func(*Options)) []byte {
		options := newOptions(vfs.NewMemFS())
		modify(&options)
		s := openSet(t, options)
		require.NoError(t, writeKeys(s, fileRange, makeKeys(offsets)))
		return readBytes(t, s, s.getFiles()[0])
	}
	original := encodeFile(offsets, func(*Options) {})
	// These have the same keys, so only the checksums differ.
	for _, foreign := range [][]byte{
		encodeFile(offsets, func(options *Options) { options.Log++ }),
		encodeFile(offsets, func(options *Options) { options.Nonce++ }),
		encodeFile(Range{0, 501}, func(*Options) {}),
	} {
		requireRejected(t, foreign, offsets)
		requireRejected(t, slices.Concat(foreign[:vfs.BlockBytes], original[vfs.BlockBytes:]), offsets)
	}
	requireRejected(t, slices.Concat(original[vfs.BlockBytes:][:vfs.BlockBytes], original[vfs.BlockBytes:]), offsets)
	requireRejected(t, slices.Concat(zeroBlock[:], original[vfs.BlockBytes:]), offsets)
	requireRejected(t, original[:len(original)-vfs.BlockBytes], offsets)
	requireRejected(t, original[vfs.BlockBytes:], offsets)
}

// TestImportChecksContentsBesidesChecksums changes a byte and corrects the checksum, as a faulty sender would.
func TestImportChecksContentsBesidesChecksums(t *testing.T) {
	offsets := Range{0, 200}
	source := openSet(t, newOptions(vfs.NewMemFS()))
	writeRanges(t, source, offsets)
	f := source.getFiles()[0]
	sections := listSections(t, source, f)
	block, index, keyFilter, table, trailerSection := sections[0], sections[2], sections[3], sections[4], sections[5]
	for name, change := range map[string]struct {
		section
		position int64
	}{
		"hash": {block, keyBytes}, "offset": {block, 26}, "index": {index, 31},
		"filter seed": {keyFilter, 0}, "filter segment length": {keyFilter, 10}, "filter mask": {keyFilter, 14},
		"filter segment count": {keyFilter, 18}, "filter range": {keyFilter, 22}, "filter size": {keyFilter, 27},
		"first hash": {table, 15}, "partition offset": {table, 23}, "key count": {table, 27}, "filter bytes": {table, 31},
		"last key": {trailerSection, 32}, "partition count": {trailerSection, 71}, "version": {trailerSection, 72},
	} {
		data := readBytes(t, source, f)
		contents := data[change.fileOffset:][:change.sizeBytes]
		contents[change.position] ^= 0x80
		byteOrder.PutUint64(data[change.getEnd()-checksumBytes:], f.computeChecksum(contents, change.fileOffset))
		err := openSet(t, newOptions(vfs.NewMemFS())).ImportFile(t.Context(), testClass, offsets, copyFrom(bytes.NewReader(data)))
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
}

func TestInterruptedImportAddsNothing(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	s := openSet(t, newOptions(fileSystem))
	require.ErrorIs(t, s.ImportFile(t.Context(), testClass, Range{0, 1}, copyFrom(iotest.ErrReader(io.ErrUnexpectedEOF))), io.ErrUnexpectedEOF)
	require.ErrorIs(t, s.ImportFile(t.Context(), testClass, Range{0, 1}, copyFrom(bytes.NewReader(zeroBlock[:100]))), ErrCorrupt)
	require.Empty(t, listNames(t, fileSystem))
}

// The restart forgets the damage, so the imported files seem redundant.
func TestRepairSurvivesRestartBeforeCompaction(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	s := openSet(t, newOptions(fileSystem))
	writeRanges(t, s, Range{0, 200})
	require.NoError(t, fileSystem.FlipBit(s.getFiles()[0].path, 0))
	writeRanges(t, s, Range{0, 100})

	s = openSet(t, newOptions(fileSystem))
	require.ErrorIs(t, compactFully(s, testWindow), ErrCorrupt)
	require.NoError(t, compactFully(s, testWindow))
	require.Len(t, listNames(t, fileSystem), 2, "the damaged file has the only copy of some keys")
	requireRange(t, s, Range{0, 100})

	writeRanges(t, s, Range{100, 200})
	s = openSet(t, newOptions(fileSystem))
	requireRange(t, s, Range{0, 200})
	require.NoError(t, compactFully(s, testWindow))
	require.Len(t, listNames(t, fileSystem), 2)
	requireRange(t, openSet(t, newOptions(fileSystem)), Range{0, 200})
}

func TestMergeKeepsInputsIfOneIsDamagedOrItsOutputIs(t *testing.T) {
	for _, isOutputDamaged := range []bool{false, true} {
		fileSystem := vfs.NewMemFS()
		s := openSet(t, newOptions(fileSystem))
		writeRanges(t, s, Range{0, 10}, Range{10, 20}, Range{20, 30}, Range{30, 40})
		names := listNames(t, fileSystem)
		if isOutputDamaged {
			fileSystem.SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OpSync && strings.HasSuffix(path, temporarySuffix) {
					return fileSystem.FlipBit(path, 0)
				}
				return nil
			})
		} else {
			require.NoError(t, fileSystem.FlipBit(s.getFiles()[3].path, 0))
		}
		require.ErrorIs(t, compactFully(s, testWindow), ErrCorrupt)
		require.Equal(t, names, listNames(t, fileSystem))
		requireRange(t, s, Range{0, 30})
	}
}

func TestVerifyRestoresFileAfterTransientDamage(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	s := openSet(t, newOptions(fileSystem))
	writeRanges(t, s, Range{0, 10})
	require.NoError(t, fileSystem.FlipBit(s.getFiles()[0].path, 0))
	require.ErrorIs(t, s.Verify(t.Context(), testClass), ErrCorrupt)
	require.Empty(t, s.ListRanges())
	require.NoError(t, fileSystem.FlipBit(s.getFiles()[0].path, 0))
	require.NoError(t, s.Verify(t.Context(), testClass))
	requireRange(t, s, Range{0, 10})
}

func TestDamagedFileIsRemovedOnceItsUnexpiredOffsetsAreReplaced(t *testing.T) {
	const floor = 100
	fileSystem := vfs.NewMemFS()
	s := openSet(t, newOptions(fileSystem))
	writeRanges(t, s, Range{0, 200})
	require.NoError(t, fileSystem.FlipBit(s.getFiles()[0].path, 0))
	require.ErrorIs(t, s.Verify(t.Context(), testClass), ErrCorrupt)
	require.NoError(t, s.RemoveExpiredFiles(t.Context(), testClass, floor))

	writeRanges(t, s, Range{floor + 1, 200})
	require.NoError(t, compactFully(s, testWindow))
	require.ErrorIs(t, s.Verify(t.Context(), testClass), ErrCorrupt, "the damaged file has the only copy of one key")

	writeRanges(t, s, Range{floor, floor + 1})
	require.NoError(t, compactFully(s, testWindow))
	require.NoError(t, s.Verify(t.Context(), testClass))
	requireRange(t, s, Range{floor, 200})
}
