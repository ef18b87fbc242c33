package catalog

import "github.com/saltmarsh/weir/internal/ids"

// rebuildDivisor is the inverse of the share of the names that may change before a nameIndex is built again.
const rebuildDivisor = 16

// nameIndex finds user logs by name. A version copies only recent, so creating a log does not copy every name. Either
// map may have the IDs of deleted logs.
type nameIndex struct {
	base, recent map[string]ids.LogID
	// logCount is the number of user logs, and changeCount that of their creations and deletions since base was built.
	logCount, changeCount int
}

func (t *logTable) getLogByName(name string) *Log {
	for _, idsByName := range [...]map[string]ids.LogID{t.names.base, t.names.recent} {
		if log := t.getLog(idsByName[name]); log != nil && log.Name == name && log.ID != ids.CatalogLog {
			return log
		}
	}
	return nil
}

// updateName must follow the change of the log's page. Either argument may be nil.
func (e *logTableEditor) updateName(previous, log *Log) {
	if !e.ownsNames {
		e.names.recent = cloneMap(e.names.recent)
		e.ownsNames = true
	}
	if previous != nil {
		e.names.logCount--
	}
	if log != nil {
		e.names.logCount++
		e.names.recent[log.Name] = log.ID
	}
	e.names.changeCount++
}

func (e *logTableEditor) maybeRebuildNames() {
	count := e.names.logCount
	if e.names.changeCount <= count/rebuildDivisor {
		return
	}
	e.names = nameIndex{base: make(map[string]ids.LogID, count), logCount: count}
	e.ownsNames = false
	for _, log := range e.listLogs() {
		e.names.base[log.Name] = log.ID
	}
}
