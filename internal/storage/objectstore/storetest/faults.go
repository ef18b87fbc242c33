package storetest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

var transientFaults = map[string]Fault{
	"409":            Reject(http.StatusConflict, "ConditionalRequestConflict"),
	"429":            Reject(http.StatusTooManyRequests, ""),
	"503":            Reject(http.StatusServiceUnavailable, "SlowDown"),
	"500AfterEffect": RejectAfterEffect(http.StatusInternalServerError, "InternalError"),
	"LostRequest":    LoseRequest,
	"LostResponse":   LoseResponse,
}

// RunFaults checks the S3 implementation through a Proxy for the server at endpoint.
func RunFaults(t *testing.T, endpoint string) {
	runCheck := func(name string, check func(*testing.T, *Proxy, objectstore.Store)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			proxy := StartProxy(t, endpoint)
			check(t, proxy, OpenS3(t, proxy.URL, nil))
		})
	}
	for name, fault := range transientFaults {
		runCheck("Retry/"+name, func(t *testing.T, proxy *Proxy, store objectstore.Store) { checkRetry(t, proxy, store, fault) })
		runCheck("Outage/"+name, func(t *testing.T, proxy *Proxy, store objectstore.Store) { checkOutage(t, proxy, store, fault) })
	}
	runCheck("Timeout", checkTimeout)
	runCheck("FailedComparison", checkFailedComparison)
	runCheck("ForeignResponses", checkForeignResponses)
	runCheck("TruncatedResponse", checkTruncatedResponse)
	runCheck("CorruptRequest", checkCorruptRequest)
	runCheck("CorruptResponse", checkCorruptResponse)
	runCheck("MissingBucket", checkMissingBucket)
	runCheck("WrongCredentials", checkWrongCredentials)
	runCheck("RandomFaults", checkRandomFaults)
}

func checkRetry(t *testing.T, proxy *Proxy, store objectstore.Store, fault Fault) {
	proxy.QueueFaults(fault, fault)
	require.NoError(t, store.Put(t.Context(), "a", NewContent("first")))
	proxy.QueueFaults(fault)
	require.ErrorIs(t, store.Put(t.Context(), "a", NewContent("other")), objectstore.ErrConflict)
	proxy.QueueFaults(fault)
	require.Equal(t, "first", string(ReadObject(t, store, "a")))
	proxy.QueueFaults(fault)
	require.Equal(t, []string{"a"}, ListNames(t, store, "", 10))
	proxy.QueueFaults(fault)
	require.NoError(t, store.Delete(t.Context(), "a"))
	proxy.QueueFaults(fault)
	_, err := store.Stat(t.Context(), "a")
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	counts := store.Counts()
	require.EqualValues(t, 7, counts.FailedRequests)
	require.Equal(t, proxy.RequestCount(), counts.PutRequests+counts.GetRequests+counts.ListRequests+counts.DeleteRequests)
}

func checkOutage(t *testing.T, proxy *Proxy, store objectstore.Store, fault Fault) {
	proxy.SetDefaultFault(fault)
	for _, err := range RunEachOperation(t.Context(), store, "absent") {
		RequireUnknown(t, err)
	}
	require.EqualValues(t, 5*5, proxy.RequestCount())
	RequireUnknown(t, objectstore.Probe(t.Context(), store))
	_, err := objectstore.ReadIdentity(t.Context(), store)
	RequireUnknown(t, err)
	require.NotErrorIs(t, err, objectstore.ErrNotFound)
	RequireUnknown(t, store.Put(t.Context(), "a", NewContent("content")))
	proxy.SetDefaultFault(Forward)
	require.NoError(t, store.Put(t.Context(), "a", NewContent("content")))
}

func checkTimeout(t *testing.T, proxy *Proxy, store objectstore.Store) {
	proxy.SetDefaultFault(Hang)
	storeWithTimeout := OpenS3(t, proxy.URL, func(_ *objectstore.Location, options *objectstore.Options) {
		options.AttemptTimeout = 20 * time.Millisecond
		options.MaxAttempts = 2
	})
	for _, err := range RunEachOperation(t.Context(), storeWithTimeout, "absent") {
		RequireUnknown(t, err)
	}
	require.EqualValues(t, 5*2, storeWithTimeout.Counts().FailedRequests)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := store.Stat(ctx, "absent")
	RequireUnknown(t, err)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

// checkFailedComparison lets a Put meet its own success, which it then cannot read.
func checkFailedComparison(t *testing.T, proxy *Proxy, store objectstore.Store) {
	for index, fault := range []Fault{LoseRequest, Reject(http.StatusNotFound, "NoSuchKey")} {
		proxy.QueueFaults(LoseResponse, Forward)
		proxy.SetDefaultFault(fault)
		RequireUnknown(t, store.Put(t.Context(), fmt.Sprint(index), NewContent("content")))
	}
}

// checkForeignResponses answers as a load balancer without a route or another web server does.
func checkForeignResponses(t *testing.T, proxy *Proxy, store objectstore.Store) {
	redirect := func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		if request.URL.Path != "/login" {
			http.Redirect(writer, request, "/login", http.StatusFound)
		}
	}
	for _, fault := range []Fault{Reject(http.StatusNotFound, ""), redirect} {
		proxy.SetDefaultFault(fault)
		for _, err := range RunEachOperation(t.Context(), store, "a") {
			RequireUnknown(t, err)
		}
	}
	proxy.SetDefaultFault(Reject(http.StatusOK, ""))
	for operation, err := range RunEachOperation(t.Context(), store, "a") {
		if operation != "Delete" {
			RequireUnknown(t, err)
		}
	}
}

func checkTruncatedResponse(t *testing.T, proxy *Proxy, store objectstore.Store) {
	content := GenerateBytes(1, 100_000)
	require.NoError(t, store.Put(t.Context(), "a", NewContent(content)))
	proxy.QueueFaults(TruncateResponse, Forward, TruncateResponse)
	require.Equal(t, content, ReadObject(t, store, "a"))
	require.Equal(t, []string{"a"}, ListNames(t, store, "", 10))
	proxy.SetDefaultFault(TruncateResponse)
	_, _, err := store.Get(t.Context(), "a", 0, 1000)
	RequireUnknown(t, err)
}

func checkCorruptRequest(t *testing.T, proxy *Proxy, store objectstore.Store) {
	content := GenerateBytes(1, 100_000)
	proxy.QueueFaults(CorruptRequest)
	require.NoError(t, store.Put(t.Context(), "a", NewContent(content)))
	require.Equal(t, content, ReadObject(t, store, "a"))
}

func checkCorruptResponse(t *testing.T, proxy *Proxy, store objectstore.Store) {
	options := newEnvelopeOptions(t)
	content := GenerateBytes(1, 100_000)
	_, err := envelope.Upload(t.Context(), store, "a", NewContent(content), NewSpool(t), options)
	require.NoError(t, err)
	object, err := envelope.Open(t.Context(), store, "a", options)
	require.NoError(t, err)
	proxy.QueueFaults(CorruptResponse)
	require.ErrorIs(t, object.Compare(t.Context(), NewContent(content)), envelope.ErrDamaged)
	require.NoError(t, object.Compare(t.Context(), NewContent(content)))
	proxy.SetDefaultFault(CorruptResponse)
	require.ErrorIs(t, objectstore.Probe(t.Context(), store), objectstore.ErrUnsupported)
}

func checkMissingBucket(t *testing.T, proxy *Proxy, _ objectstore.Store) {
	store := OpenS3(t, proxy.URL, func(location *objectstore.Location, _ *objectstore.Options) { location.Bucket = "missing" })
	for operation, err := range RunEachOperation(t.Context(), store, "a") {
		RequireUnknown(t, err)
		// SeaweedFS takes a PUT for a request to create the bucket, and denies that.
		if operation != "Put" || !errors.Is(err, objectstore.ErrDenied) {
			require.ErrorIs(t, err, objectstore.ErrNoStore, operation)
		}
	}
}

func checkWrongCredentials(t *testing.T, proxy *Proxy, _ objectstore.Store) {
	store := OpenS3(t, proxy.URL, func(_ *objectstore.Location, options *objectstore.Options) {
		options.Credentials = NewCredentials("other", "other-secret")
	})
	for operation, err := range RunEachOperation(t.Context(), store, "a") {
		RequireUnknown(t, err)
		require.ErrorIs(t, err, objectstore.ErrDenied, operation)
		require.NotContains(t, err.Error(), "other-secret")
	}
	require.EqualValues(t, 5, proxy.RequestCount())
}

// checkRandomFaults fails half of all requests, and repeats each upload until it has an answer.
func checkRandomFaults(t *testing.T, proxy *Proxy, store objectstore.Store) {
	faults := []Fault{transientFaults["409"], transientFaults["503"], transientFaults["500AfterEffect"], LoseRequest, LoseResponse, TruncateResponse, CorruptRequest}
	random := rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	proxy.SetDefaultFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
		mutex.Lock()
		index := random.IntN(2 * len(faults))
		mutex.Unlock()
		if index < len(faults) {
			faults[index](writer, request, upstream)
		} else {
			Forward(writer, request, upstream)
		}
	})
	options := newEnvelopeOptions(t)
	var names []string
	for index := range byte(60) {
		names = append(names, fmt.Sprintf("tails/%02d", index))
		err := objectstore.ErrUnknown
		for attemptCount := 0; attemptCount < 20 && errors.Is(err, objectstore.ErrUnknown); attemptCount++ {
			_, err = envelope.Upload(t.Context(), store, names[index], NewContent(GenerateBytes(index, 20_000)), NewSpool(t), options)
		}
		require.NoError(t, err)
	}
	proxy.SetDefaultFault(Forward)
	require.Greater(t, store.Counts().FailedRequests, int64(len(names)/2))
	require.Equal(t, names, ListNames(t, store, "", 7))
	for index, name := range names {
		object, err := envelope.Open(t.Context(), store, name, options)
		require.NoError(t, err)
		require.NoError(t, object.Compare(t.Context(), NewContent(GenerateBytes(byte(index), 20_000))))
	}
}
