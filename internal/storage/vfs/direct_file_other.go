//go:build !linux || !(amd64 || arm64)

package vfs

func newDirectFile(file osFile) File { return file }
