package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// manifestVersion 2 adds Cursors, and 3 adds Gaps, MissingRanges and Evicted.
const manifestVersion = 3

// Cause names the operation that removed a replica.
type Cause string

// The causes of archives.
const (
	CauseLogRecovery     Cause = "log-recovery"
	CauseCatalogRecovery Cause = "catalog-recovery"
	CauseRestore         Cause = "restore"
	CauseForcedDeletion  Cause = "forced-deletion"
)

// Origin describes the replica that an archive is made of.
type Origin struct {
	Log     ids.LogID     `json:"log_id"`
	LogName string        `json:"log"`
	Replica ids.ReplicaID `json:"replica_id"`
	Cause   Cause         `json:"cause"`
	// SharedOffset is the end of the records that the log still has. The archive does not report those.
	SharedOffset uint64 `json:"shared_offset"`
	// MayHavePrefix means that objects may have records before the replica's store. It is not saved.
	MayHavePrefix bool `json:"-"`
}

// Manifest describes an archive.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	Origin
	// Extents has the durable part of each store, by generation. Delete empties it.
	Extents map[uint64]store.Extent `json:"extents"`
	// Cursors has the offsets of the replica's cursors after all its entries, by name.
	Cursors map[string]uint64 `json:"cursors,omitempty"`
	// Gaps has the offsets that the log has skipped. It is empty below cluster version 4.
	Gaps sequencer.Gaps `json:"gaps,omitempty"`
	// MissingRanges has the parts of Extents of which the replica had no copy. It is empty below cluster version 4.
	MissingRanges map[uint64][]store.Extent `json:"missing_ranges,omitempty"`
	// Evicted is set until the archive has those records. See evicted.go.
	Evicted *EvictedRecords `json:"evicted,omitempty"`
	// Checksum is the CRC-32 of the other fields. It is zero outside of the file.
	Checksum uint32 `json:"checksum"`
	// Err is why the file could not be loaded, in which case all other fields are zero, or describes Evicted.
	Err error `json:"-"`
}

// ComputeOffsets returns the bounds of the archive's records, [first, next). They are equal if there is none.
func (m *Manifest) ComputeOffsets() (first, next uint64) {
	for _, extent := range m.iterateLocalExtents {
		start := max(extent.Start.Offset, m.SharedOffset)
		if start >= extent.End.Offset {
			continue
		}
		if next == 0 || start < first {
			first = start
		}
		next = max(next, extent.End.Offset)
	}
	return first, next
}

// iterateLocalExtents yields the parts of Extents without MissingRanges, with their generations, in ascending order.
func (m *Manifest) iterateLocalExtents(yield func(uint64, store.Extent) bool) {
	for _, generation := range slices.Sorted(maps.Keys(m.Extents)) {
		for _, extent := range m.Extents[generation].Subtract(m.MissingRanges[generation]) {
			if !yield(generation, extent) {
				return
			}
		}
	}
}

// mayHaveRecords is also true for a manifest that could not be loaded.
func (m *Manifest) mayHaveRecords() bool {
	first, next := m.ComputeOffsets()
	return first < next || m.Err != nil
}

func (m Manifest) encode() []byte {
	data, _ := json.Marshal(m) // No field can fail to encode.
	m.Checksum = crc32.ChecksumIEEE(data)
	data, _ = json.Marshal(m)
	return data
}

func decodeManifest(data []byte) (Manifest, error) {
	var manifest Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return Manifest{}, err
	}
	if manifest.FormatVersion < 1 || manifest.FormatVersion > manifestVersion {
		return Manifest{}, fmt.Errorf("the format version is %d, expected 1 to %d", manifest.FormatVersion, manifestVersion)
	}
	manifest.Checksum = 0
	if !bytes.Equal(manifest.encode(), data) {
		return Manifest{}, errors.New("the checksum does not match")
	}
	return manifest, nil
}
