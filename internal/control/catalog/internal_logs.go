package catalog

import "strings"

// InternalLogPrefix starts the names of the logs that the nodes keep for themselves. ValidateName refuses it.
const InternalLogPrefix = "_"

// IsInternalLog reports whether clients must not read or write the log with the given name.
func IsInternalLog(name string) bool { return strings.HasPrefix(name, InternalLogPrefix) }
