package fencing

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRecoveryRepairsAnInheritedStore(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		time.Sleep(checkpointTime)
		replicas[2].Stop()
		// The damage is in an earlier segment than the end of the store.
		for index := range 70 {
			record := &weirv1.Record{Value: make([]byte, 1_000_000)}
			_, err := replicas[0].Logs.Append(t.Context(), &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{record}})
			require.NoError(t, err, "index=%d", index)
		}
		time.Sleep(checkpointTime)
		f.loseWALs(replicas[:2]...)
		for _, node := range replicas[:2] {
			for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
				if info, _ := node.Disk.Files().Stat(path); filepath.Ext(path) == ".seg" && info.Size > 32<<20 {
					require.NoError(t, node.Disk.FlipBit(path, 20))
				}
			}
		}
		replicas[2].Start()
		time.Sleep(healTime)
		require.NoError(t, f.tryRecovery(replicas[2], testLog))
		values, err := f.readValues(replicas[0], testLog)
		require.NoError(t, err)
		require.Equal(t, "shared", values[0])
	})
}

func TestRecoveryDoesNotEndAnInheritedStoreAtDamageInItsLastSegment(t *testing.T) {
	t.Parallel()
	const valueBytes = 100_000
	for name, testCase := range map[string]struct {
		recordCount   int
		damagedOffset int64
	}{
		"header of the first frame": {recordCount: 60, damagedOffset: 20},
		"record without an index":   {recordCount: 3, damagedOffset: valueBytes / 2},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
				holder := f.createUnreplicatedLog()
				for range testCase.recordCount {
					records := []*weirv1.Record{{Value: make([]byte, valueBytes)}}
					_, err := holder.Logs.Append(t.Context(), &weirv1.AppendRequest{Log: unreplicatedLog, Records: records})
					require.NoError(t, err)
				}
				time.Sleep(checkpointTime)
				f.restartWithoutFiles(holder, "/wal/")
				for _, path := range holder.Disk.ListFiles(virtual.DataDirectory) {
					if info, _ := holder.Disk.Files().Stat(path); filepath.Ext(path) == ".seg" && info.Size > valueBytes {
						require.NoError(t, holder.Disk.FlipBit(path, testCase.damagedOffset))
					}
				}
				request := &weirv1.RecoverLogRequest{Log: unreplicatedLog}
				preview, err := holder.Admin.RecoverLog(t.Context(), request)
				require.NoError(t, err)
				require.EqualValues(t, 1+testCase.recordCount, preview.GetUnverifiedNextOffset())
				require.ErrorContains(t, f.tryRecovery(holder, unreplicatedLog), "could not be verified or repaired")

				request.Confirm, request.FromNode = true, holder.Name
				response, err := holder.Admin.RecoverLog(f.newContext(time.Minute), request)
				require.NoError(t, err)
				require.LessOrEqual(t, response.NextOffset, uint64(1))
				require.Equal(t, response.NextOffset, preview.NextOffset)
				f.appendValues(holder, unreplicatedLog, "later")
			})
		})
	}
}

func TestRecoveryRepairsTheLastSegmentOfAnInheritedStore(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		expected := []string{"shared", strings.Repeat("x", 100_000), "last"}
		f.appendWithoutKey(expected[1])
		time.Sleep(checkpointTime)
		replicas[2].Stop()
		f.appendValues(replicas[0], testLog, "last")
		time.Sleep(checkpointTime)
		f.loseWALs(replicas[:2]...)
		for _, node := range replicas[:2] {
			for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
				if info, _ := node.Disk.Files().Stat(path); filepath.Ext(path) == ".seg" && info.Size > 100_000 {
					require.NoError(t, node.Disk.FlipBit(path, 50_000))
				}
			}
		}
		replicas[2].Start()
		time.Sleep(healTime)
		require.NoError(t, f.tryRecovery(replicas[2], testLog))
		f.requireValues(testLog, expected...)
	})
}

func TestRecoveryRepairsFromANodeThatSharesNoLog(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		intact, inheritor := f.Nodes[0], f.Nodes[1]
		expected := []string{"shared", strings.Repeat("x", 100_000), "last"}
		f.appendWithoutKey(expected[1])
		time.Sleep(checkpointTime)
		intact.Stop()
		f.appendValues(inheritor, testLog, "last")
		time.Sleep(checkpointTime)
		f.Nodes[2].Stop()
		f.loseWALs(inheritor)
		for _, path := range inheritor.Disk.ListFiles(virtual.DataDirectory) {
			if info, _ := inheritor.Disk.Files().Stat(path); filepath.Ext(path) == ".seg" && info.Size > 100_000 {
				require.NoError(t, inheritor.Disk.FlipBit(path, 50_000))
			}
		}
		intact.Start()
		time.Sleep(healTime)
		// The catalog keeps one voter, so the new ID of inheritor has no replica.
		require.NoError(t, f.tryRecovery(intact, catalogLog))
		time.Sleep(healTime)
		require.NoError(t, f.tryRecovery(intact, testLog))
		values, err := f.readValues(intact, testLog)
		require.NoError(t, err)
		require.Equal(t, expected, values)
	})
}

func TestRecoveryRefusesToOmitANodeThatItsDryRunReached(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		f.CreateLogs(5, "wide")
		f.appendValues(f.Nodes[0], "wide", "shared")
		for _, node := range f.Nodes[2:] {
			node.Stop()
		}
		require.NoError(t, f.tryRecovery(f.Nodes[0], catalogLog))
		time.Sleep(healTime)
		// The catalog must stay available without the omitted node.
		survivor := f.FindLeader(catalogLog)
		omitted := f.ListOthers(survivor)[0]
		_, err := survivor.Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "wide"})
		require.NoError(t, err)
		f.Isolate(omitted)
		require.ErrorContains(t, f.tryRecovery(survivor, "wide"), "does not answer now")

		preview, err := survivor.Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "wide"})
		require.NoError(t, err)
		require.Contains(t, preview.UnreachableNodes, omitted.Name)
		require.NoError(t, f.tryRecovery(survivor, "wide"))
	})
}

func TestRecoveryRefusesAMajorityThatReturnsBeforeItCommits(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.Nodes[1].Stop()
		f.Nodes[2].Stop()
		result := make(chan error, 1)
		go func() { result <- f.tryRecovery(f.Nodes[0], testLog) }()
		time.Sleep(time.Second) // The recovery waits for the catalog.
		f.Nodes[1].Start()
		f.Nodes[2].Start()
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, <-result)
		f.requireValues(testLog, "shared")
	})
}

func TestRecoveryRefusesAMajorityThatReturnsDuringAConnectionBackoff(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, replicas := f.separateLogFromCatalog()
		replicas[0].Stop()
		replicas[1].Stop()
		_, err := catalogNodes[0].Admin.RecoverLog(f.newContext(time.Minute), &weirv1.RecoverLogRequest{Log: testLog})
		require.NoError(t, err)
		time.Sleep(healTime)
		replicas[0].Start()
		replicas[1].Start()
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, f.tryRecovery(catalogNodes[0], testLog))
	})
}

func TestRecoveryKeepsTheCursorsOfASurvivorThatReceivesASnapshot(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	runFixture(t, options, func(t *testing.T, f fixture) {
		survivor := f.Nodes[0]
		_, err := survivor.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: testLog, Name: "ledger", Offset: 1})
		require.NoError(t, err)
		f.VerifyReplicas()
		survivor.Stop()
		f.appendValues(f.Nodes[1], testLog, "later")
		for range 200 {
			records := []*weirv1.Record{{Value: []byte(strings.Repeat("x", 100_000))}}
			_, err := f.Nodes[1].Logs.Append(t.Context(), &weirv1.AppendRequest{Log: testLog, Records: records})
			require.NoError(t, err)
		}
		time.Sleep(4 * checkpointTime)
		for _, node := range f.Nodes[1:] {
			faults := &weirv1.Faults{NetworkBytesPerSecond: new(uint64(1 << 20))}
			_, err := node.Admin.SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: node.Name, Faults: faults})
			require.NoError(t, err)
		}
		survivor.Start()
		time.Sleep(6 * time.Second)
		f.isolateAndRecover(survivor, catalogLog, testLog)
		response, err := survivor.Logs.GetCursor(t.Context(), &weirv1.GetCursorRequest{Log: testLog, Name: "ledger"})
		require.NoError(t, err)
		require.EqualValues(t, 1, response.Cursor.Offset)
	})
}

func TestRecoveryStartsASoleReplicaWithUnreadableKeys(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.CreateLogs(1, "single")
		holder := f.FindLeader("single")
		f.appendValues(holder, "single", "intact")
		for range 3 {
			records := []*weirv1.Record{{Value: make([]byte, 100_000)}}
			_, err := holder.Logs.Append(t.Context(), &weirv1.AppendRequest{Log: "single", Records: records})
			require.NoError(t, err)
		}
		time.Sleep(checkpointTime)
		holder.Stop()
		for _, path := range holder.Disk.ListFiles(virtual.DataDirectory) {
			if info, _ := holder.Disk.Files().Stat(path); filepath.Ext(path) == ".seg" && info.Size > 300_000 {
				require.NoError(t, holder.Disk.FlipBit(path, 50_000))
			}
		}
		holder.Start()
		time.Sleep(healTime)
		require.ErrorContains(t, f.tryRecovery(holder, "single"), "could not be verified or repaired")
		request := &weirv1.RecoverLogRequest{Log: "single", FromNode: holder.Name, Confirm: true}
		response, err := holder.Admin.RecoverLog(t.Context(), request)
		require.NoError(t, err)
		require.EqualValues(t, 1, response.NextOffset)
		for range 2 { // The second append repeats the key of the first.
			f.appendValues(holder, "single", "new")
			time.Sleep(checkpointTime)
			holder.Stop()
			holder.Start()
			time.Sleep(healTime)
		}
		values, err := f.readValues(holder, "single")
		require.NoError(t, err)
		require.Equal(t, []string{"intact"}, values)
		read, err := holder.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: "single", From: new(uint64(4))})
		require.NoError(t, err)
		require.Equal(t, []string{"new"}, listValues(read.Records))
	})
}
