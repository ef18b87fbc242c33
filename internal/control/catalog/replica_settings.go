package catalog

import (
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// ReplicaSettings are what a log's leader proposes as the log's settings.
type ReplicaSettings struct {
	Settings
	Revision sequencer.Revision
	// IsFromVersion3 means that the settings are from a catalog below ids.ClusterVersion4.
	IsFromVersion3 bool
	// MinOffset is Log.MinOffset.
	MinOffset uint64
	// LostPrefixEnd is the result of findLostPrefixEnd.
	LostPrefixEnd uint64
	// HasObjectStore means that the catalog records an object store.
	HasObjectStore bool
	// IsClosing is Log.Closing.
	IsClosing bool
	// NeedsReupload is Log.NeedsReupload.
	NeedsReupload bool
}

// SelectSettings returns the settings for a replica of log id, which s must contain, on a node that has saved s and
// knows newest. They are those of newest, because a trim may be what frees the disk space to save it.
func (s *State) SelectSettings(id ids.LogID, newest *State) ReplicaSettings {
	// A recovery that only newest has may have dropped the replica, which must not take the offsets of the survivor.
	minOffset, recoveries := s.Log(id).MinOffset(), s.Log(id).Recoveries
	if newest.Log(id) != nil && newest.HistoryID() == s.HistoryID() && newest.Version > s.Version {
		s = newest
	}
	log := s.Log(id)
	settings := ReplicaSettings{
		Settings: log.Settings, Revision: sequencer.Revision{HistoryID: s.HistoryID()},
		IsFromVersion3: s.ClusterVersion() < ids.ClusterVersion4, MinOffset: minOffset, HasObjectStore: s.ObjectStore != "",
		IsClosing: log.Closing, NeedsReupload: log.NeedsReupload,
	}
	settings.LostPrefixEnd = findLostPrefixEnd(recoveries)
	if log.SettingsHistoryID == s.HistoryID() {
		settings.Revision.Version, settings.Revision.InheritedLimits = log.SettingsVersion, log.InheritedLimits
	}
	return settings
}

// findLostPrefixEnd returns the highest LostPrefixEnd among the last recoveries that have one survivor. The repeat of an interrupted
// recovery has none, because the survivor has already given up those records. Another survivor may have them.
func findLostPrefixEnd(recoveries []Recovery) (endOffset uint64) {
	for index, recovery := range recoveries {
		if index > 0 && recovery.Survivor != recoveries[index-1].Survivor {
			endOffset = 0
		}
		endOffset = max(endOffset, recovery.LostPrefixEnd)
	}
	return endOffset
}

// GetInheritedLimits returns the limits of log that no update has named since the last recovery of the catalog. The
// recovery may have lost a raise of them that the log itself has, even after a carry-over.
func (s *State) GetInheritedLimits(log *Log) sequencer.LimitSet {
	if log.SettingsHistoryID != s.HistoryID() {
		return sequencer.AllLimits
	}
	return log.InheritedLimits
}

// RecordNamedLimits records in log, which is to be committed on s, that an update has set named. The log may have other
// values than the catalog for an inherited limit, so an equal value is a change too.
func (s *State) RecordNamedLimits(log *Log, named sequencer.LimitSet) {
	if inherited := s.GetInheritedLimits(log); inherited&named != 0 {
		log.SettingsVersion, log.SettingsHistoryID, log.InheritedLimits = s.Version+1, s.HistoryID(), inherited&^named
	}
}
