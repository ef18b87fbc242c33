package forcedrecovery

// This file keeps the results of recoveries without confirmation, so that the confirmed one can be held to them.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/wakeup"
)

const (
	DryRunsFileName      = "dry-runs.json"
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

// DryRunTable has the last dry run for each log and value of IsChosen.
type DryRunTable struct {
	mutex   sync.Mutex
	entries []storedDryRun
	// revision counts the changes of entries. savedRevision is its value at the start of the last finished save.
	revision, savedRevision int
	changed                 wakeup.Signal
}

func (t *DryRunTable) isSaved() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.savedRevision == t.revision
}

// Update returns the last dry run for the log of request, which is that of request if it has one. A full or hung
// disk must not prevent a recovery, so the dry run is then kept in memory only.
func (t *DryRunTable) Update(ctx context.Context, state *catalog.State, request *clusterv1.FindStoredOffsetRequest) DryRun {
	log := ids.LogID(request.LogId)
	requested := storedDryRun{
		DryRun: DryRun{Offset: request.DryRunOffset, IsChosen: request.IsChosen},
		Log:    log, RecoveryCount: state.CountRecoveries(log),
	}
	if len(request.DryRunNodes) == 0 {
		return t.findEntry(requested)
	}
	for _, name := range request.DryRunNodes {
		requested.NodeNames = append(requested.NodeNames, strings.Clone(name)) // A decoded name aliases its request.
	}
	t.putEntry(requested, state)
	ctx, cancel := context.WithTimeout(ctx, catalogsync.AttemptTimeout)
	defer cancel()
	_ = t.changed.WaitUntil(ctx, t.isSaved)
	return requested.DryRun
}

func (d storedDryRun) hasSameKey(other storedDryRun) bool {
	return d.Log == other.Log && d.RecoveryCount == other.RecoveryCount && d.IsChosen == other.IsChosen
}

// findEntry returns the dry run with the key of requested, or the zero value.
func (t *DryRunTable) findEntry(requested storedDryRun) DryRun {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.entries, requested.hasSameKey); index >= 0 {
		return t.entries[index].DryRun
	}
	return DryRun{}
}

// putEntry also removes the entries whose logs state has recovered or deleted since.
func (t *DryRunTable) putEntry(added storedDryRun, state *catalog.State) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = append(slices.DeleteFunc(t.entries, func(entry storedDryRun) bool {
		return entry.hasSameKey(added) || state.IsLogDeleted(entry.Log) || entry.RecoveryCount < state.CountRecoveries(entry.Log)
	}), added)
	t.revision++
	t.changed.Broadcast()
}

// Load must precede every other use of the table.
func (t *DryRunTable) Load(fileSystem vfs.FS, directory *datadir.Directory) error {
	data, err := vfs.ReadFile(fileSystem, directory.JoinPath(DryRunsFileName))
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
	t.entries = file.DryRuns
	return nil
}

// SaveChanges writes the table after each change, until ctx ends.
func (t *DryRunTable) SaveChanges(ctx context.Context, fileSystem vfs.FS, directory *datadir.Directory, logger *slog.Logger) {
	for t.changed.WaitUntil(ctx, func() bool { return !t.isSaved() }) == nil {
		t.mutex.Lock()
		revision := t.revision
		data, err := json.Marshal(dryRunsFile{Version: dryRunsFormatVersion, DryRuns: t.entries})
		t.mutex.Unlock()
		if err == nil {
			err = vfs.WriteFileAtomic(fileSystem, directory.JoinPath(DryRunsFileName), data)
		}
		if err != nil {
			logger.Warn("cannot save the dry run of a recovery; a restart forgets it", "error", err)
		}
		t.mutex.Lock()
		t.savedRevision = revision
		t.mutex.Unlock()
		t.changed.Broadcast()
	}
}
