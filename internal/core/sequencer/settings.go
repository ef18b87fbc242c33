package sequencer

import (
	"cmp"
	"time"
)

const (
	// DefaultKeyWindow replaces a Settings.KeyWindow of 0, which the logs from before ids.ClusterVersion4 have.
	DefaultKeyWindow = 2 * time.Minute
	// NewLogKeyWindow is what the catalog records for a window of 0 from that version on.
	NewLogKeyWindow = 24 * time.Hour
	// DefaultSegmentBytes is the default of Settings.SegmentBytes.
	DefaultSegmentBytes = 64 << 20
	// MinSegmentBytes is the lowest Settings.SegmentBytes that takes effect.
	MinSegmentBytes = 64 << 10
	// DefaultSegmentAge is the default of Settings.SegmentAge.
	DefaultSegmentAge = 24 * time.Hour
)

// Settings are the replicated settings of an upgraded log. Entries carry them with the defaults filled in.
type Settings struct {
	// Retention and KeyWindow come from the catalog, and Revision orders their changes.
	Retention Retention
	// KeyWindow is how long an idempotency key is remembered.
	KeyWindow time.Duration
	Revision  Revision
	// SegmentBytes and SegmentAge are the size and age at which a segment is sealed. They come from the leader's node.
	SegmentBytes uint64
	SegmentAge   time.Duration
	// MinOpenHistoryID closes the log for the clients of each catalog with a lower Revision.HistoryID. A deletion raises it, so
	// only a recovery of the catalog opens the log again.
	MinOpenHistoryID uint64
}

// Revision identifies the change of the catalog that made a log's settings.
type Revision struct {
	// HistoryID is that of the catalog. It rises with each forced recovery of the catalog.
	HistoryID uint64
	// Version is the catalog's version with the change, or 0 if no update in that history has named the settings.
	Version uint64
	// InheritedLimits are those that no update in that history has named. Version 0 stands for AllLimits.
	InheritedLimits LimitSet
}

// LimitSet is a set of the settings that a change can lower. Its values are stored.
type LimitSet uint8

// The elements of a LimitSet.
const (
	LimitMaxBytes LimitSet = 1 << iota
	LimitMaxAge
	LimitKeyWindow
	AllLimits = LimitMaxBytes | LimitMaxAge | LimitKeyWindow
)

// IsAfter reports whether r is a later change than other.
func (r Revision) IsAfter(other Revision) bool {
	return cmp.Or(cmp.Compare(r.HistoryID, other.HistoryID), cmp.Compare(r.Version, other.Version)) > 0
}

// ApplyDefaults returns s with the defaults for its zero fields, and within the limits of each.
func (s Settings) ApplyDefaults() Settings {
	s.Retention.MaxAge = min(s.Retention.MaxAge, MaxDuration)
	s.KeyWindow = min(cmp.Or(s.KeyWindow, DefaultKeyWindow), MaxDuration)
	s.SegmentBytes = max(cmp.Or(s.SegmentBytes, DefaultSegmentBytes), MinSegmentBytes)
	s.SegmentAge = min(cmp.Or(s.SegmentAge, DefaultSegmentAge), MaxDuration)
	return s
}

// Merge returns the settings that a log with s has after an entry with proposed. A leader may have an outdated catalog,
// so only a later revision changes the retention and the window. A recovered catalog may have lost changes, so the
// settings that it has merely inherited lower no limit.
func (s Settings) Merge(proposed Settings) Settings {
	s.SegmentBytes, s.SegmentAge = proposed.SegmentBytes, proposed.SegmentAge
	s.MinOpenHistoryID = max(s.MinOpenHistoryID, proposed.MinOpenHistoryID)
	proposed.MinOpenHistoryID = s.MinOpenHistoryID
	isInherited := proposed.Revision.Version == 0
	if !isInherited && proposed.Revision.IsAfter(s.Revision) {
		return proposed.RaiseLimits(s, proposed.Revision.InheritedLimits)
	}
	if !isInherited || s.Revision.IsAfter(proposed.Revision) {
		return s
	}
	raised := s.RaiseLimits(proposed, AllLimits)
	// A recovery of the catalog thereby costs no entry in the logs that it does not concern.
	if raised != s {
		raised.Revision = proposed.Revision
	}
	return raised
}

// RaiseLimits returns s with each of limits at least as high as in other.
func (s Settings) RaiseLimits(other Settings, limits LimitSet) Settings {
	if limits&LimitMaxBytes != 0 {
		s.Retention.MaxBytes = chooseHigherLimit(s.Retention.MaxBytes, other.Retention.MaxBytes)
	}
	if limits&LimitMaxAge != 0 {
		s.Retention.MaxAge = chooseHigherLimit(s.Retention.MaxAge, other.Retention.MaxAge)
	}
	if limits&LimitKeyWindow != 0 {
		s.KeyWindow = max(s.KeyWindow, other.KeyWindow)
	}
	return s
}

// chooseHigherLimit treats 0 as no limit.
func chooseHigherLimit[T uint64 | time.Duration](a, b T) T {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// EncodeSettings returns the payload that merges settings into those of an upgraded log.
func EncodeSettings(settings Settings) []byte {
	return appendSettings(appendHeader(nil, CommandSetSettings, &Header{}), settings.ApplyDefaults())
}

func appendSettings(data []byte, s Settings) []byte {
	return appendVarints(data, s.Retention.MaxBytes, uint64(s.Retention.MaxAge), uint64(s.KeyWindow),
		s.Revision.HistoryID, s.Revision.Version, uint64(s.Revision.InheritedLimits), s.SegmentBytes, uint64(s.SegmentAge),
		s.MinOpenHistoryID)
}

func (d *stateDecoder) readSettings() Settings {
	settings := Settings{
		Retention:    Retention{MaxBytes: d.readUint(), MaxAge: d.readDuration()},
		KeyWindow:    d.readDuration(),
		Revision:     Revision{HistoryID: d.readUint(), Version: d.readUint(), InheritedLimits: LimitSet(d.readUint())},
		SegmentBytes: d.readUint(), SegmentAge: d.readDuration(), MinOpenHistoryID: d.readUint(),
	}
	d.failed = d.failed || settings.KeyWindow <= 0 || settings.KeyWindow > MaxDuration
	return settings
}

// Settings returns the log's settings, or the zero value before its upgrade entry.
func (s *logState) Settings() Settings { return s.settings }

func (s *logState) executeSetSettings(body []byte) {
	decoder := stateDecoder{data: body}
	if proposed := decoder.readSettings(); !decoder.failed {
		s.replaceSettings(s.settings.Merge(proposed))
	}
}

// replaceSettings first records which keys have expired, so that a longer window revives none.
func (s *logState) replaceSettings(settings Settings) {
	s.minKeySeconds = s.computeMinKeySeconds()
	s.settings = settings
}
