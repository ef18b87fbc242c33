package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

const logsPerPage = 256

// logPage holds the logs of logsPerPage consecutive IDs.
type logPage [logsPerPage]*Log

// logTable indexes logs by ID, name and node. Its versions share whatever a change does not touch, so that
// every node of a large cluster can follow a stream of moves at little cost.
type logTable struct {
	pages map[ids.LogID]*logPage
	// names is nil until the first user log.
	names  *nameIndex
	byNode map[ids.NodeID]*nodeLogs
	// These cover the user logs: their number, that of those with Deleting, and the sum of their ReplicaCount.
	logCount, deletingCount, requestedReplicaCount int
}

func (t *logTable) getLog(id ids.LogID) *Log {
	if page := t.pages[id/logsPerPage]; page != nil {
		return page[id%logsPerPage]
	}
	return nil
}

func (t *logTable) listLogs() []*Log {
	logs := make([]*Log, 0, t.logCount+1)
	for _, number := range slices.Sorted(maps.Keys(t.pages)) {
		for _, log := range t.pages[number] {
			if log != nil {
				logs = append(logs, log)
			}
		}
	}
	return logs
}

// ListChangedLogs yields, in any order, the IDs of the logs that were put or deleted between older and s. It skips the
// pages that they share. States that were decoded separately may differ in every log.
func (s *State) ListChangedLogs(older *State) iter.Seq[ids.LogID] {
	return func(yield func(ids.LogID) bool) {
		emptyPage := &logPage{}
		comparePages := func(number ids.LogID, page, olderPage *logPage) bool {
			for index := ids.LogID(0); page != olderPage && index < logsPerPage; index++ {
				if page[index] != olderPage[index] && !yield(number*logsPerPage+index) {
					return false
				}
			}
			return true
		}
		for number, page := range s.logs.pages {
			if !comparePages(number, page, cmp.Or(older.logs.pages[number], emptyPage)) {
				return
			}
		}
		for number, olderPage := range older.logs.pages {
			if s.logs.pages[number] == nil && !comparePages(number, emptyPage, olderPage) {
				return
			}
		}
	}
}

// logTableEditor changes a logTable, and copies each shared part before its first change.
type logTableEditor struct {
	*logTable
	ownedPages map[ids.LogID]bool
	ownedNodes map[ids.NodeID]*editedNodeLogs
	// ownedNames is nil until the editor has copied names, and then tells which shards it has copied too.
	ownedNames *[nameShardCount]bool
}

func newLogTableEditor(table *logTable) *logTableEditor {
	table.pages, table.byNode = cloneMap(table.pages), cloneMap(table.byNode)
	return &logTableEditor{logTable: table, ownedPages: map[ids.LogID]bool{}, ownedNodes: map[ids.NodeID]*editedNodeLogs{}}
}

// setLog inserts or replaces the log with the given ID, or deletes it if log is nil.
func (e *logTableEditor) setLog(id ids.LogID, log *Log) {
	previous := e.getLog(id)
	if id != ids.CatalogLog && (previous == nil || log == nil || previous.Name != log.Name) {
		e.updateName(previous, log)
	}
	number := id / logsPerPage
	if shared := e.pages[number]; shared == nil {
		e.pages[number] = &logPage{}
	} else if !e.ownedPages[number] {
		e.pages[number] = new(*shared)
	}
	e.ownedPages[number] = true
	e.pages[number][id%logsPerPage] = log
	if log == nil && *e.pages[number] == (logPage{}) {
		delete(e.pages, number)
	}
	e.countLog(previous, -1)
	e.countLog(log, 1)
	e.updateNodes(previous, log)
}

func (e *logTableEditor) countLog(log *Log, increment int) {
	if log == nil || log.ID == ids.CatalogLog {
		return
	}
	e.logCount += increment
	e.requestedReplicaCount += increment * log.ReplicaCount
	if log.Deleting {
		e.deletingCount += increment
	}
}
