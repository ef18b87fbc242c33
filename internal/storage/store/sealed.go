package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/manifest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// A sealed index file is a table of uint32 file offsets, one for each section and one for their end, followed by the
// sections, each with a checksum. The checksum's seed binds a section to its number, the segment's bounds and the format
// version, which also verifies the table. A lookup reads one section.
const (
	bucketCount       = 256
	summarySection    = bucketCount
	annotationSection = bucketCount + 1
	sectionCount      = bucketCount + 2
	// The index of frames of version 2 has two more sections, before all others.
	descriptorSection, filterSection = -2, -1
	sectionTableSize                 = 4 * (sectionCount - descriptorSection + 1)
	// minSealedIndexSize is that of an index whose sections are all empty.
	minSealedIndexSize = 4*(sectionCount+1) + checksumSize*sectionCount

	// longIndexVersion is for frames of version 1 in a segment longer than keyOffsetModulus, whose key hashes are wrong in
	// version 1. sealedIndexVersion is for frames of version 2.
	sealedIndexVersion1 = 1
	longIndexVersion    = 2
	sealedIndexVersion  = 3
)

func getBucket(keyHash uint32) int { return int(keyHash % bucketCount) }

func (n segmentName) getFirstSection() int {
	if n.salt.hasVersion2() {
		return descriptorSection
	}
	return 0
}

// getSectionSeed is the same for a converted file and its original, which share their indexes.
func (n segmentName) getSectionSeed(end Position, section int) uint64 {
	buffer := AppendPosition(AppendPosition(make([]byte, 0, 2*PositionSize+8), n.start), end)
	version := uint64(sealedIndexVersion1)
	if n.salt.hasVersion2() {
		version, buffer = sealedIndexVersion, binary.LittleEndian.AppendUint64(buffer, uint64(n.salt))
	} else if end.Byte-n.start.Byte > keyOffsetModulus {
		version = longIndexVersion
	}
	return xxh3.HashSeed(buffer, version<<32|uint64(uint32(section)))
}

// describe returns the manifest entry of the segment called name, which x covers.
func (x *index) describe(name segmentName) manifest.Entry {
	first := x.getSummary(0).first
	entry := manifest.Entry{
		Start: manifest.Position(name.start), End: manifest.Position(x.end), Salt: uint64(name.salt),
		LogTime: first.LogTime, TotalBytes: first.TotalBytes, MaxEventTime: math.MinInt64,
	}
	for i := range x.starts {
		entry.MaxEventTime = max(entry.MaxEventTime, x.getSummary(i).maxEventTime)
	}
	return entry
}

// encodeSealedIndex encodes x, which covers the whole segment.
func (n segmentName) encodeSealedIndex(x *index) ([]byte, error) {
	sections := make([][]byte, sectionCount)
	for i, key := range x.keys {
		bucket := getBucket(key.keyHash())
		sections[bucket] = appendKeys(sections[bucket], x.keys[i:i+1])
	}
	sections[summarySection] = appendBlock(nil, &index{
		starts: x.starts, end: x.end, summaries: x.summaries, lastSummary: x.lastSummary, hasVersion2: x.hasVersion2,
	})
	sections[annotationSection] = x.annotations
	if n.salt.hasVersion2() {
		filter, err := encodeKeyFilter(x.keys)
		if err != nil {
			return nil, err
		}
		sections = append([][]byte{x.describe(n).Append(nil, 0), filter}, sections...)
	}

	encoded := make([]byte, 4*(len(sections)+1))
	for i, section := range sections {
		binary.LittleEndian.PutUint32(encoded[4*i:], uint32(len(encoded)))
		encoded = append(encoded, section...)
		encoded = binary.LittleEndian.AppendUint64(encoded, xxh3.HashSeed(section, n.getSectionSeed(x.end, n.getFirstSection()+i)))
	}
	binary.LittleEndian.PutUint32(encoded[4*len(sections):], uint32(len(encoded)))
	return encoded, nil
}

func (s *segment) newSectionError(section int) error {
	// The file will be rebuilt.
	s.sealedPrefix.Store(nil)
	return fmt.Errorf("%s: %w: invalid section %d", s.sealed.path, ErrCorrupt, section)
}

// loadPrefix returns the unverified beginning of the sealed index: the table and, if they share its disk block, the descriptor
// and the key filter.
func (s *segment) loadPrefix() ([]byte, error) {
	if prefix := s.sealedPrefix.Load(); prefix != nil {
		return *prefix, nil
	}
	buffer := acquireScratchBuffer()
	defer buffer.release()
	data, err := s.sealed.readAt(buffer.resize(vfs.BlockBytes), 0)
	if err != nil {
		return nil, err
	} else if len(data) < sectionTableSize {
		return nil, s.newSectionError(s.getFirstSection())
	}
	sizeBytes := uint64(sectionTableSize)
	if bucketsStart, _ := s.findSection(data, 0); bucketsStart <= uint64(len(data)) {
		sizeBytes = max(sizeBytes, bucketsStart)
	}
	prefix := slices.Clone(data[:sizeBytes])
	s.sealedPrefix.Store(&prefix)
	return prefix, nil
}

// findSection returns the file offsets that the table in prefix has for a section.
func (n segmentName) findSection(prefix []byte, section int) (low, high uint64) {
	bounds := prefix[4*(section-n.getFirstSection()):]
	return uint64(binary.LittleEndian.Uint32(bounds)), uint64(binary.LittleEndian.Uint32(bounds[4:]))
}

// sealedFile reads the sealed index of one segment.
type sealedFile interface {
	// readAt returns the part of buffer that it filled.
	readAt(buffer []byte, offset uint64) ([]byte, error)
	newSectionError(section int) error
}

// segmentSealedFile is the sealedFile of a segment.
type segmentSealedFile struct{ *segment }

func (f segmentSealedFile) readAt(buffer []byte, offset uint64) ([]byte, error) {
	return f.sealed.readAt(buffer, offset)
}

// sealedIndex verifies and decodes the sections of file.
type sealedIndex struct {
	segmentName
	end  Position
	file sealedFile
	// prefix is the unverified beginning of file, with at least sectionTableSize bytes.
	prefix []byte
}

func (s *segment) openSealedIndex(end Position) (sealedIndex, error) {
	prefix, err := s.loadPrefix()
	return sealedIndex{s.segmentName, end, segmentSealedFile{s}, prefix}, err
}

// readSectionBody returns the verified content of a section, in buffer.
func (s *segment) readSectionBody(end Position, section int, buffer *scratchBuffer) ([]byte, error) {
	x, err := s.openSealedIndex(end)
	if err != nil {
		return nil, err
	}
	return x.readSectionBody(section, buffer)
}

// getMaxSectionBytes bounds the allocation if the table is damaged. No section exceeds eight bytes per stream byte.
func (x sealedIndex) getMaxSectionBytes() uint64 {
	return 8*(x.end.Byte-x.start.Byte) + sectionTableSize
}

func (x sealedIndex) readSectionBody(section int, buffer *scratchBuffer) (data []byte, err error) {
	low, high := x.findSection(x.prefix, section)
	if high < low+checksumSize || high-low > x.getMaxSectionBytes() {
		return nil, x.file.newSectionError(section)
	}
	if high <= uint64(len(x.prefix)) {
		data = append(buffer.resize(0), x.prefix[low:high]...)
	} else {
		data, err = x.file.readAt(buffer.resize(high-low), low)
	}
	if err != nil {
		return nil, err
	} else if uint64(len(data)) < high-low {
		return nil, x.file.newSectionError(section)
	}
	body := data[:len(data)-checksumSize]
	if xxh3.HashSeed(body, x.getSectionSeed(x.end, section)) != binary.LittleEndian.Uint64(data[len(body):]) {
		return nil, x.file.newSectionError(section)
	}
	return body, nil
}

// readDescriptor returns the manifest entry of a sealed segment.
func (s *segment) readDescriptor(end Position) (manifest.Entry, error) {
	if !s.salt.hasVersion2() {
		x, err := s.readSection(end, summarySection)
		if err != nil {
			return manifest.Entry{}, err
		}
		return x.describe(s.segmentName), nil
	}
	body, err := s.readSectionBody(end, descriptorSection, new(scratchBuffer))
	entry, isValid := manifest.DecodeEntry(body, 0)
	if err == nil && !isValid {
		err = s.newSectionError(descriptorSection)
	}
	return entry, err
}

// isKeyFiltered reports whether the filter excludes keyHash. It only uses a filter that is in the prefix, because a larger one
// costs more than the bucket.
func (x sealedIndex) isKeyFiltered(keyHash uint32, buffer *scratchBuffer) (bool, error) {
	if !x.salt.hasVersion2() {
		return false, nil
	} else if _, high := x.findSection(x.prefix, filterSection); high > uint64(len(x.prefix)) {
		return false, nil
	}
	filter, err := x.readSectionBody(filterSection, buffer)
	return err == nil && !mayContainKey(filter, keyHash), err
}

// findKeys returns the distinct entries of a sealed segment that have keyHash, in stream order.
func (s *segment) findKeys(end Position, keyHash uint32) ([]keyEntry, error) {
	x, err := s.openSealedIndex(end)
	if err != nil {
		return nil, err
	}
	return x.findKeys(keyHash)
}

func (x sealedIndex) findKeys(keyHash uint32) (keys []keyEntry, err error) {
	buffer := acquireScratchBuffer()
	defer buffer.release()
	if isFiltered, err := x.isKeyFiltered(keyHash, buffer); isFiltered || err != nil {
		return nil, err
	}
	body, err := x.readSectionBody(getBucket(keyHash), buffer)
	for ; len(body) >= 8; body = body[8:] {
		if key := keyEntry(binary.LittleEndian.Uint64(body)); key.keyHash() == keyHash &&
			(len(keys) == 0 || keys[len(keys)-1] != key) {
			keys = append(keys, key)
		}
	}
	return keys, err
}

// readSection returns an index in which only the given section's field is set.
func (s *segment) readSection(end Position, section int) (*index, error) {
	body, err := s.readSectionBody(end, section, new(scratchBuffer))
	if err != nil {
		return nil, err
	}
	x := &index{end: s.start}
	switch section {
	case summarySection:
		if x.addBlock(body, end.Byte) == 0 {
			return nil, fmt.Errorf("%s: %w: invalid summary", s.sealed.path, ErrCorrupt)
		}
	case annotationSection:
		x.annotations = body
	default:
		x.keys = make([]keyEntry, 0, len(body)/8)
		x.addKeys(body)
	}
	return x, nil
}
