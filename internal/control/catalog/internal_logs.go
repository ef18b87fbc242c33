package catalog

import (
	"strings"

	"github.com/saltmarsh/weir/internal/ids"
)

// InternalLogPrefix starts the names of the logs that the nodes keep for themselves. ValidateName refuses it.
const InternalLogPrefix = "_"

// IsInternalLog reports whether clients must not read or write the log with the given name.
func IsInternalLog(name string) bool { return strings.HasPrefix(name, InternalLogPrefix) }

// IsReservedLogID reports whether id is 0, the catalog's or that of an internal log.
func (s *State) IsReservedLogID(id ids.LogID) bool {
	log := s.Log(id)
	return id <= ids.CatalogLog || (log != nil && IsInternalLog(log.Name))
}
