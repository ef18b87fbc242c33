//go:build !linux

package goruntime

// hugePages is empty: only Linux has transparent huge pages.
type hugePages struct{}

func adviseHugePages(int64) hugePages { return hugePages{} }

func (*hugePages) populate(int64) {}
