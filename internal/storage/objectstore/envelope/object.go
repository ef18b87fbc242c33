package envelope

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// tailBytes is the size of Open's first request. It covers the index of 2,000 blocks.
const tailBytes = 8 << 10

// Object is the verified index of a stored object, which takes 8 bytes per block. It is safe for concurrent use, and
// needs no Close.
type Object struct {
	store   objectstore.Store
	name    string
	options Options
	header  header
	codec   *blockCodec

	contentBytes int64
	storedBytes  int64
	// blockOffsets has the offset of each content block in the stored object, and then that of the index block.
	blockOffsets []int64
}

// Open reads and verifies the footer and index of an object, with one request unless the index exceeds 8 KiB.
func Open(ctx context.Context, store objectstore.Store, name string, options Options) (*Object, error) {
	options, err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	object := &Object{store: store, name: name, options: options}
	if err := object.loadIndex(ctx); err != nil {
		return nil, fmt.Errorf("open object %s: %w", name, err)
	}
	return object, nil
}

// Size returns the size of the content in bytes.
func (o *Object) Size() int64 { return o.contentBytes }

// StoredSize returns the size of the object in the store.
func (o *Object) StoredSize() int64 { return o.storedBytes }

// KeyID returns the ID of the object's key, unless it is plaintext.
func (o *Object) KeyID() (id KeyID, isEncrypted bool) {
	return o.header.KeyID, o.header.Protection == protectionAESGCM
}

func (o *Object) loadIndex(ctx context.Context) error {
	tail, info, err := o.store.Get(ctx, o.name, objectstore.Suffix, tailBytes)
	if err != nil && !errors.Is(err, objectstore.ErrInvalidRange) {
		return err
	}
	o.storedBytes = info.SizeBytes
	var blockCount int
	o.header, blockCount, err = decodeFooter(tail)
	if err != nil {
		return o.explainInvalidFooter(ctx, err)
	}
	if o.header.NameHash != xxh3.HashString(o.name) {
		return ErrWrongObject
	}
	o.codec, err = newBlockCodec(o.header, o.name, o.options)
	if err != nil {
		return err
	}
	indexEnd := o.storedBytes - footerBytes
	indexStart := indexEnd - int64(blockOverheadBytes+indexPrefixBytes+blockCount*indexEntryBytes)
	if indexStart < headerBytes {
		return fmt.Errorf("%w: %d bytes cannot hold blockCount=%d", ErrTruncated, o.storedBytes, blockCount)
	}
	var stored []byte
	if tailStart := o.storedBytes - int64(len(tail)); indexStart >= tailStart {
		stored = tail[indexStart-tailStart : indexEnd-tailStart]
	} else {
		stored, err = o.fetchRange(ctx, indexStart, indexEnd)
		if err != nil {
			return err
		}
	}
	kind, index, err := o.codec.openBlock(stored, blockCount)
	if err != nil {
		return fmt.Errorf("index: %w", err)
	}
	if kind != kindIndex {
		return fmt.Errorf("%w: the index block has kind=%d", ErrDamaged, kind)
	}
	return o.decodeIndex(index, blockCount, indexStart)
}

// explainInvalidFooter returns footerErr, unless the header shows that the object has another format.
func (o *Object) explainInvalidFooter(ctx context.Context, footerErr error) error {
	if o.storedBytes == 0 {
		return footerErr
	}
	data, err := o.fetchRange(ctx, 0, min(headerBytes, o.storedBytes))
	if err != nil {
		return err
	}
	if _, err := decodeHeader(data); errors.Is(err, ErrFormat) {
		return err
	}
	return footerErr
}

func (o *Object) decodeIndex(index []byte, blockCount int, indexStart int64) error {
	blockBytes := int64(o.header.BlockBytes)
	o.contentBytes = int64(byteOrder.Uint64(index))
	if o.contentBytes < 0 || max(0, o.contentBytes-1)/blockBytes+1 != int64(blockCount) {
		return fmt.Errorf("%w: contentBytes=%d does not fit blockCount=%d and blockBytes=%d", ErrDamaged, o.contentBytes, blockCount, blockBytes)
	}
	o.blockOffsets = make([]int64, blockCount+1)
	o.blockOffsets[0] = headerBytes
	for blockIndex := range blockCount {
		storedBytes := int64(byteOrder.Uint32(index[indexPrefixBytes+blockIndex*indexEntryBytes:]))
		if storedBytes < blockOverheadBytes || storedBytes > blockBytes+blockOverheadBytes {
			return fmt.Errorf("%w: the index gives block %d storedBytes=%d", ErrDamaged, blockIndex, storedBytes)
		}
		o.blockOffsets[blockIndex+1] = o.blockOffsets[blockIndex] + storedBytes
	}
	switch excessBytes := indexStart - o.blockOffsets[blockCount]; {
	case excessBytes < 0:
		return fmt.Errorf("%w: %d bytes are missing before the index", ErrTruncated, -excessBytes)
	case excessBytes > 0:
		return fmt.Errorf("%w: there are %d excess bytes before the index", ErrDamaged, excessBytes)
	}
	return nil
}

// fetchRange returns all stored bytes from start to end.
func (o *Object) fetchRange(ctx context.Context, start, end int64) ([]byte, error) {
	data, _, err := o.store.Get(ctx, o.name, start, end-start)
	if errors.Is(err, objectstore.ErrInvalidRange) || (err == nil && int64(len(data)) < end-start) {
		return nil, fmt.Errorf("%w: it ends before byte %d, and had %d bytes when it was opened", ErrTruncated, end, o.storedBytes)
	}
	return data, err
}

// getContentOffset returns the offset in the content at which a block starts, or the content's size.
func (o *Object) getContentOffset(blockIndex int) int64 {
	return min(int64(blockIndex)*int64(o.header.BlockBytes), o.contentBytes)
}

// readRange returns the content from start to end, which must not be empty, with one request. With an error it returns
// the part before the block that failed.
func (o *Object) readRange(ctx context.Context, start, end int64) ([]byte, error) {
	blockBytes := int64(o.header.BlockBytes)
	firstBlock, endBlock := int(start/blockBytes), int((end-1)/blockBytes)+1
	content, err := o.readBlocks(ctx, firstBlock, endBlock)
	if err != nil {
		err = fmt.Errorf("read object %s: %w", o.name, err)
	}
	contentStart, verifiedBytes := o.getContentOffset(firstBlock), int64(len(content))
	return content[min(start-contentStart, verifiedBytes):min(end-contentStart, verifiedBytes)], err
}

// readBlocks returns the content of the blocks from firstBlock to endBlock, or to the one that failed.
func (o *Object) readBlocks(ctx context.Context, firstBlock, endBlock int) ([]byte, error) {
	storedStart := o.blockOffsets[firstBlock]
	if firstBlock == 0 {
		storedStart = 0 // So a read of all content checks every stored byte.
	}
	stored, err := o.fetchRange(ctx, storedStart, o.blockOffsets[endBlock])
	if err != nil {
		return nil, err
	}
	if firstBlock == 0 && !bytes.HasPrefix(stored, o.header.encode()) {
		return nil, fmt.Errorf("%w: the header differs from its copy in the footer", ErrDamaged)
	}
	decoder, err := newDecoder()
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	contentStart := o.getContentOffset(firstBlock)
	content := make([]byte, o.getContentOffset(endBlock)-contentStart)
	for blockIndex := firstBlock; blockIndex < endBlock; blockIndex++ {
		start, end := o.getContentOffset(blockIndex)-contentStart, o.getContentOffset(blockIndex+1)-contentStart
		block := stored[o.blockOffsets[blockIndex]-storedStart : o.blockOffsets[blockIndex+1]-storedStart]
		if err := o.codec.decodeBlock(decoder, content[start:end], block, blockIndex); err != nil {
			return content[:start], err
		}
	}
	return content, nil
}

// ReadAt is io.ReaderAt's method with a context. It makes one request, for the blocks that overlap the range.
func (o *Object) ReadAt(ctx context.Context, buffer []byte, offset int64) (count int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("%w: offset=%d is negative", objectstore.ErrInvalidArgument, offset)
	}
	if lengthBytes := min(int64(len(buffer)), o.contentBytes-offset); lengthBytes > 0 {
		var content []byte
		content, err = o.readRange(ctx, offset, offset+lengthBytes)
		count = copy(buffer, content)
	}
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}
