package engine

import "github.com/saltmarsh/weir/internal/ids"

// CountMissingBytes returns what log id has yet to fetch of its missing ranges. It is at least 1 until the last piece is
// committed. It does not block.
func (e *Engine) CountMissingBytes(id ids.LogID) uint64 {
	log, err := e.getLog(id)
	if v := e.findView(id); v != nil && err == nil {
		sizeBytes := v.countMissingBytes()
		return max(sizeBytes-min(uint64(log.pieceBytes.Load()), sizeBytes), min(sizeBytes, 1))
	}
	return 0
}

// countBytes makes sizeBytes the share of p in appliedLog.pieceBytes.
func (p *Piece) countBytes(sizeBytes uint64) {
	p.log.pieceBytes.Add(int64(sizeBytes) - int64(p.countedBytes))
	p.countedBytes = sizeBytes
}
