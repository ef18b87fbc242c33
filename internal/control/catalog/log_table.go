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
	names nameIndex
	// idsByNode has the sorted IDs of the logs of which each node hosts a replica.
	idsByNode map[ids.NodeID][]ids.LogID
}

func (t *logTable) getLog(id ids.LogID) *Log {
	if page := t.pages[id/logsPerPage]; page != nil {
		return page[id%logsPerPage]
	}
	return nil
}

func (t *logTable) listLogs() []*Log {
	logs := make([]*Log, 0, t.names.logCount+1)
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
// pages that they share. States that were decoded separately share none, and differ in every log.
func (s *State) ListChangedLogs(older *State) iter.Seq[ids.LogID] {
	return func(yield func(ids.LogID) bool) {
		numbers := cloneMap(s.logs.pages)
		maps.Copy(numbers, older.logs.pages)
		emptyPage := &logPage{}
		for number := range numbers {
			page := cmp.Or(s.logs.pages[number], emptyPage)
			olderPage := cmp.Or(older.logs.pages[number], emptyPage)
			for index := ids.LogID(0); page != olderPage && index < logsPerPage; index++ {
				if page[index] != olderPage[index] && !yield(number*logsPerPage+index) {
					return
				}
			}
		}
	}
}

// logTableEditor changes a logTable, and copies each shared part before its first change.
type logTableEditor struct {
	*logTable
	ownedPages map[ids.LogID]bool
	ownedNodes map[ids.NodeID]bool
	ownsNames  bool
}

func newLogTableEditor(table *logTable) *logTableEditor {
	table.pages, table.idsByNode = cloneMap(table.pages), cloneMap(table.idsByNode)
	return &logTableEditor{logTable: table, ownedPages: map[ids.LogID]bool{}, ownedNodes: map[ids.NodeID]bool{}}
}

// setLog inserts or replaces the log with the given ID, or deletes it if log is nil.
func (e *logTableEditor) setLog(id ids.LogID, log *Log) {
	previous := e.getLog(id)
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
	if id != ids.CatalogLog && (previous == nil || log == nil || previous.Name != log.Name) {
		e.updateName(previous, log)
	}
	if previous != nil {
		for replica := range previous.Replicas() {
			e.setHosted(replica.Node(), id, log != nil && log.ReplicaOn(replica.Node()) != 0)
		}
	}
	if log != nil {
		for replica := range log.Replicas() {
			e.setHosted(replica.Node(), id, true)
		}
	}
}

func (e *logTableEditor) setHosted(node ids.NodeID, id ids.LogID, isHosted bool) {
	hosted := e.idsByNode[node]
	index, wasHosted := slices.BinarySearch(hosted, id)
	if wasHosted == isHosted {
		return
	}
	if !e.ownedNodes[node] {
		hosted = slices.Clone(hosted)
		e.ownedNodes[node] = true
	}
	switch {
	case isHosted:
		e.idsByNode[node] = slices.Insert(hosted, index, id)
	case len(hosted) > 1:
		e.idsByNode[node] = slices.Delete(hosted, index, index+1)
	default:
		delete(e.idsByNode, node)
	}
}
