package backup

import (
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// updateLocalLogs returns the logs of state with a replica on self for which isSelected is true, except for deleted ones. It examines
// only logs, which is the result for former, and those that have changed since. former may be nil.
func updateLocalLogs(logs []ids.LogID, former, state *catalog.State, self ids.NodeID, isSelected func(*catalog.Log) bool) []ids.LogID {
	if former == nil {
		for _, log := range state.Logs() {
			logs = append(logs, log.ID)
		}
	} else {
		logs = slices.AppendSeq(logs, state.ListChangedLogs(former))
	}
	slices.Sort(logs)
	return slices.DeleteFunc(slices.Compact(logs), func(id ids.LogID) bool {
		log := state.Log(id)
		return log == nil || log.Deleting || !isSelected(log) || log.ReplicaOn(self) == 0
	})
}
