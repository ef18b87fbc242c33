package envelope_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// The sizes of format version 1.
const (
	headerBytes      = 64
	blockBytes       = envelope.MinBlockBytes
	rawBlockBytes    = blockBytes + 40
	objectName       = "segments/1"
	objectPath       = "/store/objects/" + objectName
	storeDirectory   = "/store"
	otherObjectName  = "segments/2"
	firstKey, newKey = 1, 2
)

var envelopeErrors = []error{
	envelope.ErrFormat, envelope.ErrDamaged, envelope.ErrTruncated, envelope.ErrWrongBlock, envelope.ErrWrongObject,
	envelope.ErrWrongKey, envelope.ErrPlaintext,
}

// requireOnlyError requires that err matches expected and no other error that a caller could act on.
func requireOnlyError(t *testing.T, err, expected error, messageAndArguments ...any) {
	t.Helper()
	require.ErrorIs(t, err, expected, messageAndArguments...)
	for _, other := range append(slices.Clone(envelopeErrors), io.EOF, io.ErrUnexpectedEOF, objectstore.ErrNotFound, objectstore.ErrUnknown) {
		if !errors.Is(other, expected) {
			require.NotErrorIs(t, err, other, messageAndArguments...)
		}
	}
}

// newOptions returns options with the smallest blocks and the keys of the given seeds, or for plaintext without any.
func newOptions(t testing.TB, keySeeds ...byte) envelope.Options {
	options := envelope.Options{BlockBytes: blockBytes, RequestBytes: 3 * blockBytes, AllowsPlaintext: len(keySeeds) == 0}
	var keys [][]byte
	for _, seed := range keySeeds {
		keys = append(keys, storetest.GenerateBytes(seed, envelope.KeyBytes))
	}
	if len(keys) > 0 {
		var err error
		options.Keyring, err = envelope.NewKeyring(keys[0], keys[1:]...)
		require.NoError(t, err)
	}
	return options
}

func runInBothModes(t *testing.T, test func(*testing.T, envelope.Options)) {
	t.Run("Encrypted", func(t *testing.T) { test(t, newOptions(t, firstKey)) })
	t.Run("Plaintext", func(t *testing.T) { test(t, newOptions(t)) })
}

func encodeObject(t testing.TB, name string, content []byte, options envelope.Options) []byte {
	var output bytes.Buffer
	writer, err := envelope.NewWriter(&output, name, options)
	require.NoError(t, err)
	for chunk := range slices.Chunk(content, 700) {
		count, err := writer.Write(chunk)
		require.NoError(t, err)
		require.Equal(t, len(chunk), count)
	}
	require.NoError(t, writer.Close())
	return output.Bytes()
}

// newStore returns a store whose object objectName has the given bytes, which may be none.
func newStore(t testing.TB, stored []byte) (objectstore.Store, *vfs.MemFS) {
	fileSystem := vfs.NewMemFS()
	require.NoError(t, fileSystem.MkdirAll(storeDirectory+"/objects/segments"))
	require.NoError(t, vfs.WriteFile(fileSystem, objectPath, stored))
	return storetest.OpenDirectory(t, fileSystem, storeDirectory, objectstore.ReadWrite), fileSystem
}

// decodeObject returns the content up to the first error.
func decodeObject(t testing.TB, stored []byte, options envelope.Options) ([]byte, error) {
	store, _ := newStore(t, stored)
	object, err := envelope.Open(t.Context(), store, objectName, options)
	if err != nil {
		return nil, err
	}
	reader, err := object.NewReader(t.Context(), 0, object.Size())
	require.NoError(t, err)
	defer reader.Close()
	return io.ReadAll(reader)
}

// generateMixedContent returns content whose blocks are alternately compressible and not.
func generateMixedContent(sizeBytes int) []byte {
	content := storetest.GenerateBytes(3, sizeBytes)
	for offset := 0; offset < sizeBytes; offset += 2 * blockBytes {
		copy(content[offset:], strings.Repeat(fmt.Sprintf("%08d", offset), blockBytes/8))
	}
	return content
}

func TestRangesMatchTheContent(t *testing.T) {
	runInBothModes(t, func(t *testing.T, options envelope.Options) {
		random := rand.New(rand.NewPCG(1, 1))
		// The index of the last size needs a second request.
		for _, sizeBytes := range []int{0, 1, blockBytes - 1, blockBytes, blockBytes + 1, 3 * blockBytes, 20*blockBytes + 5, 2100 * blockBytes} {
			content := generateMixedContent(sizeBytes)
			store, _ := newStore(t, encodeObject(t, objectName, content, options))
			object, err := envelope.Open(t.Context(), store, objectName, options)
			require.NoError(t, err)
			require.EqualValues(t, 1+sizeBytes/(2100*blockBytes), store.Counts().GetRequests)
			require.NoError(t, object.Compare(t.Context(), storetest.NewContent(content)))
			for range 50 {
				offset, lengthBytes := random.IntN(sizeBytes+2), random.IntN(8*blockBytes)
				expected, actual := make([]byte, lengthBytes+1), make([]byte, lengthBytes+1)
				expectedCount, expectedErr := bytes.NewReader(content).ReadAt(expected, int64(offset))
				count, err := object.ReadAt(t.Context(), actual, int64(offset))
				require.Equal(t, expectedErr, err)
				require.Equal(t, expected[:expectedCount], actual[:count])

				reader, err := object.NewReader(t.Context(), int64(offset), int64(count))
				if offset > sizeBytes {
					require.ErrorIs(t, err, objectstore.ErrInvalidArgument)
					continue
				}
				actual, err = io.ReadAll(reader)
				require.NoError(t, err)
				require.Equal(t, expected[:expectedCount], actual)
				require.NoError(t, reader.Close())
			}
		}
	})
}

func TestEveryFlippedByteIsDamage(t *testing.T) {
	runInBothModes(t, func(t *testing.T, options envelope.Options) {
		content := generateMixedContent(blockBytes + 100)
		stored := encodeObject(t, objectName, content, options)
		for offset := range stored {
			damaged := bytes.Clone(stored)
			damaged[offset] ^= 1 << (offset % 8)
			actual, err := decodeObject(t, damaged, options)
			requireOnlyError(t, err, envelope.ErrDamaged, "offset=%d", offset)
			require.True(t, bytes.HasPrefix(content, actual))
		}
	})
}

func TestEveryTruncationIsReported(t *testing.T) {
	runInBothModes(t, func(t *testing.T, options envelope.Options) {
		stored := encodeObject(t, objectName, generateMixedContent(blockBytes+100), options)
		for sizeBytes := range stored {
			_, err := decodeObject(t, stored[:sizeBytes], options)
			requireOnlyError(t, err, envelope.ErrTruncated, "sizeBytes=%d", sizeBytes)
		}
		store, fileSystem := newStore(t, stored)
		object, err := envelope.Open(t.Context(), store, objectName, options)
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFile(fileSystem, objectPath, stored[:headerBytes+1]))
		for _, offset := range []int64{0, blockBytes} {
			_, err = object.ReadAt(t.Context(), make([]byte, 1), offset)
			requireOnlyError(t, err, envelope.ErrTruncated)
		}
	})
}

func TestRearrangedObjectsGiveDistinctErrors(t *testing.T) {
	runInBothModes(t, func(t *testing.T, options envelope.Options) {
		content := storetest.GenerateBytes(3, 3*blockBytes)
		stored := encodeObject(t, objectName, content, options)
		earlierEncoding := encodeObject(t, objectName, content, options)
		otherObject := encodeObject(t, otherObjectName, content, options)
		getBlock := func(stored []byte, index int) []byte { return stored[headerBytes+index*rawBlockBytes:][:rawBlockBytes] }
		joinBlocks := func(blocks ...[]byte) []byte {
			return slices.Concat(stored[:headerBytes], getBlock(stored, 0), slices.Concat(blocks...), stored[headerBytes+3*rawBlockBytes:])
		}
		require.Equal(t, stored, joinBlocks(getBlock(stored, 1), getBlock(stored, 2)))
		replacePayload := func(source []byte) []byte {
			return joinBlocks(getBlock(stored, 1)[:24], source[24:], getBlock(stored, 2))
		}
		for name, testCase := range map[string]struct {
			stored        []byte
			expectedErr   error
			readableBytes int
		}{
			"SwappedBlocks":          {joinBlocks(getBlock(stored, 2), getBlock(stored, 1)), envelope.ErrWrongBlock, blockBytes},
			"BlockOfOtherObject":     {joinBlocks(getBlock(stored, 1), getBlock(otherObject, 2)), envelope.ErrWrongBlock, 2 * blockBytes},
			"BlockOfOtherEncoding":   {joinBlocks(getBlock(earlierEncoding, 1), getBlock(stored, 2)), envelope.ErrWrongBlock, blockBytes},
			"PayloadOfOtherPosition": {replacePayload(getBlock(stored, 2)), envelope.ErrDamaged, blockBytes},
			"PayloadOfOtherObject":   {replacePayload(getBlock(otherObject, 1)), envelope.ErrDamaged, blockBytes},
			"MissingBlock":           {joinBlocks(getBlock(stored, 2)), envelope.ErrTruncated, 0},
			"RepeatedBlock":          {joinBlocks(getBlock(stored, 1), getBlock(stored, 1), getBlock(stored, 2)), envelope.ErrDamaged, 0},
			"OtherObject":            {otherObject, envelope.ErrWrongObject, 0},
			"NoEnvelope":             {content, envelope.ErrFormat, 0},
		} {
			actual, err := decodeObject(t, testCase.stored, options)
			requireOnlyError(t, err, testCase.expectedErr, name)
			require.True(t, bytes.Equal(content[:testCase.readableBytes], actual), name)
		}
	})
}

func TestKeyRotation(t *testing.T) {
	content := []byte("card 4242")
	oldOptions, rotatedOptions, newKeyOptions := newOptions(t, firstKey), newOptions(t, newKey, firstKey), newOptions(t, newKey)
	oldObject, newObject := encodeObject(t, objectName, content, oldOptions), encodeObject(t, objectName, content, rotatedOptions)
	for _, stored := range [][]byte{oldObject, newObject} {
		require.NotContains(t, string(stored), "card")
		actual, err := decodeObject(t, stored, rotatedOptions)
		require.NoError(t, err)
		require.Equal(t, content, actual)
	}
	store, _ := newStore(t, newObject)
	object, err := envelope.Open(t.Context(), store, objectName, newKeyOptions)
	require.NoError(t, err)
	keyID, isEncrypted := object.KeyID()
	require.True(t, isEncrypted)
	require.Equal(t, newKeyOptions.Keyring.CurrentID(), keyID)
	for _, options := range []envelope.Options{newKeyOptions, newOptions(t)} {
		_, err := decodeObject(t, oldObject, options)
		requireOnlyError(t, err, envelope.ErrWrongKey)
		require.ErrorContains(t, err, oldOptions.Keyring.CurrentID().String())
	}
	_, err = envelope.NewKeyring(make([]byte, envelope.KeyBytes), []byte("password"))
	require.ErrorContains(t, err, "key 2 has 8 bytes")
}

func TestPlaintextNeedsPermission(t *testing.T) {
	_, err := envelope.NewWriter(io.Discard, objectName, envelope.Options{})
	requireOnlyError(t, err, envelope.ErrPlaintext)
	stored := encodeObject(t, objectName, []byte("forged"), newOptions(t))
	options := newOptions(t, firstKey)
	_, err = decodeObject(t, stored, options)
	requireOnlyError(t, err, envelope.ErrPlaintext)
	options.AllowsPlaintext = true
	_, err = decodeObject(t, stored, options)
	require.NoError(t, err)
	require.NotContains(t, string(encodeObject(t, objectName, []byte("card"), options)), "card")
}

func TestEqualBlocksHaveDifferentCiphertexts(t *testing.T) {
	content := bytes.Repeat(storetest.GenerateBytes(3, blockBytes), 2)
	stored := slices.Concat(encodeObject(t, objectName, content, newOptions(t, firstKey)), encodeObject(t, objectName, content, newOptions(t, firstKey)))
	require.Equal(t, 1, bytes.Count(stored, stored[headerBytes+24:][:32]))
}

func TestUploadComparesDecodedContent(t *testing.T) {
	store, fileSystem := newStore(t, nil)
	content := generateMixedContent(300_000)
	spool := storetest.NewSpool(t)
	upload := func(name string, content *io.SectionReader) (int64, error) {
		return envelope.Upload(t.Context(), store, name, content, spool, newOptions(t, newKey, firstKey))
	}
	options := newOptions(t, firstKey)
	options.BlockBytes = 0
	stored := encodeObject(t, objectName, content, options)
	require.NoError(t, vfs.WriteFile(fileSystem, objectPath, stored))
	storedBytes, err := upload(objectName, storetest.NewContent(content))
	require.NoError(t, err)
	require.EqualValues(t, len(stored), storedBytes)
	for _, other := range [][]byte{content[:1000], append(bytes.Clone(content[:len(content)-1]), content[len(content)-1]+1)} {
		_, err = upload(objectName, storetest.NewContent(other))
		requireOnlyError(t, err, objectstore.ErrConflict)
	}
	require.NoError(t, fileSystem.FlipBit(objectPath, 1000))
	_, err = upload(objectName, storetest.NewContent(content))
	requireOnlyError(t, err, envelope.ErrDamaged)

	_, err = upload(otherObjectName, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))+1))
	require.ErrorContains(t, err, "read the content at offset=300000")
	require.Equal(t, []string{objectName}, storetest.ListNames(t, store, "", 10))
}

func TestStoreErrorsPassThrough(t *testing.T) {
	options := newOptions(t, firstKey)
	store, fileSystem := newStore(t, encodeObject(t, objectName, generateMixedContent(5000), options))
	_, err := envelope.Open(t.Context(), store, otherObjectName, options)
	requireOnlyError(t, err, objectstore.ErrNotFound)
	object, err := envelope.Open(t.Context(), store, objectName, options)
	require.NoError(t, err)
	fileSystem.SetHook(func(vfs.Operation, string) error { return syscall.EIO })
	_, err = object.ReadAt(t.Context(), make([]byte, 10_000), 1)
	requireOnlyError(t, err, objectstore.ErrUnknown)
	_, err = envelope.Open(t.Context(), store, objectName, options)
	requireOnlyError(t, err, objectstore.ErrUnknown)
}
