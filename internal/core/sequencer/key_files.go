package sequencer

// This file decides which idempotency keys a State holds, and which are only in key files. The offsets of a log divide its keys:
//
//	[0, KeyFloor)                  expired
//	[KeyFloor, RecentKeyFloor)     only in key files, which the leader searches before it proposes
//	[RecentKeyFloor, KeyFileEnd)   in State, and each replica is writing them to a key file
//	[KeyFileEnd, NextOffset)       only in State

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	// A log has a keyMark for each 1/keyMarksPerWindow of its window. Changes of the window can add more, up to maxKeyMarks.
	keyMarksPerWindow = 16
	maxKeyMarks       = 48
)

// keyFileState is the zero value until an upgraded log has a key or a CommandFileKeys.
type keyFileState struct {
	// nonce identifies the key files of the log. A forced recovery keeps it.
	nonce            uint64
	recentFloor, end uint64
	// endSeconds is the log time, rounded up, at which end was last raised.
	endSeconds int64
	// firstKeyBytes is at most the log's total size after the first key from end on. It is 0 if no key was created since then.
	firstKeyBytes uint64
	// marks is in offset order, and ends at recentFloor unless all keys below that have expired.
	marks []keyMark
}

// keyMark states that no key below offset was created after creationSeconds.
type keyMark struct {
	offset          uint64
	creationSeconds int64
}

// KeyFileNonce identifies the log's key files. It is 0 until the first CommandFileKeys.
func (s *logState) KeyFileNonce() uint64 { return s.keyFiles.nonce }

// RecentKeyFloor returns the lowest offset that a key in a State can have. It is at least KeyFloor.
func (s *logState) RecentKeyFloor() uint64 { return max(s.keyFiles.recentFloor, s.KeyFloor()) }

// KeyFileEnd returns the offset up to which each replica must have key files. It is at least RecentKeyFloor.
func (s *logState) KeyFileEnd() uint64 { return max(s.keyFiles.end, s.KeyFloor()) }

// HasFiledKeys reports whether a live key may be only in key files.
func (s *logState) HasFiledKeys() bool { return s.keyFiles.recentFloor > s.KeyFloor() }

// IsKeyRecent reports whether a State holds key: it is live, and not only in key files.
func (s *logState) IsKeyRecent(key *Key) bool {
	return key.Offset >= s.keyFiles.recentFloor && s.IsKeyLive(key)
}

// EncodeFileKeys returns the payload that raises RecentKeyFloor to recentFloor, and KeyFileEnd to fileEnd. recentFloor takes effect only
// if it is the present KeyFileEnd, up to which a majority of the voters must have durable key files (H1).
func EncodeFileKeys(recentFloor, fileEnd uint64) []byte {
	return binary.LittleEndian.AppendUint64(EncodeControl(CommandFileKeys, recentFloor), fileEnd)
}

func (s *logState) executeFileKeys(payload *Payload) {
	if len(payload.Body) != 8 {
		return
	}
	files := &s.keyFiles
	s.assignKeyFileNonce()
	if payload.ExpectedOffset == files.end {
		s.raiseRecentKeyFloor()
	}
	s.raiseKeyFileEnd(binary.LittleEndian.Uint64(payload.Body))
}

func (s *logState) assignKeyFileNonce() {
	if s.keyFiles.nonce == 0 {
		s.keyFiles.nonce = max(s.history.nonce, 1)
	}
}

func (s *logState) raiseKeyFileEnd(end uint64) {
	if files, end := &s.keyFiles, min(end, s.end.offset); end > files.end {
		files.end, files.endSeconds = end, int64(roundUpToSeconds(s.logTime))
		if end == s.end.offset {
			files.firstKeyBytes = 0
		}
	}
}

// raiseRecentKeyFloor leaves the keys below KeyFileEnd to the key files.
func (s *logState) raiseRecentKeyFloor() {
	files := &s.keyFiles
	if files.end <= s.RecentKeyFloor() {
		return
	}
	files.recentFloor = files.end
	periodSeconds := max(int64(s.settings.KeyWindow/time.Second)/keyMarksPerWindow, 1)
	// A mark replaces an earlier one without harm, except that the earlier keys' files stay longer.
	if count := len(files.marks); count == maxKeyMarks ||
		(count > 0 && files.marks[count-1].creationSeconds/periodSeconds == files.endSeconds/periodSeconds) {
		files.marks = files.marks[:count-1]
	}
	files.marks = append(files.marks, keyMark{offset: files.end, creationSeconds: files.endSeconds})
}

// expireKeyMarks raises KeyFloor past the key files whose keys have all expired.
func (s *logState) expireKeyMarks() {
	for files := &s.keyFiles; len(files.marks) > 0 && files.marks[0].creationSeconds < s.computeMinKeySeconds(); {
		s.keyCutoff.firstOffset = max(s.KeyFloor(), files.marks[0].offset)
		files.marks = slices.Delete(files.marks, 0, 1)
	}
}

// salvageKeyFiles continues the key files of earlier, as far as the salvaged records reach.
func (s *logState) salvageKeyFiles(earlier *logState) {
	if earlier.keyFiles.nonce == 0 {
		return
	}
	s.keyFiles.nonce = earlier.keyFiles.nonce
	s.raiseKeyFileEnd(max(earlier.keyFiles.recentFloor, s.firstOffset))
	s.raiseRecentKeyFloor()
}

// AdoptKeyFiles makes a salvaged state rely on the key files with nonce for the offsets [start, end). Their entries are lost. It does
// nothing if the state has another nonce, or precedes its upgrade entry.
func (s *AppliedState) AdoptKeyFiles(nonce, start, end uint64) {
	files := &s.keyFiles
	if !s.isUpgraded || (files.nonce != 0 && files.nonce != nonce) {
		return
	}
	files.nonce = nonce
	s.keyCutoff.firstOffset = max(s.KeyFloor(), min(start, s.firstOffset))
	s.raiseKeyFileEnd(end)
	s.raiseRecentKeyFloor()
}

func (f *keyFileState) isZero() bool { return f.nonce == 0 && f.firstKeyBytes == 0 }

func (f *keyFileState) encode(data []byte) []byte {
	if f.isZero() {
		return data
	}
	data = appendVarints(data, f.nonce, f.recentFloor, f.end, f.firstKeyBytes, uint64(f.endSeconds), uint64(len(f.marks)))
	for _, m := range f.marks {
		data = appendVarints(data, m.offset, uint64(m.creationSeconds))
	}
	return data
}

// readKeyFiles reads the last part of a state, which may be absent.
func (d *stateDecoder) readKeyFiles() (files keyFileState) {
	if len(d.data) == 0 {
		return files
	}
	files = keyFileState{
		nonce: d.readUint(), recentFloor: d.readUint(), end: d.readUint(), firstKeyBytes: d.readUint(), endSeconds: int64(d.readUint()),
	}
	for range d.readCount(maxKeyMarks) {
		files.marks = append(files.marks, keyMark{offset: d.readUint(), creationSeconds: int64(d.readUint())})
	}
	d.failed = d.failed || files.isZero()
	return files
}
