// Package cli implements the commands of the weir binary, one file per command or group of commands.
//
// A command writes its result to the cobra command's output stream and everything else to its error
// stream. With --json, the output stream carries only JSON. A command fails by returning an error, which
// Main prints once before it exits with status 1.
package cli
