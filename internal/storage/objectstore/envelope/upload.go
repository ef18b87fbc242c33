package envelope

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

const copyBufferBytes = 256 << 10

// Spool holds an encoded object until the store has acknowledged it, because each attempt must send the same bytes. A
// vfs.File is one. It needs no sync, and can be reused.
type Spool interface {
	io.ReaderAt
	io.WriterAt
}

// Upload encodes content into spool, and stores it under name. It returns the size of the stored object.
//
// Unlike objectstore.Store.Put, it compares decoded content: it succeeds if an earlier call, also of another process or
// with another key of the keyring, has stored the same. It returns objectstore.ErrConflict for other content, and the
// error of Open or Reader for an object that it cannot read.
func Upload(ctx context.Context, store objectstore.Store, name string, content *io.SectionReader, spool Spool, options Options) (storedBytes int64, err error) {
	output := io.NewOffsetWriter(spool, 0)
	writer, err := NewWriter(output, name, options)
	if err != nil {
		return 0, err
	}
	err = visitChunks(ctx, content, func(data []byte) error {
		_, err := writer.Write(data)
		return err
	})
	if err == nil {
		err = writer.Close()
	}
	if err != nil {
		return 0, fmt.Errorf("encode object %s: %w", name, err)
	}
	storedBytes, err = output.Seek(0, io.SeekCurrent)
	if err == nil {
		err = store.Put(ctx, name, io.NewSectionReader(spool, 0, storedBytes))
	}
	if !errors.Is(err, objectstore.ErrConflict) {
		return storedBytes, err
	}
	object, err := Open(ctx, store, name, options)
	if err != nil {
		return 0, err
	}
	return object.StoredSize(), object.Compare(ctx, content)
}

// Compare reads and verifies the whole object. It returns objectstore.ErrConflict unless it has the bytes of expected.
func (o *Object) Compare(ctx context.Context, expected *io.SectionReader) error {
	if o.contentBytes != expected.Size() {
		return fmt.Errorf("%w: object %s has %d bytes of content, expected %d", objectstore.ErrConflict, o.name, o.contentBytes, expected.Size())
	}
	reader, err := o.NewReader(ctx, 0, o.contentBytes)
	if err != nil {
		return err
	}
	defer reader.Close()
	buffer := make([]byte, min(o.contentBytes, copyBufferBytes))
	return visitChunks(ctx, expected, func(data []byte) error {
		if _, err := io.ReadFull(reader, buffer[:len(data)]); err != nil {
			return err
		}
		if !bytes.Equal(buffer[:len(data)], data) {
			return fmt.Errorf("%w: the content of object %s differs", objectstore.ErrConflict, o.name)
		}
		return nil
	})
}

// visitChunks passes all bytes of content to visit. It fails if the source of content ends early.
func visitChunks(ctx context.Context, content *io.SectionReader, visit func([]byte) error) error {
	buffer := make([]byte, min(content.Size(), copyBufferBytes))
	for offset := int64(0); offset < content.Size(); offset += copyBufferBytes {
		if err := ctx.Err(); err != nil {
			return err
		}
		data := buffer[:min(content.Size()-offset, copyBufferBytes)]
		if count, err := content.ReadAt(data, offset); count < len(data) {
			return fmt.Errorf("read the content at offset=%d of sizeBytes=%d: %w", offset+int64(count), content.Size(), err)
		}
		if err := visit(data); err != nil {
			return err
		}
	}
	return nil
}
