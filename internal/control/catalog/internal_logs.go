package catalog

import (
	"strings"

	"github.com/saltmarsh/weir/internal/ids"
)

// GroupLogPrefix starts the names of the logs of Kafka's consumer groups.
const GroupLogPrefix = "_kafka-groups-"

// InternalLogPrefix is reserved for further logs that the nodes keep for themselves.
const InternalLogPrefix = "_weir-"

// IsInternalLog reports whether clients must not read or write the log with the given name. ValidateLogName refuses it.
func IsInternalLog(name string) bool {
	return strings.HasPrefix(name, "_") &&
		(name == CatalogLogName || strings.HasPrefix(name, GroupLogPrefix) || strings.HasPrefix(name, InternalLogPrefix))
}

// IsReservedLogID reports whether id is 0, the catalog's or that of an internal log.
func (s *State) IsReservedLogID(id ids.LogID) bool {
	log := s.Log(id)
	return id <= ids.CatalogLog || (log != nil && IsInternalLog(log.Name))
}
