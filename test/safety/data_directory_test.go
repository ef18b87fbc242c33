package safety

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// directoryScenario is a cluster with one log, and the values that the log has acknowledged.
type directoryScenario struct {
	*testCluster
	log string
	// replicas has the leader first.
	replicas     []*devcluster.Node
	acknowledged map[uint64]string
}

func startDirectoryScenario(t *testing.T, nodeCount int, replicaCount uint32) *directoryScenario {
	s := &directoryScenario{
		testCluster: startCluster(t, devcluster.Options{NodeCount: nodeCount}),
		log:         "payments", acknowledged: map[uint64]string{},
	}
	request := &weirv1.CreateLogsRequest{Names: []string{s.log}, ReplicaCount: replicaCount}
	_, err := s.dialAdminService(s.Nodes[0]).CreateLogs(s.newAdminContext(callTimeout), request)
	require.NoError(t, err)
	description := s.describeLog(s.Nodes[0], s.log)
	s.replicas = []*devcluster.Node{s.FindNode(description.Leader)}
	for _, replica := range description.Replicas {
		if replica.Node != description.Leader {
			s.replicas = append(s.replicas, s.FindNode(replica.Node))
		}
	}
	s.requireAppend(s.replicas[0])
	return s
}

// tryAppend repeats an append until it is acknowledged or timeout has passed.
func (s *directoryScenario) tryAppend(node *devcluster.Node, timeout time.Duration) error {
	value := fmt.Sprint("payment ", len(s.acknowledged))
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		offset, err := s.appendValue(node, s.log, value, 2*time.Second)
		if err == nil {
			require.NotContains(s.t, s.acknowledged, offset, "an acknowledged offset was assigned again")
			s.acknowledged[offset] = value
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (s *directoryScenario) requireAppend(node *devcluster.Node) {
	s.t.Helper()
	require.NoError(s.t, s.tryAppend(node, callTimeout))
}

func (s *directoryScenario) requireWritableAndComplete(node *devcluster.Node) {
	s.t.Helper()
	s.requireAppend(node)
	values := map[uint64]string{}
	for _, record := range s.readRecords(node, s.log) {
		values[record.Offset] = string(record.Value)
	}
	for offset, expected := range s.acknowledged {
		require.Contains(s.t, values, offset)
		require.Equal(s.t, expected, values[offset])
	}
}

func (s *directoryScenario) startAndWait(nodes ...*devcluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		require.NoError(s.t, node.Start())
	}
	for _, node := range nodes {
		require.NoError(s.t, node.WaitUntilReady(s.newAdminContext(callTimeout)))
	}
}

// runDirectoryScript runs script with the node's data directory in $DATA.
func runDirectoryScript(t *testing.T, node *devcluster.Node, script string) {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Env = append(os.Environ(), "DATA="+node.DataDirectory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestRestoreInPlaceLosesNoAcknowledgedAppend(t *testing.T) {
	t.Parallel()
	checkRestoreInPlace(t, "-a --delete")
}

func TestRestoreOfOnlyTheWALWithoutTimesLosesNoAcknowledgedAppend(t *testing.T) {
	t.Parallel()
	checkRestoreInPlace(t, "-r --include '*/' --include 'segment-*' --include end-marker --exclude '*'")
}

func checkRestoreInPlace(t *testing.T, rsyncOptions string) {
	if _, err := exec.LookPath("rsync"); err != nil {
		t.Skip(err)
	}
	s := startDirectoryScenario(t, 3, 3)
	leader := s.replicas[0]
	restored := s.replicas[1]
	lagging := s.replicas[2]
	lagging.Kill()
	// Status 24 means that a file of the running node vanished. rsync compares modification times in seconds.
	runDirectoryScript(t, restored, `rsync -a "$DATA/" "$DATA.backup" || [ $? = 24 ]; sleep 1.1`)
	for range 3 {
		s.requireAppend(leader)
	}
	leader.Kill()
	restored.Kill()
	runDirectoryScript(t, restored, "rsync --inplace "+rsyncOptions+` "$DATA.backup/" "$DATA"`)
	s.startAndWait(restored, lagging)
	require.Error(t, s.tryAppend(lagging, 3*time.Second), "no running node has the acknowledged appends")
	s.startAndWait(leader)
	s.requireWritableAndComplete(leader)
}

func TestChmodOfAStoppedNodeKeepsItsVote(t *testing.T) {
	t.Parallel()
	if info, err := vfs.OS.Stat(t.TempDir()); err == nil && info.BirthTimeNanos == 0 {
		t.Skip("the file system records no birth times")
	}
	s := startDirectoryScenario(t, 3, 3)
	s.replicas[1].Stop()
	s.replicas[2].Kill()
	runDirectoryScript(t, s.replicas[1], `chmod -R g+rw "$DATA"`)
	s.startAndWait(s.replicas[1])
	s.requireWritableAndComplete(s.replicas[0])
}

func (s *directoryScenario) startOnceWithoutVolume(node *devcluster.Node) {
	runDirectoryScript(s.t, node, `mv "$DATA" "$DATA.unmounted"`)
	s.startAndWait(node)
	node.Kill()
	runDirectoryScript(s.t, node, `rm -r "$DATA"; mv "$DATA.unmounted" "$DATA"`)
}

func TestMajorityReturnsAfterStartsWithoutTheDataVolume(t *testing.T) {
	t.Parallel()
	s := startDirectoryScenario(t, 5, 3)
	holders := s.replicas[:2]
	lagging := s.replicas[2]
	lagging.Kill()
	for range 100 {
		s.requireAppend(holders[0])
	}
	for _, node := range holders {
		node.Kill()
	}
	s.startAndWait(lagging)
	for _, node := range holders {
		s.startOnceWithoutVolume(node)
	}
	s.startAndWait(holders...)
	s.requireWritableAndComplete(lagging)
}

func TestSoleReplicaReturnsAfterAStartWithoutTheDataVolume(t *testing.T) {
	t.Parallel()
	s := startDirectoryScenario(t, 3, 1)
	s.replicas[0].Stop()
	s.startOnceWithoutVolume(s.replicas[0])
	s.startAndWait(s.replicas[0])
	s.requireWritableAndComplete(s.replicas[0])
}

func TestDamagedCatalogFilesOfAMajorityNeedNoOperator(t *testing.T) {
	t.Parallel()
	for name, damagedCount := range map[string]int{"two damaged": 2, "one damaged and one down": 1} {
		t.Run(name, func(t *testing.T) {
			s := startDirectoryScenario(t, 3, 3)
			s.Nodes[1].Kill()
			s.Nodes[2].Kill()
			damaged := s.Nodes[1 : 1+damagedCount]
			for _, node := range damaged {
				path := filepath.Join(node.DataDirectory, "catalog")
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				content[len(content)/2] ^= 4
				require.NoError(t, os.WriteFile(path, content, 0o600))
				require.NoError(t, os.Truncate(node.LogPath, 0))
				require.NoError(t, node.Start())
			}
			s.requireWritableAndComplete(s.Nodes[0])
			messages, err := os.ReadFile(damaged[0].LogPath)
			require.NoError(t, err)
			require.NotContains(t, string(messages), "cluster init")
		})
	}
}

func TestFormerMemberIsNotAdvisedToFoundACluster(t *testing.T) {
	t.Parallel()
	s := startDirectoryScenario(t, 3, 3)
	erased := s.Nodes[1]
	erased.Kill()
	s.Nodes[2].Kill()
	require.NoError(t, os.RemoveAll(erased.DataDirectory))
	require.NoError(t, os.Truncate(erased.LogPath, 0))
	require.NoError(t, erased.Start())
	require.Eventually(t, func() bool { return strings.Contains(erased.ReadLogTail(), "waiting for") },
		callTimeout, 50*time.Millisecond)
	require.NotContains(t, erased.ReadLogTail(), "cluster init")
}
