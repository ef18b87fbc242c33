package envelope

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func newTestOptions(t *testing.T) Options {
	keyring, err := NewKeyring(bytes.Repeat([]byte{7}, KeyBytes))
	require.NoError(t, err)
	return Options{Keyring: keyring, AllowsPlaintext: true, BlockBytes: MinBlockBytes}
}

func readStoredBytes(t *testing.T, name string, stored []byte) ([]byte, error) {
	ctx := context.Background()
	store, err := objectstore.Open(objectstore.Location{Directory: "/store"}, objectstore.Options{Access: objectstore.Create, FileSystem: vfs.NewMemFS()})
	require.NoError(t, err)
	require.NoError(t, store.Put(ctx, name, io.NewSectionReader(bytes.NewReader(stored), 0, int64(len(stored)))))
	object, err := Open(ctx, store, name, newTestOptions(t))
	if err != nil {
		return nil, err
	}
	reader, err := object.NewReader(ctx, 0, object.Size())
	require.NoError(t, err)
	defer reader.Close()
	return io.ReadAll(reader)
}

func TestObjectsOfVersion1StayReadable(t *testing.T) {
	for _, name := range []string{"version_1_encrypted", "version_1_plaintext"} {
		stored, err := os.ReadFile("testdata/" + name)
		require.NoError(t, err)
		content, err := readStoredBytes(t, name, stored)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("payment ", 257), string(content))
	}
}

// objectParts describes an object of one block, whose hashes and tags are valid whatever its fields are.
type objectParts struct {
	header       header
	kind         blockKind
	payload      []byte
	contentBytes uint64
	blockCount   int
}

func buildObject(t *testing.T, parts objectParts) []byte {
	codec, err := newBlockCodec(parts.header, "a", newTestOptions(t))
	require.NoError(t, err)
	block := codec.sealBlock(nil, 0, parts.kind, parts.payload)
	index := byteOrder.AppendUint32(byteOrder.AppendUint64(nil, parts.contentBytes), uint32(len(block)))
	return slices.Concat(parts.header.encode(), block, codec.sealBlock(nil, 1, kindIndex, index), encodeFooter(parts.header, parts.blockCount))
}

func newObjectParts(t *testing.T, objectProtection protection) objectParts {
	objectHeader := header{
		Magic: [8]byte([]byte(headerMagic)), Version: formatVersion, Protection: objectProtection, BlockBytes: MinBlockBytes,
		KeyID: newTestOptions(t).Keyring.CurrentID(), NameHash: xxh3.HashString("a"),
	}
	return objectParts{objectHeader, kindRaw, []byte("content"), 7, 1}
}

func TestAuthenticObjectsWithInvalidFields(t *testing.T) {
	encoder, err := newEncoder(MaxBlockBytes)
	require.NoError(t, err)
	setCompressedPayload := func(payload []byte) func(*objectParts) {
		return func(parts *objectParts) { parts.kind, parts.payload = kindZstd, payload }
	}
	// A zstd frame without a declared size, with 200 run-length blocks of 128 KiB.
	undeclaredBomb := slices.Concat([]byte{0x28, 0xb5, 0x2f, 0xfd, 0, 0x38}, bytes.Repeat([]byte{2, 0, 0x10, 0}, 199), []byte{3, 0, 0x10, 0})
	for name, testCase := range map[string]struct {
		change          func(*objectParts)
		expectedErr     error
		expectedMessage string
	}{
		"LaterVersion":      {func(parts *objectParts) { parts.header.Version = 2 }, ErrFormat, "version=2"},
		"UnknownProtection": {func(parts *objectParts) { parts.header.Protection = 3 }, ErrFormat, "protection=3"},
		"HugeBlocks":        {func(parts *objectParts) { parts.header.BlockBytes = 1 << 31 }, ErrDamaged, "blockBytes=2147483648"},
		"EmptyBlocks":       {func(parts *objectParts) { parts.header.BlockBytes = 0 }, ErrDamaged, "blockBytes=0"},
		"HugeIndex":         {func(parts *objectParts) { parts.blockCount = 1 << 30 }, ErrDamaged, "blockCount=1073741824"},
		"IndexBeyondStart":  {func(parts *objectParts) { parts.blockCount = 1000 }, ErrTruncated, "blockCount=1000"},
		"HugeContent":       {func(parts *objectParts) { parts.contentBytes = 1 << 40 }, ErrDamaged, "contentBytes=1099511627776"},
		"NegativeContent":   {func(parts *objectParts) { parts.contentBytes = 1 << 63 }, ErrDamaged, "contentBytes=-"},
		"OversizedBlock":    {func(parts *objectParts) { parts.payload = make([]byte, 2000) }, ErrDamaged, "storedBytes=2040"},
		"ShortBlock":        {func(parts *objectParts) { parts.contentBytes = 8 }, ErrDamaged, "has 7 bytes, expected 8"},
		"UnknownKind":       {func(parts *objectParts) { parts.kind = 9 }, ErrDamaged, "kind=9"},
		"DeclaredBomb":      {setCompressedPayload(encoder.EncodeAll(make([]byte, 1<<20), nil)), ErrDamaged, "exceeds configured limit"},
		"UndeclaredBomb":    {setCompressedPayload(undeclaredBomb), ErrDamaged, "exceeds configured limit"},
	} {
		parts := newObjectParts(t, protectionAESGCM)
		_, err := readStoredBytes(t, "a", buildObject(t, parts))
		require.NoError(t, err)
		testCase.change(&parts)
		_, err = readStoredBytes(t, "a", buildObject(t, parts))
		require.ErrorIs(t, err, testCase.expectedErr, name)
		require.ErrorContains(t, err, testCase.expectedMessage, name)
	}
}

// The hash of the name only selects the error. The binding is that of the tags.
func TestBlocksAreBoundToTheName(t *testing.T) {
	for _, objectProtection := range []protection{protectionChecksum, protectionAESGCM} {
		parts := newObjectParts(t, objectProtection)
		parts.header.NameHash = xxh3.HashString("b")
		_, err := readStoredBytes(t, "b", buildObject(t, parts))
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestWriterRefusesMoreBlocksThanAReaderAccepts(t *testing.T) {
	writer, err := NewWriter(io.Discard, "a", newTestOptions(t))
	require.NoError(t, err)
	writer.blockCount = MaxBlockCount - 1
	_, err = writer.Write(make([]byte, MinBlockBytes+1))
	require.NoError(t, err)
	require.ErrorIs(t, writer.Close(), objectstore.ErrInvalidArgument)
}
