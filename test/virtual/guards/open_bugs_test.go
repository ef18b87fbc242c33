package guards

import (
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestAuditEventSurvivesTheLossOfOneDisk(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "obsolete")
		recorder, other := c.Nodes[1], c.Nodes[0]
		_, err := recorder.Admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "obsolete"})
		require.NoError(t, err)
		expected := []string{`token:admin DeleteLog OK {"name":"obsolete"}`}
		require.Equal(t, expected, listAuditLines(t, other, "destructive"))

		recorder.Kill()
		recorder.Disk = disk.New()
		recorder.Start()
		c.WaitUntilHealthy()
		lines := listAuditLines(t, other, "destructive")
		knownbug.ExpectFailure(t, "audit-on-one-disk", func(t require.TestingT) { require.Equal(t, expected, lines) })
	})
}
