package seeded

// The nodes of these runs all have the current program. A limit holds the cluster version at 3, as an older node would.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	firstUpgradeSeed = 1_000_000
	// upgradeStream numbers the upgrade's random source.
	upgradeStream = manyPublishersStream + 1
	// segmentAppendCount is about the number of appends that fill a segment of 64 KiB.
	segmentAppendCount = 350
)

// upgradePlan is the state of a run that starts at cluster version 3.
type upgradePlan struct {
	random *rand.Rand
	// isAllowed removes the limit on the cluster version. That happens during the action with the index step, or earlier.
	isAllowed atomic.Bool
	step      uint64
	// hasSeenVersion4 changes only between two actions, so that every copy of a disk that an action takes then has that version.
	hasSeenVersion4 bool
	files           *fileChecker
	publisher       *client.Client
}

// planUpgrade returns nil, and leaves options unchanged, for a seed below firstUpgradeSeed.
func planUpgrade(seed uint64, options *virtual.Options) *upgradePlan {
	if seed < firstUpgradeSeed {
		return nil
	}
	plan := &upgradePlan{random: rand.New(rand.NewPCG(seed, upgradeStream))}
	plan.step = plan.random.Uint64N(actionsPerSeed - 2)
	plan.files = newFileChecker(&plan.isAllowed)
	options.OnFileCreation = plan.files.checkCreation
	options.GetVersionLimit = func() ids.ClusterVersion {
		if plan.isAllowed.Load() {
			return ids.MaxClusterVersion
		}
		return ids.ClusterVersion3
	}
	configure := options.Configure
	options.Configure = func(settings *config.Node) {
		configure(settings)
		// Segments of frame version 1 then end at different positions on each node.
		settings.SegmentBytes = 64*config.KiB + 1000*config.ByteSize(settings.Name[len(settings.Name)-1]-'1')
	}
	return plan
}

func (s *scenario) allowUpgrade() {
	if s.upgrade != nil && !s.upgrade.isAllowed.Swap(true) {
		s.logEvent("allows cluster version 4")
	}
}

// advanceUpgrade precedes the action with the index step.
func (s *scenario) advanceUpgrade(step uint64) {
	plan := s.upgrade
	if plan == nil {
		return
	}
	require.NoError(s.t, plan.files.getViolations(), "a file precedes its format")
	if step == 0 {
		s.prepareVersion3()
	} else if plan.random.IntN(3) == 0 {
		s.fillSegment(drawElement(plan.random, s.logs...))
	}
	if plan.isAllowed.Load() && !plan.hasSeenVersion4 {
		status := tryOperation(s, adminClient.GetStatus, &weirv1.GetStatusRequest{})
		plan.hasSeenVersion4 = status.GetClusterVersion() >= uint32(ids.ClusterVersion4)
	}
	if step == plan.step {
		time.AfterFunc(drawDuration(plan.random, 0, 2*maxActionPause), s.allowUpgrade)
	}
}

// prepareVersion3 gives the logs records and live keys, and in half of the seeds one of them a retention limit.
func (s *scenario) prepareVersion3() {
	plan := s.upgrade
	status, err := s.Admin().GetStatus(s.t.Context(), &weirv1.GetStatusRequest{})
	require.NoError(s.t, err)
	require.EqualValues(s.t, ids.ClusterVersion3, status.ClusterVersion)
	plan.publisher = s.NewClient(clientHosts[0], client.WithRequestTimeout(requestTimeout))
	for _, log := range s.logs {
		for range plan.random.IntN(3) {
			s.fillSegment(log)
		}
	}
	if plan.random.IntN(2) == 0 {
		s.changeRetention()
		for _, log := range s.logs {
			if log.mayTrim() {
				s.fillSegment(log)
			}
		}
		// Retention then trims frames of version 1, and in some seeds a checkpoint follows.
		time.Sleep(drawDuration(plan.random, 0, 3*retentionAge))
	}
}

// fillSegment makes segmentAppendCount appends with idempotency keys to log, and waits for their results.
func (s *scenario) fillSegment(log *logState) {
	var calls sync.WaitGroup
	writer := s.history.AddWriter(valueBytes, true)
	for index := range segmentAppendCount {
		s.submitAppend(s.upgrade.publisher, writer, log, true, &calls)
		if index%25 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	calls.Wait()
}

// finishUpgrade requires that a healthy cluster converts all its stores, and that no file has preceded its format.
func (s *scenario) finishUpgrade() {
	if s.upgrade == nil {
		return
	}
	s.allowUpgrade()
	s.WaitUntil("the stores are converted", func(context.Context) error {
		// In a short run, all frames may still be in buffers.
		if len(s.upgrade.files.listMaskedLogs()) == 0 {
			return errors.New("the checker has seen no masked file")
		}
		for _, node := range s.members {
			for _, file := range listSegmentFiles(node.Disk) {
				if file.salt == 0 {
					return fmt.Errorf("node=%s has the unconverted file %s", node.Name, file.path)
				}
			}
		}
		return nil
	})
	require.NoError(s.t, s.upgrade.files.getViolations(), "a file precedes its format")
	s.t.Logf("convertedStoreCount=%d", s.upgrade.files.countConvertedStores())
	s.restoreHealth()
}
