package bucket

// Numbers in names are hexadecimal and have a fixed width. An inverted number makes a listing begin with the newest object.

import (
	"fmt"
	"math/rand/v2"
	"path"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// markerDirectory has one object for each cluster in the store.
	markerDirectory = "clusters/"
	// groupShift puts the segment objects that end within the same 16 GiB of a stream into one directory. A listing cannot
	// start at a name, so that bounds the search for a byte.
	groupShift = 34

	groupFormat   = "%08x_%016x/%08x/"
	segmentFormat = groupFormat + "%016x_%016x_%016x_%016x_%016x_%016x_%016x_%016x_%08x"
	catalogFormat = "%016x_%016x_%016x_%08x"
	tailFormat    = "%016x_%08x"
)

func (b *Bucket) formatMarkerName() string { return markerDirectory + b.clusterID }

func (b *Bucket) formatDirectory(kind string) string {
	return "backups/" + b.clusterID + "/" + kind + "/"
}

func (b *Bucket) formatLogDirectory(log ids.LogID) string {
	return fmt.Sprintf("%s%016x/", b.formatDirectory("segments"), uint64(log))
}

func (b *Bucket) formatGroupDirectory(log ids.LogID, history History, group uint32) string {
	return b.formatLogDirectory(log) + fmt.Sprintf(groupFormat, ^history.Generation, history.Nonce, ^group)
}

func (b *Bucket) createTailName(node ids.NodeID, unixNanos int64) string {
	return b.formatTailDirectory(node) + fmt.Sprintf(tailFormat, uint64(unixNanos), rand.Uint32())
}

func (b *Bucket) formatTailDirectory(node ids.NodeID) string {
	return fmt.Sprintf("%s%08x/", b.formatDirectory("tails"), uint32(node))
}

func parseTailTime(name string) (unixNanos int64, err error) {
	var time uint64
	_, err = fmt.Sscanf(path.Base(name), tailFormat, &time, new(uint32))
	return int64(time), err
}

// createSegmentName includes all that a plan or a seek needs, so that it reads only the objects that it selects.
func (b *Bucket) createSegmentName(r *Range, nameNonce uint32) string {
	return b.formatLogDirectory(r.Log) + fmt.Sprintf(segmentFormat,
		^r.History.Generation, r.History.Nonce, ^uint32(r.End.Byte>>groupShift), ^r.End.Byte, ^r.CheckpointIndex,
		r.Start.Byte, r.Start.Offset, r.End.Offset, uint64(r.CaptureTime), uint64(r.End.Timestamp), uint64(r.maxEventTime), nameNonce)
}

// parseSegmentName returns a range that lacks what only the object's directory has.
func (b *Bucket) parseSegmentName(log ids.LogID, name string) (Range, error) {
	r := Range{entry: entry{Log: log}, Object: name, isSegment: true}
	var captureTime, endTime, maxEventTime uint64
	_, err := fmt.Sscanf(name[len(b.formatLogDirectory(log)):], segmentFormat,
		&r.History.Generation, &r.History.Nonce, new(uint32), &r.End.Byte, &r.CheckpointIndex,
		&r.Start.Byte, &r.Start.Offset, &r.End.Offset, &captureTime, &endTime, &maxEventTime, new(uint32))
	r.History.Generation, r.End.Byte, r.CheckpointIndex = ^r.History.Generation, ^r.End.Byte, ^r.CheckpointIndex
	r.CaptureTime, r.End.Timestamp, r.maxEventTime = int64(captureTime), int64(endTime), int64(maxEventTime)
	return r, err
}

func (b *Bucket) createCatalogName(position catalog.Position, unixNanos int64) string {
	return b.formatDirectory("catalogs") + fmt.Sprintf(catalogFormat, ^position.HistoryID, ^position.Version, ^uint64(unixNanos), rand.Uint32())
}

func parseCatalogTime(name string) (unixNanos int64, err error) {
	var time uint64
	_, err = fmt.Sscanf(path.Base(name), catalogFormat, new(uint64), new(uint64), &time, new(uint32))
	return int64(^time), err
}

// ParseCatalogHistory returns the catalog.Position.HistoryID of a result of ListCatalogs, and the prefix of the names of that history.
func ParseCatalogHistory(name string) (historyID uint64, prefix string) {
	_, _ = fmt.Sscanf(path.Base(name), "%016x", &historyID) // ListCatalogs has parsed it.
	return ^historyID, fmt.Sprintf("%s/%016x", path.Dir(name), historyID)
}

// ParseCatalogPosition returns the position of the catalog in the object called name.
func ParseCatalogPosition(name string) catalog.Position {
	var historyID, version uint64
	_, _ = fmt.Sscanf(path.Base(name), catalogFormat, &historyID, &version, new(uint64), new(uint32)) // The listing has parsed it.
	return catalog.Position{HistoryID: ^historyID, Version: ^version}
}
