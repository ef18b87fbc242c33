// Package tcpinfo reads the kernel's statistics of a TCP connection. Only Linux provides them.
package tcpinfo

import "time"

// Info holds the statistics of one connection.
type Info struct {
	// SentCount counts data segments, and includes RetransmittedCount.
	SentCount, RetransmittedCount uint32
	// RoundTrip is a moving average, which includes queueing. MinRoundTrip is the lowest of the last minutes.
	RoundTrip, MinRoundTrip time.Duration
}
