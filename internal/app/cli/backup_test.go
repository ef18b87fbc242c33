package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestBackupStatusAsksForTheFlagOnlyIfNoNodeHasIt(t *testing.T) {
	for objectStore, expected := range map[string]string{"": "run with --object-store", "s3://weir": "once a node has reached its object store"} {
		var output strings.Builder
		command := &cobra.Command{}
		command.SetOut(&output)
		status := &weirv1.GetBackupStatusResponse{Nodes: []*weirv1.NodeBackupStatus{{Node: "n1", ObjectStore: objectStore}}}
		require.NoError(t, new(globalOptions).printResult(command, nil, func(text *textOutput) { addBackupStatus(text, status) }))
		require.Contains(t, output.String(), expected)
	}
}
