package store

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// A sealed index file is a table of sectionCount+1 uint32 file offsets, followed by the sections, each
// with a checksum. The checksum's seed binds a section to its number, the segment's bounds and the format
// version, which also verifies the table. A lookup reads one section.
const (
	bucketCount       = 256
	summarySection    = bucketCount
	annotationSection = bucketCount + 1
	sectionCount      = bucketCount + 2
	sectionTableSize  = 4 * (sectionCount + 1)
	// longIndexVersion is the version for a segment longer than keyOffsetModulus, whose key hashes are wrong in version 1.
	longIndexVersion = 2
)

func getBucket(keyHash uint32) int { return int(keyHash % bucketCount) }

func getSectionSeed(start, end Position, section int) uint64 {
	buffer := AppendPosition(AppendPosition(make([]byte, 0, 2*PositionSize), start), end)
	seed := blockVersion1<<32 | uint64(section)
	if end.Byte-start.Byte > keyOffsetModulus {
		seed = longIndexVersion<<32 | uint64(section)
	}
	return xxh3.HashSeed(buffer, seed)
}

// encodeSealedIndex encodes x, which covers the whole segment that begins at start.
func encodeSealedIndex(start Position, x *index) []byte {
	var sections [sectionCount][]byte
	for i, key := range x.keys {
		bucket := getBucket(key.keyHash())
		sections[bucket] = appendKeys(sections[bucket], x.keys[i:i+1])
	}
	sections[summarySection] = appendBlock(nil, &index{
		starts: x.starts, end: x.end, summaries: x.summaries, lastSummary: x.lastSummary, hasVersion2: x.hasVersion2,
	})
	sections[annotationSection] = x.annotations

	encoded := make([]byte, sectionTableSize)
	for i, section := range sections {
		binary.LittleEndian.PutUint32(encoded[4*i:], uint32(len(encoded)))
		encoded = append(encoded, section...)
		encoded = binary.LittleEndian.AppendUint64(encoded, xxh3.HashSeed(section, getSectionSeed(start, x.end, i)))
	}
	binary.LittleEndian.PutUint32(encoded[4*sectionCount:], uint32(len(encoded)))
	return encoded
}

// readSectionBody returns the verified content of a section, in buffer.
func (s *segment) readSectionBody(end Position, section int, buffer *scratchBuffer) ([]byte, error) {
	invalid := func() error {
		// The file will be rebuilt.
		s.sectionTable.Store(nil)
		return fmt.Errorf("%s: %w: invalid section %d", s.sealed.path, ErrCorrupt, section)
	}
	table := s.sectionTable.Load()
	if table == nil {
		table = new([sectionTableSize]byte)
		if data, err := s.sealed.readAt(table[:], 0); err != nil {
			return nil, err
		} else if len(data) < sectionTableSize {
			return nil, invalid()
		}
		s.sectionTable.Store(table)
	}
	bounds := table[4*section:]
	low := uint64(binary.LittleEndian.Uint32(bounds))
	high := uint64(binary.LittleEndian.Uint32(bounds[4:]))
	// No section exceeds eight bytes per stream byte, which bounds the allocation if the table is damaged.
	if high < low+checksumSize || high-low > 8*(end.Byte-s.start.Byte)+sectionTableSize {
		return nil, invalid()
	}
	data, err := s.sealed.readAt(buffer.resize(high-low), low)
	if err != nil {
		return nil, err
	} else if uint64(len(data)) < high-low {
		return nil, invalid()
	}
	body := data[:len(data)-checksumSize]
	if xxh3.HashSeed(body, getSectionSeed(s.start, end, section)) != binary.LittleEndian.Uint64(data[len(body):]) {
		return nil, invalid()
	}
	return body, nil
}

// findKeys returns the distinct entries of a sealed segment that have keyHash, in stream order.
func (s *segment) findKeys(end Position, keyHash uint32) (keys []keyEntry, err error) {
	buffer := acquireScratchBuffer()
	defer buffer.release()
	body, err := s.readSectionBody(end, getBucket(keyHash), buffer)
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
