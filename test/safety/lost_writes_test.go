package safety

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

// electionTimeout exceeds the time that two restarted nodes need for an election without the third.
const electionTimeout = 5 * time.Second

// lostWriteScenario is a log whose acknowledged values only leader and follower hold.
type lostWriteScenario struct {
	*testCluster
	leader, follower, lagging *devcluster.Node
	acknowledged              []string
}

func startLostWriteScenario(t *testing.T) *lostWriteScenario {
	s := &lostWriteScenario{testCluster: startCluster(t, devcluster.Options{NodeCount: 3})}
	s.createLogs(s.Nodes[0], nil, "payments")
	s.leader = s.FindNode(s.describeLog(s.Nodes[0], "payments").Leader)
	followers := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *devcluster.Node) bool { return node == s.leader })
	s.follower = followers[0]
	s.lagging = followers[1]
	s.appendValues(1, 0)
	s.waitUntilHealthy()
	// A follower of a new log may not have answered yet, and the leader then has no credit for it.
	for _, follower := range followers {
		s.waitUntilApplied(follower)
	}
	s.lagging.Kill()
	return s
}

func (s *lostWriteScenario) appendValues(count, paddingBytes int) {
	for range count {
		value := fmt.Sprintf("payment %04d%s", len(s.acknowledged), strings.Repeat(".", paddingBytes))
		_, err := s.appendValue(s.leader, "payments", value, callTimeout)
		require.NoError(s.t, err)
		s.acknowledged = append(s.acknowledged, value)
	}
}

func (s *lostWriteScenario) startNodes(nodes ...*devcluster.Node) {
	for _, node := range nodes {
		require.NoError(s.t, node.Start())
	}
}

func (s *lostWriteScenario) waitUntilHealthy() {
	service := s.dialAdminService(s.leader)
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		status, err := service.GetStatus(s.newAdminContext(callTimeout), &weirv1.GetStatusRequest{})
		require.NoError(t, err)
		require.Equal(t, "healthy", status.Health, status.Problems)
	}, callTimeout, 20*time.Millisecond)
}

func (s *lostWriteScenario) waitUntilApplied(node *devcluster.Node) {
	service := s.dialAdminService(s.leader)
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		log, err := service.DescribeLog(s.newAdminContext(callTimeout), &weirv1.DescribeLogRequest{Name: "payments"})
		require.NoError(t, err)
		appliedOffsets := map[string]uint64{}
		for _, replica := range log.Replicas {
			appliedOffsets[replica.Node] = replica.AppliedOffset
		}
		require.EqualValues(t, len(s.acknowledged), appliedOffsets[node.Name])
	}, callTimeout, 20*time.Millisecond)
}

// findLastValue returns the follower's WAL file with the last acknowledged value, and the value's position in it.
func (s *lostWriteScenario) findLastValue() (path string, content []byte, position int) {
	paths, err := filepath.Glob(filepath.Join(s.follower.DataDirectory, "*", "wal", "*"))
	require.NoError(s.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(s.t, err)
		if position := bytes.Index(content, []byte(s.acknowledged[len(s.acknowledged)-1])); position >= 0 {
			return path, content, position
		}
	}
	require.FailNow(s.t, "no WAL file holds the last value", "paths=%v", paths)
	return "", nil, 0
}

// crashAndDamageLastWrite kills the follower before its WAL has been idle, and flips a bit of the last value.
func (s *lostWriteScenario) crashAndDamageLastWrite(leaderSignal os.Signal) {
	s.appendValues(20, 0)
	require.NoError(s.t, s.leader.Signal(leaderSignal))
	s.follower.Kill()
	path, content, position := s.findLastValue()
	content[position] ^= 1
	require.NoError(s.t, os.WriteFile(path, content, 0o600))
}

// tryAppend repeats an append at node until timeout, and reports whether it was acknowledged.
func (s *lostWriteScenario) tryAppend(node *devcluster.Node, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		offset, err := s.appendValue(node, "payments", "after the restart", time.Second)
		if err == nil {
			require.GreaterOrEqual(s.t, int(offset), len(s.acknowledged), "an acknowledged offset was assigned again")
			return true
		}
	}
	return false
}

func (s *lostWriteScenario) requireNothingLost() {
	require.True(s.t, s.tryAppend(s.lagging, callTimeout), "the log did not resume")
	values := s.readValues(s.lagging, "payments")
	require.True(s.t, slices.Equal(s.acknowledged, values[:len(s.acknowledged)]), "acknowledged values have changed")
	s.waitUntilHealthy()
}

func (s *lostWriteScenario) restartFollowers() {
	s.startNodes(s.follower, s.lagging)
	require.False(s.t, s.tryAppend(s.lagging, electionTimeout), "the log did not wait for its former leader")
}

func TestDamagedLastWriteIsKeptWhenAllNodesRestart(t *testing.T) {
	t.Parallel()
	s := startLostWriteScenario(t)
	s.crashAndDamageLastWrite(os.Kill)
	<-s.leader.Exited()
	s.startNodes(s.follower, s.lagging, s.leader)
	s.requireNothingLost()
}

func TestDamagedLastWriteWaitsForTheFormerLeader(t *testing.T) {
	t.Parallel()
	s := startLostWriteScenario(t)
	s.crashAndDamageLastWrite(os.Kill)
	<-s.leader.Exited()
	s.restartFollowers()
	s.startNodes(s.leader)
	s.requireNothingLost()
}

func TestDamagedLastWriteWaitsForALeaderThatIsCutOff(t *testing.T) {
	t.Parallel()
	s := startLostWriteScenario(t)
	s.crashAndDamageLastWrite(syscall.SIGSTOP)
	t.Cleanup(s.leader.Kill)
	s.restartFollowers()
	require.NoError(t, s.leader.Signal(syscall.SIGCONT))
	s.requireNothingLost()
}

func TestRemovedWALFileWaitsForTheFormerLeader(t *testing.T) {
	t.Parallel()
	s := startLostWriteScenario(t)
	s.appendValues(100, 32<<10)
	require.NoError(t, s.follower.Signal(os.Interrupt))
	<-s.follower.Exited()
	s.leader.Kill()
	path, _, _ := s.findLastValue()
	require.NoError(t, os.Remove(path))
	s.restartFollowers()
	s.startNodes(s.leader)
	s.requireNothingLost()
}

func TestCopiedDirectoryVotesAgainOnceStatusIsHealthy(t *testing.T) {
	t.Parallel()
	s := startLostWriteScenario(t)
	copied := s.lagging
	original := copied.DataDirectory + ".original"
	require.NoError(t, os.Rename(copied.DataDirectory, original))
	require.NoError(t, os.CopyFS(copied.DataDirectory, os.DirFS(original)))
	s.startNodes(copied)
	s.waitUntilHealthy()

	copied.Kill()
	s.follower.Kill()
	s.startNodes(copied)
	require.True(t, s.tryAppend(s.leader, 4*electionTimeout), "two confirmed replicas elect no leader")
}
