package cluster

// This file keeps the results of recoveries without confirmation, so that the confirmed one can be held to them.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/wakeup"
)

const (
	dryRunsFileName      = "dry-runs.json"
	dryRunsFormatVersion = 1
)

// DryRun is what a recovery without confirmation has shown to the operator.
type DryRun struct {
	// NodeNames are the nodes that it has reached.
	NodeNames []string `json:"node_names"`
	Offset    uint64   `json:"offset"`
	// IsChosen means that the operator has named the survivor's node.
	IsChosen bool `json:"is_chosen"`
}

// storedDryRun is a DryRun of Log after RecoveryCount recoveries.
type storedDryRun struct {
	DryRun
	Log           ids.LogID `json:"log_id"`
	RecoveryCount int       `json:"recovery_count"`
}

type dryRunsFile struct {
	Version int            `json:"version"`
	DryRuns []storedDryRun `json:"dry_runs"`
}

// dryRunTable has the last dry run for each log and value of IsChosen.
type dryRunTable struct {
	mutex   sync.Mutex
	entries []storedDryRun
	// revision counts the changes of entries. savedRevision is its value at the start of the last finished save.
	revision, savedRevision int
	changed                 wakeup.Signal
}

func (t *dryRunTable) isSaved() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.savedRevision == t.revision
}

// updateDryRun returns the last dry run for the log of request, which is that of request if it has one. A full or hung
// disk must not prevent a recovery, so the dry run is then kept in memory only.
func (s *session) updateDryRun(ctx context.Context, request *clusterv1.FindStoredOffsetRequest) DryRun {
	log := ids.LogID(request.LogId)
	requested := storedDryRun{
		DryRun: DryRun{Offset: request.DryRunOffset, IsChosen: request.IsChosen},
		Log:    log, RecoveryCount: s.Catalog().CountRecoveries(log),
	}
	if len(request.DryRunNodes) == 0 {
		return s.dryRuns.findEntry(requested)
	}
	for _, name := range request.DryRunNodes {
		requested.NodeNames = append(requested.NodeNames, strings.Clone(name)) // A decoded name aliases its request.
	}
	s.dryRuns.putEntry(requested, s.Catalog())
	ctx, cancel := context.WithTimeout(ctx, catalogsync.AttemptTimeout)
	defer cancel()
	_ = s.dryRuns.changed.WaitUntil(ctx, s.dryRuns.isSaved)
	return requested.DryRun
}

func (d storedDryRun) hasSameKey(other storedDryRun) bool {
	return d.Log == other.Log && d.RecoveryCount == other.RecoveryCount && d.IsChosen == other.IsChosen
}

// findEntry returns the dry run with the key of requested, or the zero value.
func (t *dryRunTable) findEntry(requested storedDryRun) DryRun {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.entries, requested.hasSameKey); index >= 0 {
		return t.entries[index].DryRun
	}
	return DryRun{}
}

// putEntry also removes the entries whose logs state has recovered or deleted since.
func (t *dryRunTable) putEntry(added storedDryRun, state *catalog.State) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = append(slices.DeleteFunc(t.entries, func(entry storedDryRun) bool {
		return entry.hasSameKey(added) || state.IsLogDeleted(entry.Log) || entry.RecoveryCount < state.CountRecoveries(entry.Log)
	}), added)
	t.revision++
	t.changed.Broadcast()
}

// loadDryRuns must precede every other use of s.dryRuns.
func (s *session) loadDryRuns() error {
	data, err := vfs.ReadFile(s.config.Node.FS, s.directory.JoinPath(dryRunsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var file dryRunsFile
	if err := json.Unmarshal(data, &file); err != nil {
		return err
	}
	if file.Version != dryRunsFormatVersion {
		return fmt.Errorf("unknown format version %d, expected %d", file.Version, dryRunsFormatVersion)
	}
	s.dryRuns.entries = file.DryRuns
	return nil
}

// saveDryRuns writes s.dryRuns after each change.
func (s *session) saveDryRuns(ctx context.Context) error {
	table := &s.dryRuns
	for table.changed.WaitUntil(ctx, func() bool { return !table.isSaved() }) == nil {
		table.mutex.Lock()
		revision := table.revision
		data, err := json.Marshal(dryRunsFile{Version: dryRunsFormatVersion, DryRuns: table.entries})
		table.mutex.Unlock()
		if err == nil {
			err = vfs.WriteFileAtomic(s.config.Node.FS, s.directory.JoinPath(dryRunsFileName), data)
		}
		if err != nil {
			s.logger.Warn("cannot save the dry run of a recovery; a restart forgets it", "error", err)
		}
		table.mutex.Lock()
		table.savedRevision = revision
		table.mutex.Unlock()
		table.changed.Broadcast()
	}
	return nil
}
