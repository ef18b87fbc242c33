package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/ids"
)

const nameShardCount = 1024

// nameIndex finds user logs by name. A version copies only the shards that it changes.
type nameIndex [nameShardCount]map[string]ids.LogID

func findNameShard(name string) int { return int(xxh3.HashString(name) % nameShardCount) }

func (t *logTable) getLogByName(name string) *Log {
	if t.names == nil {
		return nil
	}
	if id, exists := t.names[findNameShard(name)][name]; exists {
		return t.getLog(id)
	}
	return nil
}

// editNameShard returns the editor's own copy of the shard of name.
func (e *logTableEditor) editNameShard(name string) map[string]ids.LogID {
	if e.ownedNames == nil {
		e.ownedNames = &[nameShardCount]bool{}
		e.names = new(*cmp.Or(e.names, &nameIndex{}))
	}
	shard := findNameShard(name)
	if !e.ownedNames[shard] {
		e.names[shard] = cloneMap(e.names[shard])
		e.ownedNames[shard] = true
	}
	return e.names[shard]
}

// updateName must precede the change of the log's page. Either argument may be nil.
func (e *logTableEditor) updateName(previous, log *Log) {
	if previous != nil && e.getLogByName(previous.Name) == previous {
		delete(e.editNameShard(previous.Name), previous.Name)
	}
	if log != nil {
		e.editNameShard(log.Name)[log.Name] = log.ID
	}
}

// ListLogsByName returns, in name order, the first limit user logs whose names start with prefix and follow after. It
// sorts only a small multiple of limit names.
func (s *State) ListLogsByName(prefix, after string, limit int) (logs []*Log) {
	keepFirstLogs := func() {
		slices.SortFunc(logs, func(a, b *Log) int { return cmp.Compare(a.Name, b.Name) })
		logs = logs[:min(len(logs), limit)]
	}
	// No name from endName on can be in the result.
	endName := ""
	// The order of the shards is independent of that of the names, so endName converges quickly.
	for _, shard := range cmp.Or(s.logs.names, &nameIndex{}) {
		for name, id := range shard {
			if name > after && (endName == "" || name < endName) && strings.HasPrefix(name, prefix) {
				logs = append(logs, s.Log(id))
			}
		}
		if len(logs) > 2*limit {
			keepFirstLogs()
			endName = logs[limit-1].Name
		}
	}
	keepFirstLogs()
	return logs
}
