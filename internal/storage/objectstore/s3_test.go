package objectstore_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
)

func TestS3Conformance(t *testing.T) {
	endpoint := storetest.StartServer(t)
	storetest.RunConformance(t, func(t *testing.T) objectstore.Store { return storetest.OpenS3(t, endpoint, nil) })
}

func TestS3Faults(t *testing.T) { storetest.RunFaults(t, storetest.StartServer(t)) }

func openStoreWithProxy(t *testing.T) (objectstore.Store, *storetest.Proxy) {
	proxy := storetest.StartProxy(t, storetest.StartServer(t))
	return storetest.OpenS3(t, proxy.URL, nil), proxy
}

func changeRequest(change func(*http.Request)) storetest.Fault {
	return func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
		change(request)
		upstream.ServeHTTP(writer, request)
	}
}

func replaceInQuery(oldText, newText string) storetest.Fault {
	return changeRequest(func(request *http.Request) {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, oldText, newText, 1)
	})
}

func TestProbeRejectsDefectiveServers(t *testing.T) {
	var putCount atomic.Int64
	for name, testCase := range map[string]struct {
		fault           storetest.Fault
		expectedMessage string
	}{
		"IgnoresConditions": {changeRequest(func(request *http.Request) { request.Header.Del("If-None-Match") }), "a conditional put over other content gave success"},
		"IgnoresRanges":     {changeRequest(func(request *http.Request) { request.Header.Del("Range") }), "the response to bytes=3-9 has bytes 0-25"},
		"IgnoresStartAfter": {replaceInQuery("start-after", "ignored"), "the listing of prefix"},
		"OmitsNewObjects":   {replaceInQuery("probe", "other"), "a listing gave []"},
		"RacingCreationsSucceed": {changeRequest(func(request *http.Request) {
			if request.Method == http.MethodPut && putCount.Add(1) > 3 {
				request.Header.Del("If-None-Match")
			}
		}), "3 of 3 concurrent creations"},
		"IgnoresDeletions": {func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			if request.Method != http.MethodDelete {
				upstream.ServeHTTP(writer, request)
			}
		}, "a read of a deleted object gave success"},
	} {
		t.Run(name, func(t *testing.T) {
			store, proxy := openStoreWithProxy(t)
			proxy.SetDefaultFault(testCase.fault)
			err := objectstore.Probe(t.Context(), store)
			require.ErrorIs(t, err, objectstore.ErrUnsupported)
			require.ErrorContains(t, err, testCase.expectedMessage)
			if name != "IgnoresDeletions" {
				proxy.SetDefaultFault(storetest.Forward)
				require.Empty(t, storetest.ListNames(t, store, "", 10))
			}
		})
	}
}

func TestResponseWithAnotherRangeIsRejected(t *testing.T) {
	store, proxy := openStoreWithProxy(t)
	require.NoError(t, store.Put(t.Context(), "a", storetest.NewContent("0123456789")))
	proxy.QueueFaults(changeRequest(func(request *http.Request) { request.Header.Set("Range", "bytes=3-5") }))
	_, _, err := store.Get(t.Context(), "a", 2, 3)
	storetest.RequireUnknown(t, err)
	require.ErrorIs(t, err, objectstore.ErrUnsupported)
}

func TestListingContinuesAfterPagesOfForeignKeys(t *testing.T) {
	store, proxy := openStoreWithProxy(t)
	for _, name := range []string{"b", "c", "d"} {
		proxy.QueueFaults(changeRequest(func(request *http.Request) { request.URL.Path += ".txt" }))
		require.NoError(t, store.Put(t.Context(), name, storetest.NewContent("foreign")))
	}
	for _, name := range []string{"a", "e"} {
		require.NoError(t, store.Put(t.Context(), name, storetest.NewContent("content")))
	}
	require.Equal(t, []string{"a", "e"}, storetest.ListNames(t, store, "", 1))

	require.NoError(t, store.Delete(t.Context(), "a"))
	proxy.SetDefaultFault(replaceInQuery("continuation-token", "ignored"))
	_, err := store.List(t.Context(), "", objectstore.PageToken{}, 1)
	require.ErrorIs(t, err, objectstore.ErrUnsupported)
}

func TestDamagedIdentityIsNeitherAbsentNorReplaced(t *testing.T) {
	store, _ := openStoreWithProxy(t)
	_, err := objectstore.CreateIdentity(t.Context(), store)
	require.NoError(t, err)
	content := storetest.ReadObject(t, store, objectstore.IdentityName)
	for offset := range content {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1
		require.NoError(t, store.Delete(t.Context(), objectstore.IdentityName))
		require.NoError(t, store.Put(t.Context(), objectstore.IdentityName, storetest.NewContent(damaged)))
		_, err := objectstore.CreateIdentity(t.Context(), store)
		require.ErrorIs(t, err, objectstore.ErrInvalidIdentity, "offset=%d", offset)
	}
}
