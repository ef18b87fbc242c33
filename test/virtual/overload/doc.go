// Package overload tests admission on whole clusters in virtual time, with disks that are too slow for the load or
// whose fsyncs are long. Computation takes no virtual time, so an overload of the CPU is left to test/fault.
package overload
