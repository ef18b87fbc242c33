package sweep

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	identityPath = virtual.DataDirectory + "/identity.json"
	catalogPath  = virtual.DataDirectory + "/catalog"
)

var diskIDPattern = regexp.MustCompile(`"disk_id": "\w+"`)

func (s *scenario) readIdentity() string {
	content, err := vfs.ReadFile(s.target.Disk.Files(), identityPath)
	require.NoError(s.t, err)
	return string(content)
}

func TestStoppedNodeKeepsItsVoteWithoutAnyOneTopLevelFile(t *testing.T) {
	for _, name := range []string{"identity.json", "identity.stamp", "clean-stop", "catalog", "catalog.previous"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, virtual.Options{}, func(s *scenario) {
				s.beginOutage(outage{isCleanStop: true})
				s.third.Kill()
				require.NoError(s.t, s.target.Disk.Files().Remove(virtual.DataDirectory+"/"+name))
				s.target.Settings.Join = []string{}
				s.target.Start()
				s.appendRecords(s.target, 1)
				s.requireComplete(s.target)
			})
		})
	}
}

func TestCopyFromBeforeTheJoinLosesNothing(t *testing.T) {
	runScenario(t, virtual.Options{}, func(s *scenario) {
		eraseDisks(s.target)
		s.Isolate(s.target)
		s.target.Start()
		time.Sleep(time.Second)
		backup := s.target.Disk.Clone()
		require.NotContains(s.t, s.readIdentity(), "node_id")
		s.Network.Heal()
		s.waitForTarget()

		o := outage{isLeaderDown: true}
		s.third.Kill()
		s.appendRecords(s.leader, 2)
		s.leader.Kill()
		s.target.Kill()
		require.NoError(s.t, s.target.Disk.RestoreFiles(backup, true))
		s.endOutage(o)
	})
}

func TestOldCatalogFileDoesNotBringBackAFormerRetention(t *testing.T) {
	runScenario(t, virtual.Options{}, func(s *scenario) {
		const name = "unreplicated"
		settings := &weirv1.LogSettings{RetentionMs: 5000}
		_, err := s.Admin().CreateLogs(s.t.Context(),
			&weirv1.CreateLogsRequest{Names: []string{name}, ReplicaCount: 1, Settings: settings})
		require.NoError(s.t, err)
		host := s.FindLeader(name)
		backup := host.Disk.Clone()
		_, err = host.Admin.UpdateLog(s.t.Context(), &weirv1.UpdateLogRequest{Name: name, RetentionMs: new(uint64(0))})
		require.NoError(s.t, err)
		_, err = host.Logs.Append(s.t.Context(), &weirv1.AppendRequest{Log: name, Records: []*weirv1.Record{{}}})
		require.NoError(s.t, err)
		time.Sleep(time.Second)
		for _, node := range s.Nodes {
			node.Stop()
		}

		require.NoError(s.t, copyWithTime(host.Disk.Files(), backup.Files(), catalogPath))
		host.Start()
		time.Sleep(2 * time.Minute)
		for _, node := range s.Nodes {
			node.Start()
		}
		s.WaitUntilHealthy()
		response, err := host.Logs.Read(s.t.Context(), &weirv1.ReadRequest{Log: name})
		require.NoError(s.t, err)
		require.Len(s.t, response.Records, 1)
	})
}

func TestOldIdentityFileDoesNotCostTheCurrentNodeID(t *testing.T) {
	runScenario(t, virtual.Options{}, func(s *scenario) {
		backup := s.target.Disk.Clone()
		prepareLostWAL(s)
		s.target.Start()
		s.waitForTarget()
		s.target.Stop()
		expected := diskIDPattern.FindString(s.readIdentity())
		require.NotEmpty(s.t, expected)
		require.NoError(s.t, copyWithTime(s.target.Disk.Files(), backup.Files(), identityPath))
		s.endOutage(outage{})
		require.Contains(s.t, s.readIdentity(), expected)
	})
}

func TestDiskReturnsAtEveryStageOfItsReplacement(t *testing.T) {
	for runTime := 5 * time.Millisecond; runTime < 10*time.Second; runTime *= 2 {
		t.Run(fmt.Sprint(runTime), func(t *testing.T) {
			t.Parallel()
			runScenario(t, virtual.Options{}, func(s *scenario) {
				// One of these logs has its only replica on the target, and so keeps its node ID in the catalog.
				s.CreateLogs(1, "a", "b", "c")
				volume := s.target.Disk
				eraseDisks(s.target)
				s.target.Start()
				time.Sleep(runTime)
				s.target.Kill()
				s.appendRecords(s.leader, 1)
				s.target.Disk = volume
				s.endOutage(outage{})
			})
		})
	}
}

func TestCopyOfASoleVoterLosesNothingAfterTheLogHasGrown(t *testing.T) {
	for _, isCatalogRestored := range []bool{true, false} {
		t.Run(fmt.Sprint("isCatalogRestored=", isCatalogRestored), func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(1, testLog)
				target := c.FindLeader(testLog)
				others := c.ListOthers(target)
				s := newScenario(t, c, others[0], target, others[1])
				backup := target.Disk.Clone()
				request := &weirv1.UpdateLogRequest{Name: testLog, ReplicaCount: new(uint32(3))}
				_, err := target.Admin.UpdateLog(t.Context(), request)
				require.NoError(t, err)
				time.Sleep(checkpointDelay)
				s.appendRecords(target, 2)
				for _, node := range c.Nodes {
					node.Kill()
				}

				newest := target.Disk.Clone()
				require.NoError(t, target.Disk.RestoreFiles(backup, true))
				if !isCatalogRestored {
					require.NoError(t, copyContent(target.Disk.Files(), newest.Files(), catalogPath))
				}
				target.Start()
				require.Error(t, s.tryAppend(target, minorityDuration))
				s.leader.Start()
				s.endOutage(outage{})
			})
		})
	}
}
