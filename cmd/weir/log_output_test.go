package main

import (
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/process"
)

func TestNodeServesAndStopsWhateverTheStateOfItsStderr(t *testing.T) {
	for name, breakPipe := range map[string]func(t *testing.T, reader, writer *os.File){
		"closed": func(t *testing.T, reader, _ *os.File) { require.NoError(t, reader.Close()) },
		"full": func(t *testing.T, _, writer *os.File) {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
			_, err := writer.Write(make([]byte, 16<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			breakPipe(t, reader, writer)
			address, httpAddress := findFreeAddress(t), findFreeAddress(t)
			node := exec.CommandContext(t.Context(), process.BinaryPath, "serve", "--name", "n1", "--data-dir", t.TempDir(),
				"--address", address, "--peer-address", findFreeAddress(t), "--http-address", httpAddress)
			node.Stderr = writer
			require.NoError(t, node.Start())
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				response, err := (&http.Client{Timeout: commandTimeout}).Get("http://" + httpAddress + "/healthz")
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
			}, commandTimeout, 50*time.Millisecond)
			runner := commandRunner{t: t, servers: []string{address}}
			runner.requireSuccess("cluster", "init")
			runner.requireSuccess("log", "create", "orders", "--replicas=1")
			require.Equal(t, "0\n", runner.withStdin("a\n").requireSuccess("append", "orders"))
			require.NoError(t, node.Process.Signal(syscall.SIGTERM))
			defer time.AfterFunc(commandTimeout, func() { _ = node.Process.Kill() }).Stop()
			require.NoError(t, node.Wait())
		})
	}
}
