package safety

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestOneCommandAcceptsThePossibleLossOfManyLogs(t *testing.T) {
	t.Parallel()
	s := startDirectoryScenario(t, 3, 1)
	copied := s.replicas[0]
	// The node gets more logs than one status names.
	request := &weirv1.CreateLogsRequest{ReplicaCount: 1}
	for index := range 38 {
		request.Names = append(request.Names, fmt.Sprint("log-", index))
	}
	_, err := s.dialAdminService(copied).CreateLogs(s.newAdminContext(callTimeout), request)
	require.NoError(t, err)
	expectedCount := 1
	for _, name := range request.Names {
		if s.describeLog(copied, name).Replicas[0].Node == copied.Name {
			expectedCount++
		}
	}
	copied.Stop()
	runDirectoryScript(t, copied, `mv "$DATA" "$DATA.original"; cp -R "$DATA.original" "$DATA"`)
	require.NoError(t, copied.Start())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, _ := s.runCommand("status")
		require.Contains(t, output, fmt.Sprint(expectedCount, " of 39 logs are waiting for an operator"))
	}, callTimeout, 200*time.Millisecond)

	output, err := s.runCommand("log", "recover", "--possible-loss")
	require.Error(t, err)
	require.Contains(t, output, "repeat the command with --yes")
	output, err = s.runCommand("log", "recover", "--possible-loss", "--yes")
	require.NoError(t, err, output)
	require.Equal(t, expectedCount, strings.Count(output, "recovered log"))
	s.requireWritableAndComplete(copied)
}
