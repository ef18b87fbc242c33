package promises

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
)

const storePortCount = 8

// store is an S3 server behind a proxy that injects faults.
type store struct {
	url, endpoint, keyPath string
	accessKey, secretKey   string
	proxy                  *storetest.Proxy
}

// startStore starts SeaweedFS at the full size, and otherwise a server in memory. It gives the nodes its credentials.
func startStore(t *testing.T) *store {
	started := &store{url: "s3://" + storetest.Bucket + "/promises", accessKey: storetest.AccessKey, secretKey: storetest.SecretKey}
	if *isFullSize {
		started = &store{url: "s3://weir/promises", accessKey: "weir", secretKey: "weir-secret", endpoint: startSeaweedFS(t)}
	} else {
		started.endpoint = storetest.StartServer(t)
	}
	started.proxy = storetest.StartProxy(t, started.endpoint)
	started.keyPath = filepath.Join(t.TempDir(), "backup.key")
	require.NoError(t, os.WriteFile(started.keyPath, []byte(strings.Repeat("a", 64)), 0o600))
	t.Setenv("AWS_ACCESS_KEY_ID", started.accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", started.secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	return started
}

func startSeaweedFS(t *testing.T) (endpoint string) {
	directory, err := os.MkdirTemp(cmp.Or(*keptDirectory, t.TempDir()), "store-")
	require.NoError(t, err)
	port := fmt.Sprint(cmp.Or(*basePort, 24900))
	command := exec.CommandContext(t.Context(), "../../../bench/target/start-seaweedfs.sh", directory, "127.0.0.1", port)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context terminates it.
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(directory, "ready"))
		return err == nil
	}, time.Minute, 100*time.Millisecond, "SeaweedFS has not started in %s", directory)
	return "http://127.0.0.1:" + port
}

func (s *store) listNodeArguments() []string {
	return []string{"--object-store=" + s.url, "--object-store-endpoint=" + s.proxy.URL, "--object-store-key-file=" + s.keyPath}
}
