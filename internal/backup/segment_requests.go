package backup

import "github.com/saltmarsh/weir/internal/ids"

// RequestSegment makes the segment objects of log reach offset soon, so that a trim need not wait for their usual size or age.
// It does not block. It has no effect until the node has captured the log as its leader, so the caller repeats it.
func (s *Service) RequestSegment(log ids.LogID, offset uint64) {
	s.progress.updateProgress(log, s.progress.getProgress(log).history, func(p *logProgress) {
		p.requestedOffset = max(p.requestedOffset, offset)
	})
	s.requestSegments()
}
