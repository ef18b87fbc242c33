package apply

// This file keeps the idempotency keys of the records that a source's trim has removed. They expired before that trim, but
// the replica needs them to sequence the entries between its checkpoint and the trim.

import (
	"encoding/binary"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Key file layout, little endian: version u8, index u64, endOffset u64, and then the keys below endOffset that were live
// at index, oldest first.
const (
	keyFileVersion     = 1
	keyFileHeaderBytes = 17
)

// EncodeKeyFile encodes those of keys, the result of LoadKeys, that are below endOffset.
func (s *State) EncodeKeyFile(keys []sequencer.Key, endOffset uint64) []byte {
	data := binary.LittleEndian.AppendUint64([]byte{keyFileVersion}, s.Index)
	data = binary.LittleEndian.AppendUint64(data, endOffset)
	for index := 0; index < len(keys) && keys[index].Offset < endOffset; index++ {
		data = sequencer.AppendKey(data, &keys[index])
	}
	return data
}

// NeedsKeyFile reports whether a recent key may precede Extent.Start. No applied trim passes a recent key.
func (s *State) NeedsKeyFile() bool {
	return s.Sequencer.IsKeyRecent(&s.LastKey) && max(s.FirstKeyOffset, s.Sequencer.FirstOffset(), s.Sequencer.RecentKeyFloor()) < s.Extent.Start.Offset
}

// scanKeyFile is store.Store.ScanAnnotations for the keys from firstOffset to Extent.Start.
func (s *State) scanKeyFile(source *store.Store, firstOffset uint64, visit func(annotation []byte) bool) error {
	data, err := source.Directory().ReadKeyFile(source.Name().Log)
	switch {
	case err != nil:
		return err
	case len(data) > 0 && data[0] != keyFileVersion:
		return fmt.Errorf("%w: key file has version %d, expected %d", store.ErrVersion, data[0], keyFileVersion)
	case len(data) < keyFileHeaderBytes || (len(data)-keyFileHeaderBytes)%sequencer.EncodedKeyBytes != 0:
		return fmt.Errorf("%w: key file has %d bytes", store.ErrCorrupt, len(data))
	}
	index, endOffset := binary.LittleEndian.Uint64(data[1:]), binary.LittleEndian.Uint64(data[9:])
	if index > s.Index || endOffset < s.Extent.Start.Offset {
		return fmt.Errorf("%w: key file has index=%d endOffset=%d, and its checkpoint index=%d startOffset=%d",
			store.ErrCorrupt, index, endOffset, s.Index, s.Extent.Start.Offset)
	}
	for end := len(data); end > keyFileHeaderBytes; end -= sequencer.EncodedKeyBytes {
		annotation := data[end-sequencer.EncodedKeyBytes : end]
		key, _ := sequencer.DecodeKey(annotation) // The length was checked.
		// After a crash, the file can be ahead of the checkpoint.
		if key.Offset < s.Extent.Start.Offset && (key.Offset < firstOffset || !visit(annotation)) {
			break
		}
	}
	return nil
}
