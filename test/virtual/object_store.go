package virtual

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	// ObjectStoreHost is a host of the simulated network. No proxy setting applies to a loopback address.
	ObjectStoreHost    = "127.0.0.1"
	objectStoreAddress = ObjectStoreHost + ":9000"
	// ObjectStoreURL is the --object-store of the nodes.
	ObjectStoreURL = "s3://" + storetest.Bucket + "/weir"
)

// ObjectStore is an S3 server in memory, whose objects the nodes encrypt.
type ObjectStore struct {
	*storetest.Server
	settings config.ObjectStore
	fault    atomic.Pointer[storetest.Fault]
}

func newObjectStore(t *testing.T) *ObjectStore {
	store := &ObjectStore{
		Server:   storetest.NewServer(),
		settings: config.ObjectStore{RestoreWindow: config.DefaultRestoreWindow, URL: ObjectStoreURL, Endpoint: "http://" + objectStoreAddress, KeyFile: WriteKeyFile(t, "a")},
	}
	store.SetFault(storetest.Forward)
	return store
}

// WriteKeyFile returns the path of an --object-store-key-file, each of whose keys repeats one of digits.
func WriteKeyFile(t *testing.T, digits ...string) string {
	var content string
	for _, digit := range digits {
		content += strings.Repeat(digit, 64) + "\n"
	}
	path := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// SetFault makes fault handle all further requests. storetest.Forward ends that.
func (s *ObjectStore) SetFault(fault storetest.Fault) { s.fault.Store(&fault) }

// SuspendFaults forwards all requests until resume is called.
func (s *ObjectStore) SuspendFaults() (resume func()) {
	fault := s.fault.Load()
	s.SetFault(storetest.Forward)
	return func() { s.fault.Store(fault) }
}

func (c *Cluster) connectObjectStore(store *ObjectStore) {
	c.ObjectStore = store
	process := c.Network.StartProcess(ObjectStoreHost)
	listener, err := process.Listen(objectStoreAddress)
	require.NoError(c.t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// net/http notices a closed connection only after the body.
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		(*store.fault.Load())(writer, request, store.Server)
	})}
	go func() { _ = server.Serve(listener) }() // It always returns an error.
	c.t.Cleanup(func() {
		process.Exit()
		_ = server.Close() // Exit has closed the listener.
	})
}

// StartSuccessor forms another, empty cluster with the same options and object store, on a network of its own.
func (c *Cluster) StartSuccessor() *Cluster {
	options := c.options
	options.Seed++
	successor := &Cluster{Network: network.New(options.Seed), Logger: c.Logger.With("cluster", options.Seed), t: c.t, options: options}
	successor.connectObjectStore(c.ObjectStore)
	successor.formCluster()
	return successor
}

// Destroy cuts the power of all nodes.
func (c *Cluster) Destroy() {
	for _, node := range c.Nodes {
		node.LosePower()
	}
}
