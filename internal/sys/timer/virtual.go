package timer

import "time"

// IsVirtual reports whether now, from time.Now, is a time of testing/synctest. Those have no monotonic reading, and no
// timeout of the kernel follows them.
func IsVirtual(now time.Time) bool {
	return now == now.Round(0) //nolint:staticcheck // Equal ignores the reading.
}
