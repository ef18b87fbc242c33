//go:build !linux

package daemon

// adviseHugePages does nothing: only Linux has transparent huge pages.
func adviseHugePages(int64) {}
