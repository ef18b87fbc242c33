package wal

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// The end marker's file has two blocks, each of which starts with a copy:
//
//	checksum:u64 endSequence:u32 endOffset:u32 requiredSequence:u32 requiredOffset:u32 isCleanStop:u8 writeTimeNanos:u64
//
// The first copy is written after every frame, to the page cache only. The second is written when the marker must be
// durable, which includes once per segment, so that a torn first copy cannot hide the loss of a segment.
const (
	endMarkerFileName = "end-marker"
	endMarkerBytes    = 33
	// endMarkerSyncInterval bounds how far the marker lags after a power loss.
	endMarkerSyncInterval = time.Second
)

// endMarker records, outside the segments, how far the WAL has durably reached. It is a lower bound.
type endMarker struct {
	end address
	// requiredEnd is at most end. Only empty frames of the same segment follow it.
	requiredEnd address
	// isCleanStop means that the process that wrote the marker wrote nothing after end.
	isCleanStop bool
	// writeTimeNanos is the Unix time at which a marker that was read had been encoded.
	writeTimeNanos int64
}

func (m endMarker) encode(data []byte, salt uint64) {
	for i, field := range [...]uint32{m.end.sequence, m.end.offset, m.requiredEnd.sequence, m.requiredEnd.offset} {
		littleEndian.PutUint32(data[8+4*i:], field)
	}
	data[24] = encodeBool(m.isCleanStop)
	littleEndian.PutUint64(data[25:], uint64(time.Now().UnixNano()))
	littleEndian.PutUint64(data, xxh3.HashSeed(data[8:endMarkerBytes], salt))
}

// readEndMarker returns the furthest valid copy, or the zero value if there is none.
func readEndMarker(options *Options, salt uint64) (marker endMarker, isDamaged bool, err error) {
	file, err := options.FS.Open(filepath.Join(options.Directory, endMarkerFileName), vfs.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		return marker, true, nil
	} else if err != nil {
		return marker, false, err
	}
	data := make([]byte, endMarkerBytes)
	for _, offset := range []int64{0, vfs.BlockBytes} {
		count, _ := file.ReadAt(data, offset)
		if count < len(data) || littleEndian.Uint64(data) != xxh3.HashSeed(data[8:], salt) {
			isDamaged = true
		} else if end := decodeAddress(data[8:]); marker.end.isBefore(end) {
			marker = endMarker{end: end, requiredEnd: decodeAddress(data[16:]), isCleanStop: data[24] != 0}
			marker.writeTimeNanos = int64(littleEndian.Uint64(data[25:]))
		}
	}
	return marker, isDamaged, file.Close()
}

// endMarkerFile writes the end marker. The writer's goroutine owns it.
type endMarkerFile struct {
	file vfs.File
	salt uint64
	// contents equals the file's contents.
	contents []byte
	// durable is the marker that was synced last, at syncTime.
	durable  endMarker
	syncTime time.Time
	// unsyncedWriteNanos is the Unix time at which the last write ended, or 0 if it is durable.
	unsyncedWriteNanos int64
}

// openEndMarkerFile durably stores marker. It overwrites an existing file, which works on a full disk too.
func openEndMarkerFile(options *Options, salt uint64, marker endMarker) (*endMarkerFile, error) {
	file, err := options.FS.Open(filepath.Join(options.Directory, endMarkerFileName), vfs.Create|vfs.NoCopyOnWrite)
	if err != nil {
		return nil, markUnreadable(err)
	}
	f := &endMarkerFile{file: file, salt: salt, contents: make([]byte, 2*vfs.BlockBytes)}
	if err := f.writeDurably(marker); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

// write stores marker so that it survives the end of the process.
func (f *endMarkerFile) write(marker endMarker) error {
	marker.encode(f.contents, f.salt)
	return f.writeContents(endMarkerBytes)
}

func (f *endMarkerFile) writeContents(sizeBytes int) error {
	_, err := f.file.WriteAt(f.contents[:sizeBytes], 0)
	f.unsyncedWriteNanos = time.Now().UnixNano()
	return err
}

// writeDurably stores marker so that it survives a power loss.
func (f *endMarkerFile) writeDurably(marker endMarker) error {
	if err := f.writeBothCopies(marker); err != nil {
		return err
	}
	return f.sync()
}

// writeBothCopies must be followed by sync. It writes whole blocks, which replaces unreadable ones.
func (f *endMarkerFile) writeBothCopies(marker endMarker) error {
	marker.encode(f.contents, f.salt)
	marker.encode(f.contents[vfs.BlockBytes:], f.salt)
	f.durable = marker
	f.syncTime = time.Now()
	return f.writeContents(len(f.contents))
}

func (f *endMarkerFile) sync() error {
	f.unsyncedWriteNanos = 0
	return f.file.Sync()
}

// isSyncDue reports whether marker should become durable together with the next frame. It must if it names a new
// segment, so that no batch is acknowledged from a file whose removal would go unnoticed.
func (f *endMarkerFile) isSyncDue(marker endMarker, isIdle bool) bool {
	if marker.requiredEnd == f.durable.requiredEnd {
		return false
	}
	return marker.end.sequence != f.durable.end.sequence || isIdle || time.Since(f.syncTime) >= endMarkerSyncInterval
}
