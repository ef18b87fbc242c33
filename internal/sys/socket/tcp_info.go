package socket

import "time"

// TCPInfo holds the kernel's statistics of one connection. Only Linux provides them.
type TCPInfo struct {
	// SentCount counts data segments, and includes RetransmittedCount.
	SentCount, RetransmittedCount uint32
	// RoundTrip is a moving average, which includes queueing. MinRoundTrip is the lowest of the last minutes.
	RoundTrip, MinRoundTrip time.Duration
}
