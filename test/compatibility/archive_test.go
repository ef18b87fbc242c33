package compatibility

import (
	"archive/zip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// answersFileName is the file in an archive that holds its answers as JSON.
	answersFileName = "answers.json"
	// From v0.4.0 on, an archive has the cluster's object store and its encryption key.
	backupDirectoryName, backupKeyFileName = "backup", "backup.key"
)

// answers is what the cluster in an archive had answered when its nodes were killed.
type answers struct {
	Contents contents
	// IdempotentAppends are acknowledged appends whose keys are still live.
	IdempotentAppends []idempotentAppend
	// DeletedEndOffsets has the next offset of each deleted log, below which a log of that name must not begin.
	DeletedEndOffsets map[string]uint64
	// Backup is the earlier state that the object store has, or nil without one.
	Backup *answers `json:",omitempty"`
	// BasePort is the first port of the nodes, whose addresses the stored catalog has. 0 means defaultBasePort.
	BasePort int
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

func extractArchive(t *testing.T, path string) (outputDirectory string, recorded answers) {
	reader, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer reader.Close()
	outputDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(outputDirectory, reader))
	encoded, err := os.ReadFile(filepath.Join(outputDirectory, answersFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &recorded))
	return outputDirectory, recorded
}
