package fetcher

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// The first node's read fails in the middle of the file.
func TestFileIsFetchedWholeFromOneSource(t *testing.T) {
	expected := make([]byte, 1_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected) // ChaCha8.Read never fails.
	serveFile := func(id ids.NodeID, config *Config) {
		config.OpenFile = func(_ ids.LogID, name []byte) (io.ReadCloser, error) {
			if string(name) != "keys" {
				return nil, errors.New("unknown file")
			} else if id == 1 {
				return io.NopCloser(io.MultiReader(bytes.NewReader(expected[:300_000]), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
			}
			return io.NopCloser(bytes.NewReader(expected)), nil
		}
	}
	runCluster(t, 3, serveFile, func(t *testing.T, c *testCluster) {
		var attempts [][]byte
		fetchFile := func(name string) error {
			return c.nodes[2].FetchFiles(t.Context(), testLog, iosched.Snapshot, func(fetch FileFetch) error {
				var actual []byte
				defer func() { attempts = append(attempts, actual) }()
				return fetch([]byte(name), func(data []byte) error {
					actual = append(actual, data...)
					return nil
				})
			})
		}
		require.NoError(t, fetchFile("keys"))
		require.Equal(t, [][]byte{expected[:300_000], expected}, attempts)
		require.ErrorIs(t, fetchFile("other"), ErrUnavailable)
	})
}
