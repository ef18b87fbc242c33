// Package hardware measures the disk, the loopback network and the memory of a Linux machine, and derives
// the limits that they set for three nodes on that machine. bench/README.md states the methods.
package hardware
