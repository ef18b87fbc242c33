package objectstore_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/socket"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	attemptTimeout        = 10 * time.Second
	firstHost, secondHost = "127.0.0.2", "127.0.0.3"
)

// virtualBucket is a server in virtual time, whose name has two addresses.
type virtualBucket struct {
	network *network.Network
	options objectstore.Options
	dialer  *countingNetwork
}

// countingNetwork counts the dials in progress.
type countingNetwork struct {
	socket.Network
	startedCount, runningCount atomic.Int64
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.startedCount.Add(1)
	n.runningCount.Add(1)
	defer n.runningCount.Add(-1)
	return n.Network.Dial(ctx, address)
}

func startVirtualBucket(t *testing.T, fault storetest.Fault) *virtualBucket {
	simulated, upstream := network.New(1), storetest.NewServer()
	simulated.BufferBytes = 4 << 20
	simulated.SetAlias("localhost", firstHost, secondHost)
	for _, host := range []string{firstHost, secondHost} {
		process := simulated.StartProcess(host)
		listener, err := process.Listen(host + ":9000")
		require.NoError(t, err)
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { fault(writer, request, upstream) })}
		go func() { _ = server.Serve(listener) }() // It always returns an error.
		t.Cleanup(process.Exit)
	}
	client := simulated.StartProcess("client")
	t.Cleanup(client.Exit)
	dialer := &countingNetwork{Network: socket.NewResolvingNetwork(client, simulated.LookupHost)}
	return &virtualBucket{network: simulated, dialer: dialer, options: objectstore.Options{
		Network: dialer, Credentials: storetest.NewCredentials(storetest.AccessKey, storetest.SecretKey), Pool: &objectstore.Pool{},
	}}
}

func (b *virtualBucket) openStore(t *testing.T, access objectstore.Access) objectstore.Store {
	b.options.Access = access
	store, err := objectstore.Open(objectstore.Location{Bucket: storetest.Bucket, Endpoint: "http://localhost:9000"}, b.options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func runConcurrently(count int, run func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(index) })
	}
	group.Wait()
}

func TestSlowLinkFailsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := startVirtualBucket(t, storetest.Forward)
		bucket.options.MaxRequests = 1
		store, content := bucket.openStore(t, objectstore.ReadWrite), storetest.GenerateBytes(1, 1<<20)
		bucket.network.SetLinks([]string{"client"}, []string{firstHost}, network.Conditions{BytesPerSecond: 20 << 10})
		runConcurrently(2, func(index int) {
			assert.NoError(t, store.Put(t.Context(), fmt.Sprint(index), storetest.NewContent(content)))
		})
		require.Equal(t, content, storetest.ReadObject(t, store, "0"))
		require.Zero(t, store.Counts().FailedRequests)
	})
}

func TestDeadAddressCostsOneAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := startVirtualBucket(t, storetest.Forward)
		store := bucket.openStore(t, objectstore.ReadWrite)
		runConcurrently(10, func(index int) {
			assert.NoError(t, store.Put(t.Context(), fmt.Sprint(index), storetest.NewContent("content")))
		})
		bucket.network.SetLinks([]string{"client"}, []string{firstHost}, network.Conditions{IsDropping: true})
		require.NoError(t, store.Put(t.Context(), "a", storetest.NewContent("content")))
		require.EqualValues(t, 1, store.Counts().FailedRequests)
	})
}

func TestStoresShareALimitOfConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := startVirtualBucket(t, storetest.Forward)
		bucket.options.MaxRequests = 4
		stores := []objectstore.Store{bucket.openStore(t, objectstore.ReadWrite), bucket.openStore(t, objectstore.ReadOnly)}
		runConcurrently(100, func(index int) {
			_, err := stores[index%2].Stat(t.Context(), "a")
			assert.ErrorIs(t, err, objectstore.ErrNotFound)
		})
		require.EqualValues(t, 4, bucket.dialer.startedCount.Load())

		bucket.network.SetLinks([]string{"client"}, []string{firstHost, secondHost}, network.Conditions{IsDropping: true})
		for index := range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			_, err := stores[index%2].Stat(ctx, "a")
			cancel()
			storetest.RequireUnknown(t, err)
			require.LessOrEqual(t, bucket.dialer.runningCount.Load(), int64(4))
		}
		time.Sleep(attemptTimeout)
		require.Zero(t, bucket.dialer.runningCount.Load())
	})
}

func TestRateLimitSlowsAReaderAndAnOutageFailsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var servedSecond, servedCount int64
		var mutex sync.Mutex
		var isDown atomic.Bool
		store := startVirtualBucket(t, func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			mutex.Lock()
			if second := time.Now().Unix(); second != servedSecond {
				servedSecond, servedCount = second, 0
			}
			servedCount++
			fault := storetest.Fault(storetest.Forward)
			if servedCount > 20 || isDown.Load() {
				fault = storetest.Reject(http.StatusServiceUnavailable, "SlowDown")
			}
			mutex.Unlock()
			fault(writer, request, upstream)
		}).openStore(t, objectstore.ReadOnly)
		runConcurrently(256, func(int) {
			_, err := store.Stat(t.Context(), "a")
			assert.ErrorIs(t, err, objectstore.ErrNotFound)
		})
		isDown.Store(true)
		startTime := time.Now()
		_, err := store.Stat(t.Context(), "a")
		storetest.RequireUnknown(t, err)
		require.Less(t, time.Since(startTime), 2*attemptTimeout)
	})
}

// delayedFS calls delay before each Stat, with which every operation on a directory begins.
type delayedFS struct {
	vfs.FS
	delay func()
}

func (f delayedFS) Stat(path string) (vfs.FileInfo, error) {
	f.delay()
	return f.FS.Stat(path)
}

func TestOperationsOnAHungMountEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, resumed := vfs.NewMemFS(), make(chan struct{})
		require.NoError(t, storetest.OpenDirectory(t, memory, storeDirectory, objectstore.Create).Put(t.Context(), "a", storetest.NewContent("content")))
		var isHung atomic.Bool
		var blockedCount atomic.Int64
		location := objectstore.Location{Directory: storeDirectory}
		options := objectstore.Options{Access: objectstore.ReadWrite, MaxRequests: 8, Pool: &objectstore.Pool{}, FileSystem: delayedFS{memory, func() {
			if isHung.Load() {
				blockedCount.Add(1)
				<-resumed
			}
		}}}
		store, err := objectstore.Open(location, options)
		require.NoError(t, err)
		isHung.Store(true)
		_, err = objectstore.Open(location, options)
		storetest.RequireUnknown(t, err)
		for range 2 {
			for _, err := range storetest.RunEachOperation(t.Context(), store, "a") {
				storetest.RequireUnknown(t, err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			startTime := time.Now()
			_, err = store.Stat(ctx, "a")
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Less(t, time.Since(startTime), 2*time.Second)
		}
		require.EqualValues(t, options.MaxRequests, blockedCount.Load())
		isHung.Store(false)
		close(resumed)
		synctest.Wait()
		require.Equal(t, "content", string(storetest.ReadObject(t, store, "a")), "an abandoned deletion must not continue")
	})
}

func TestSlowMountFailsNoOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemFS()
		store, err := objectstore.Open(objectstore.Location{Directory: storeDirectory}, objectstore.Options{
			Access: objectstore.Create, FileSystem: delayedFS{memory, func() { time.Sleep(time.Second) }},
		})
		require.NoError(t, err)
		memory.SetHook(func(vfs.Operation, string) error {
			time.Sleep(attemptTimeout / 5)
			return nil
		})
		content := storetest.GenerateBytes(1, 4<<20)
		require.NoError(t, store.Put(t.Context(), "a", storetest.NewContent(content)))
		require.Equal(t, content, storetest.ReadObject(t, store, "a"))
		for index := range 20 {
			require.NoError(t, store.Put(t.Context(), fmt.Sprint(index), storetest.NewContent("content")))
		}
		require.Len(t, storetest.ListNames(t, store, "", 100), 21)
	})
}
