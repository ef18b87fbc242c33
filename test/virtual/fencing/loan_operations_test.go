package fencing

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	lentLog = "lent"
	// lentLog has lentRecordCount records of lentRecordBytes before its loan, so that they span several segments.
	lentRecordCount, lentRecordBytes = 8, 40_000
)

// spareFixture is a cluster with lentLog on replicas.
type spareFixture struct {
	fixture
	replicas []*virtual.Node
}

func runSpareFixture(t *testing.T, nodeCount int, test func(*testing.T, spareFixture)) {
	options := virtual.Options{NodeCount: nodeCount, Configure: func(settings *config.Node) {
		settings.FaultInjection, settings.SegmentBytes = true, 64<<10
	}}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, lentLog)
		leader := c.FindLeader(lentLog)
		followers := slices.DeleteFunc(c.FindReplicas(lentLog), func(node *virtual.Node) bool { return node == leader })
		f := spareFixture{fixture: fixture{Cluster: c, t: t}, replicas: append([]*virtual.Node{leader}, followers...)}
		for index := range lentRecordCount {
			f.appendRecord(index)
		}
		time.Sleep(2 * checkpointTime)
		test(t, f)
	})
}

func createLentValue(index int) []byte {
	return bytes.Repeat([]byte{'a' + byte(index)}, lentRecordBytes)
}

func (f spareFixture) appendRecord(index int) {
	request := &weirv1.AppendRequest{Log: lentLog, Records: []*weirv1.Record{{Value: createLentValue(index)}}}
	_, err := f.replicas[0].Logs.Append(f.t.Context(), request)
	require.NoError(f.t, err)
}

func (f spareFixture) describeLog(node *virtual.Node) *weirv1.DescribeLogResponse {
	description, err := node.Admin.DescribeLog(f.t.Context(), &weirv1.DescribeLogRequest{Name: lentLog})
	require.NoError(f.t, err)
	return description
}

// startLoan kills replicas[2], and returns the node of the tail that votes in its place.
func (f spareFixture) startLoan() (lender *virtual.Node) {
	f.replicas[2].Kill()
	f.WaitUntil("a tail votes", func(context.Context) error {
		description := f.describeLog(f.replicas[0])
		index := slices.IndexFunc(description.Replicas, (*weirv1.ReplicaStatus).GetLacksHistory)
		if index < 0 || !description.HasSpare {
			return fmt.Errorf("description=%v", description)
		}
		lender = f.Nodes[slices.Index(virtual.ListNames(f.Nodes...), description.Replicas[index].Node)]
		return nil
	})
	return lender
}

func TestSettingsAreConfirmedDuringALoan(t *testing.T) {
	t.Parallel()
	runSpareFixture(t, 6, func(t *testing.T, f spareFixture) {
		f.startLoan()
		// The two absent replicas are a majority of the home voters, but not of the present ones.
		f.replicas[1].Kill()
		time.Sleep(5 * time.Second)
		request := &weirv1.UpdateLogRequest{Name: lentLog, RetentionBytes: new(uint64(1 << 30)), Confirm: true}
		_, err := f.replicas[0].Admin.UpdateLog(t.Context(), request)
		require.NoError(t, err)
	})
}

func TestFollowerThatCannotWriteIsNoSpare(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]*weirv1.Faults{"full": {DiskFull: new(true)}, "hung": {FsyncDelayNanos: new(int64(time.Minute))}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSpareFixture(t, 3, func(t *testing.T, f spareFixture) {
				leader, follower := f.replicas[0], f.replicas[1]
				require.True(t, f.describeLog(leader).HasSpare)
				_, err := follower.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: follower.Name, Faults: faults})
				require.NoError(t, err)
				if !faults.GetDiskFull() {
					f.appendRecord(lentRecordCount) // Only a running fsync shows that a disk hangs.
				}
				time.Sleep(5 * time.Second)
				require.False(t, f.describeLog(leader).HasSpare)
				require.NotEqual(t, "weir_logs_without_spare 0", f.fetchMetricSample(leader, "weir_logs_without_spare"))
			})
		})
	}
}

func TestFillPassesAFrameThatEverySourceHasDamaged(t *testing.T) {
	t.Parallel()
	runSpareFixture(t, 4, func(t *testing.T, f spareFixture) {
		lender := f.startLoan()
		for _, node := range f.replicas[:2] {
			f.DamageValue(node, createLentValue(lentRecordCount-2))
		}
		_, err := f.replicas[0].Admin.DecommissionNode(t.Context(), &weirv1.DecommissionNodeRequest{Node: f.replicas[2].Name})
		require.NoError(t, err)
		time.Sleep(2 * checkpointTime)
		description := f.describeLog(lender)
		require.Zero(t, description.MinHistoryCopies, "no reachable replica has the damaged record")
		tail := description.Replicas[slices.IndexFunc(description.Replicas, (*weirv1.ReplicaStatus).GetLacksHistory)]
		knownbug.ExpectFailure(t, "damaged-sources", func(t require.TestingT) {
			require.Less(t, tail.MissingHistoryBytes, uint64(3*lentRecordBytes), "only the damaged segment is missing")
		})
	})
}

func TestRecoveryJoinsATailWithTheUnappliedEntriesOfAHolder(t *testing.T) {
	t.Parallel()
	runSpareFixture(t, 7, func(t *testing.T, f spareFixture) {
		f.appendRecord(lentRecordCount)
		time.Sleep(100 * time.Millisecond)
		f.replicas[2].LosePower()
		lender := f.startLoan()
		f.appendRecord(lentRecordCount + 1)
		time.Sleep(time.Second)
		f.replicas[0].Kill()
		f.replicas[1].Kill()
		f.replicas[2].Start()
		time.Sleep(2 * checkpointTime)
		description := f.describeLog(lender)
		require.False(t, description.CatalogUnconfirmed)
		require.Zero(t, description.MinHistoryCopies, "the holder lacks the last record, and the tail the others")
		_, err := lender.Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: lentLog, Confirm: true})
		if err != nil {
			require.ErrorContains(t, err, "lacks offsets 0 to 8")
		}
		knownbug.ExpectFailure(t, "unapplied-holder", func(t require.TestingT) { require.NoError(t, err) })
	})
}
