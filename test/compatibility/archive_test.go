package compatibility

import (
	"archive/zip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// answersFileName is the file in an archive that holds its answers as JSON.
const answersFileName = "answers.json"

// answers is what the cluster in an archive had answered when its nodes were killed.
type answers struct {
	Contents contents
	// IdempotentAppends are acknowledged appends whose keys are still live.
	IdempotentAppends []idempotentAppend
}

type idempotentAppend struct {
	Log, IdempotencyKey string
	Value               []byte
	Offset              uint64
}

// createArchive fails if path exists, so that no released archive is overwritten.
func createArchive(t *testing.T, path, sourceDirectory string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	writer := zip.NewWriter(file)
	require.NoError(t, writer.AddFS(os.DirFS(sourceDirectory)))
	require.NoError(t, writer.Close())
	require.NoError(t, file.Close())
}

func extractArchive(t *testing.T, path string) (outputDirectory string) {
	reader, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer reader.Close()
	outputDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(outputDirectory, reader))
	return outputDirectory
}
