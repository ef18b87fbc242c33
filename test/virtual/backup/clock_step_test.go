package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreToATimeOmitsLaterRecordsAfterAClockStep(t *testing.T) {
	options := virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	runWithBackup(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		appendValues(t, c, "log", 0, 10, 100)
		_, err := c.Admin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{
			Node: c.FindLeader("log").Name, Faults: &weirv1.Faults{ClockOffsetNanos: new(time.Hour.Nanoseconds())},
		})
		require.NoError(t, err)
		appendValues(t, c, "log", 10, 20, 100)
		verifyBackup(t, c)
		response := restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "earlier", ToTimeUnixNanos: time.Now().UnixNano()})
		require.Len(t, readValues(t, c, "earlier"), 10)
		require.Contains(t, fmt.Sprint(response.Warnings), "omits the offsets from 10 to 20")
	})
}
