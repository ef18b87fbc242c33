package storetest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

// RunConformance checks the contract of objectstore.Store. openStore returns a new empty store.
func RunConformance(t *testing.T, openStore func(*testing.T) objectstore.Store) {
	for name, check := range map[string]func(*testing.T, objectstore.Store){
		"CreateOnly":            checkCreateOnly,
		"Ranges":                checkRanges,
		"AbsenceAndDeletion":    checkAbsenceAndDeletion,
		"DirectoryIsNoObject":   checkDirectoryIsNoObject,
		"Listing":               checkListing,
		"DeletionWhileListing":  checkDeletionWhileListing,
		"ShortContent":          checkShortContent,
		"InvalidArguments":      checkInvalidArguments,
		"Cancellation":          checkCancellation,
		"Counts":                checkCounts,
		"Identity":              checkIdentity,
		"ProbeLeavesNoObject":   checkProbe,
		"EnvelopeUploadAndRead": checkEnvelope,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, openStore(t))
		})
	}
}

func checkCreateOnly(t *testing.T, store objectstore.Store) {
	content := GenerateBytes(1, 5<<20+1) // More than one request of the comparison.
	require.NoError(t, store.Put(t.Context(), "a/b", NewContent(content)))
	require.NoError(t, store.Put(t.Context(), "a/b", NewContent(content)))
	otherLastByte := bytes.Clone(content)
	otherLastByte[len(content)-1]++
	for _, other := range [][]byte{otherLastByte, content[:100], append(bytes.Clone(content), 0)} {
		require.ErrorIs(t, store.Put(t.Context(), "a/b", NewContent(other)), objectstore.ErrConflict)
	}
	require.True(t, bytes.Equal(content, ReadObject(t, store, "a/b")))
}

func checkRanges(t *testing.T, store objectstore.Store) {
	require.NoError(t, store.Put(t.Context(), "digits", NewContent("0123456789")))
	for _, testCase := range []struct {
		offset, lengthBytes int64
		expected            string
	}{
		{0, 1, "0"}, {0, 10, "0123456789"}, {0, 11, "0123456789"}, {3, 4, "3456"}, {9, 1, "9"}, {8, 100, "89"},
		{objectstore.Suffix, 3, "789"}, {objectstore.Suffix, 10, "0123456789"}, {objectstore.Suffix, 100, "0123456789"},
	} {
		data, info, err := store.Get(t.Context(), "digits", testCase.offset, testCase.lengthBytes)
		require.NoError(t, err, "%+v", testCase)
		require.Equal(t, testCase.expected, string(data), "%+v", testCase)
		require.EqualValues(t, 10, info.SizeBytes)
	}
	for _, offset := range []int64{10, 11, 1 << 32} {
		_, _, err := store.Get(t.Context(), "digits", offset, 1)
		require.ErrorIs(t, err, objectstore.ErrInvalidRange, "offset=%d", offset)
	}
}

func checkAbsenceAndDeletion(t *testing.T, store objectstore.Store) {
	name := "a/b/" + strings.Repeat("c", objectstore.MaxNameBytes-4)
	requireAbsence := func() {
		_, err := store.Stat(t.Context(), name)
		require.ErrorIs(t, err, objectstore.ErrNotFound)
		require.NotErrorIs(t, err, objectstore.ErrUnknown)
		_, _, err = store.Get(t.Context(), name, objectstore.Suffix, 1)
		require.ErrorIs(t, err, objectstore.ErrNotFound)
		require.Empty(t, ListNames(t, store, "", 10))
		require.NoError(t, store.Delete(t.Context(), name))
	}
	requireAbsence()
	require.NoError(t, store.Put(t.Context(), name, NewContent("12345")))
	info, err := store.Stat(t.Context(), name)
	require.NoError(t, err)
	page, err := store.List(t.Context(), "", objectstore.PageToken{}, 10)
	require.NoError(t, err)
	require.Len(t, page.Objects, 1)
	for _, info := range []objectstore.Info{info, page.Objects[0]} {
		require.Equal(t, name, info.Name)
		require.EqualValues(t, 5, info.SizeBytes)
		require.WithinDuration(t, time.Now(), info.ModifyTime, time.Hour)
	}
	require.NoError(t, store.Delete(t.Context(), name))
	requireAbsence()
}

func checkDirectoryIsNoObject(t *testing.T, store objectstore.Store) {
	require.NoError(t, store.Put(t.Context(), "a/b", NewContent("content")))
	for _, name := range []string{"a", "a/b/c"} {
		_, err := store.Stat(t.Context(), name)
		require.ErrorIs(t, err, objectstore.ErrNotFound, name)
		require.NoError(t, store.Delete(t.Context(), name))
	}
	require.Equal(t, "content", string(ReadObject(t, store, "a/b")))
}

func checkListing(t *testing.T, store objectstore.Store) {
	names := []string{"0", "a/0/x", "a/0/y", "a/00", "a/1", "a/z/z/z", "a0", "a_/b", "aa/a", "ab", "b/a", "z"}
	require.True(t, slices.IsSorted(names))
	for _, name := range slices.Backward(names) {
		require.NoError(t, store.Put(t.Context(), name, NewContent(name)))
	}
	for _, directory := range []string{"", "a/", "a/0/", "a/z/", "a/z/z/", "aa/", "ab/", "c/", "c/d/"} {
		var expected []string
		for _, name := range names {
			if strings.HasPrefix(name, directory) {
				expected = append(expected, name)
			}
		}
		for _, pageSize := range []int{1, 2, 3, 4, 5, len(names), objectstore.MaxPageSize} {
			assert.Equal(t, expected, ListNames(t, store, directory, pageSize), "directory=%q pageSize=%d", directory, pageSize)
		}
	}
	page, err := store.List(t.Context(), "", objectstore.PageToken{}, 5)
	require.NoError(t, err)
	require.Len(t, page.Objects, 5)
	require.False(t, page.IsLast)
	_, err = store.List(t.Context(), "b/", page.NextToken, 5)
	require.ErrorIs(t, err, objectstore.ErrInvalidArgument)
}

// checkDeletionWhileListing removes the name after which each page starts, as a collection of orphans does.
func checkDeletionWhileListing(t *testing.T, store objectstore.Store) {
	var expected, deleted []string
	for index := range 12 {
		expected = append(expected, fmt.Sprintf("logs/%d/%02d", index/3, index))
		require.NoError(t, store.Put(t.Context(), expected[index], NewContent("content")))
	}
	require.NoError(t, objectstore.ListAll(t.Context(), store, "logs/", 2, func(info objectstore.Info) error {
		deleted = append(deleted, info.Name)
		return store.Delete(t.Context(), info.Name)
	}))
	require.Equal(t, expected, deleted)
	require.Empty(t, ListNames(t, store, "", 2))
}

func checkShortContent(t *testing.T, store objectstore.Store) {
	RequireUnknown(t, store.Put(t.Context(), "short", io.NewSectionReader(strings.NewReader("12345"), 0, 6)))
	require.Empty(t, ListNames(t, store, "", 10))
}

func checkInvalidArguments(t *testing.T, store objectstore.Store) {
	for _, name := range []string{"", "/a", "a/", "a//b", "../a", "a.b", "a-b", "A", "a b", "a\n", strings.Repeat("a", objectstore.MaxNameBytes+1)} {
		require.ErrorIs(t, store.Put(t.Context(), name, NewContent("x")), objectstore.ErrInvalidArgument, name)
		require.ErrorIs(t, store.Delete(t.Context(), name), objectstore.ErrInvalidArgument, name)
		_, err := store.Stat(t.Context(), name)
		require.ErrorIs(t, err, objectstore.ErrInvalidArgument, name)
	}
	for _, sizeBytes := range []int64{0, objectstore.MaxObjectBytes + 1} {
		content := io.NewSectionReader(strings.NewReader(""), 0, sizeBytes)
		require.ErrorIs(t, store.Put(t.Context(), "a", content), objectstore.ErrInvalidArgument)
	}
	for _, bounds := range [][2]int64{{-2, 1}, {0, 0}, {0, -1}, {1 << 62, 1}, {1, 1<<63 - 1}} {
		_, _, err := store.Get(t.Context(), "a", bounds[0], bounds[1])
		require.ErrorIs(t, err, objectstore.ErrInvalidArgument, bounds)
	}
	for _, arguments := range []struct {
		directory string
		pageSize  int
	}{{"../", 1}, {"/", 1}, {"a", 1}, {"", 0}, {"", objectstore.MaxPageSize + 1}} {
		_, err := store.List(t.Context(), arguments.directory, objectstore.PageToken{}, arguments.pageSize)
		require.ErrorIs(t, err, objectstore.ErrInvalidArgument, arguments)
	}
	require.Zero(t, store.Counts())
}

func checkCancellation(t *testing.T, store objectstore.Store) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for operation, err := range RunEachOperation(ctx, store, "absent") {
		RequireUnknown(t, err)
		require.ErrorIs(t, err, context.Canceled, operation)
	}
}

func checkCounts(t *testing.T, store objectstore.Store) {
	require.NoError(t, store.Put(t.Context(), "a", NewContent("content")))
	for operation, err := range RunEachOperation(t.Context(), store, "a") {
		require.NoError(t, err, operation)
	}
	// The repeated Put reads the object.
	expected := objectstore.Counts{PutRequests: 2, GetRequests: 3, ListRequests: 1, DeleteRequests: 1, WrittenBytes: 7, ReadBytes: 15}
	actual := store.Counts()
	if actual.FailedRequests == 0 {
		require.Equal(t, expected, actual)
		return
	}
	// A real server can fail a request, which is then repeated. Both attempts must count.
	sumRequests := func(c objectstore.Counts) int64 {
		return c.PutRequests + c.GetRequests + c.ListRequests + c.DeleteRequests
	}
	require.GreaterOrEqual(t, sumRequests(actual), sumRequests(expected)+actual.FailedRequests)
}

func checkIdentity(t *testing.T, store objectstore.Store) {
	_, err := objectstore.ReadIdentity(t.Context(), store)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	var identities [3]objectstore.Identity
	var creators sync.WaitGroup
	for index := range identities {
		creators.Go(func() {
			var err error
			identities[index], err = objectstore.CreateIdentity(t.Context(), store)
			assert.NoError(t, err)
		})
	}
	creators.Wait()
	expected, err := objectstore.CreateIdentity(t.Context(), store)
	require.NoError(t, err)
	require.NotZero(t, expected)
	require.Equal(t, [3]objectstore.Identity{expected, expected, expected}, identities)
	actual, err := objectstore.ReadIdentity(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func checkProbe(t *testing.T, store objectstore.Store) {
	require.NoError(t, objectstore.Probe(t.Context(), store))
	t.Logf("%+v", store.Counts())
	require.Empty(t, ListNames(t, store, "", 10))
}

func newEnvelopeOptions(t *testing.T) envelope.Options {
	keyring, err := envelope.NewKeyring(GenerateBytes(2, envelope.KeyBytes))
	require.NoError(t, err)
	return envelope.Options{Keyring: keyring, BlockBytes: 16 << 10, RequestBytes: 64 << 10}
}

func checkEnvelope(t *testing.T, store objectstore.Store) {
	options := newEnvelopeOptions(t)
	content := fmt.Appendf(nil, "%x", GenerateBytes(3, 300_000))
	for range 2 {
		storedBytes, err := envelope.Upload(t.Context(), store, "segments/1", NewContent(content), NewSpool(t), options)
		require.NoError(t, err)
		require.EqualValues(t, len(ReadObject(t, store, "segments/1")), storedBytes)
	}
	object, err := envelope.Open(t.Context(), store, "segments/1", options)
	require.NoError(t, err)
	reader, err := object.NewReader(t.Context(), 1234, 500_000)
	require.NoError(t, err)
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content[1234:501_234], actual))
}
