package apply

import (
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// LoadKeys returns the recent idempotency keys, oldest first.
func (s *State) LoadKeys(source *store.Store) ([]sequencer.Key, error) {
	return s.LoadKeysFrom(source, 0)
}

// LoadKeysFrom is LoadKeys without the keys below firstOffset.
func (s *State) LoadKeysFrom(source *store.Store, firstOffset uint64) ([]sequencer.Key, error) {
	firstOffset = max(firstOffset, s.FindFirstRecentKeyOffset())
	if !s.Sequencer.IsKeyRecent(&s.LastKey) {
		return nil, nil
	}
	var keys []sequencer.Key
	var decodeErr error
	addLiveKey := func(annotation []byte) bool {
		var key sequencer.Key
		key, decodeErr = sequencer.DecodeKey(annotation)
		if decodeErr != nil || !s.Sequencer.IsKeyRecent(&key) {
			return false
		}
		keys = append(keys, key)
		return true
	}
	err := source.ScanAnnotations(max(firstOffset, s.Extent.Start.Offset), s.Extent.End, addLiveKey)
	if err == nil && firstOffset < s.Extent.Start.Offset {
		err = s.scanKeyFile(source, firstOffset, addLiveKey)
	}
	if err == nil {
		err = decodeErr
	} else if errors.Is(err, store.ErrNotLocal) {
		err = errors.Join(store.ErrCorrupt, err) // The result of AnnotateKeys is lost.
	}
	if err != nil {
		return nil, fmt.Errorf("load idempotency keys: %w", err)
	}
	slices.Reverse(keys)
	return keys, nil
}

// FindFirstRecentKeyOffset returns an offset below which no key is recent. It is the end of the log if none is.
func (s *State) FindFirstRecentKeyOffset() uint64 {
	if !s.Sequencer.IsKeyRecent(&s.LastKey) {
		return s.Extent.End.Offset
	}
	return max(s.FirstKeyOffset, s.Sequencer.FirstOffset(), s.Sequencer.RecentKeyFloor())
}

// AnnotateKeys returns what LoadKeys needs of a missing range, given its part of the result. It is nil if no key is recent.
func (s *State) AnnotateKeys(keys []sequencer.Key) *store.Annotations {
	if !s.Sequencer.IsKeyRecent(&s.LastKey) {
		return nil
	}
	annotations := &store.Annotations{FirstOffset: s.FirstKeyOffset}
	var encoded [sequencer.EncodedKeyBytes]byte
	for index := range keys {
		annotations.Add(keys[index].Offset, sequencer.AppendKey(encoded[:0], &keys[index]))
	}
	return annotations
}

// DropUnreadableKeys makes LoadKeys begin after the last segment whose keys are unreadable, and returns its result.
func (s *State) DropUnreadableKeys(source *store.Store) ([]sequencer.Key, error) {
	if keys, err := s.LoadKeys(source); !errors.Is(err, store.ErrCorrupt) {
		return keys, err
	}
	firstOffset := max(s.FirstKeyOffset, s.GetFirstOffset())
	s.FirstKeyOffset = s.Extent.End.Offset
	// The scan ends with the error of LoadKeys.
	_ = source.ScanAnnotations(firstOffset, s.Extent.End, func(annotation []byte) bool {
		key, err := sequencer.DecodeKey(annotation)
		if err == nil {
			s.FirstKeyOffset = key.Offset
		}
		return err == nil
	})
	return s.LoadKeys(source)
}
