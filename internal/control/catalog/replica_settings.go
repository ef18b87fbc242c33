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
}

// SelectSettings returns the settings for a replica of log id, which s must contain, on a node that has saved s and
// knows newest. They are those of newest, because a trim may be what frees the disk space to save it.
func (s *State) SelectSettings(id ids.LogID, newest *State) ReplicaSettings {
	// A recovery that only newest has may have dropped the replica, which must not take the offsets of the survivor.
	minOffset := s.Log(id).MinOffset()
	if newest.Log(id) != nil && newest.HistoryID() == s.HistoryID() && newest.Version > s.Version {
		s = newest
	}
	log := s.Log(id)
	settings := ReplicaSettings{
		Settings: log.Settings, Revision: sequencer.Revision{HistoryID: s.HistoryID()},
		IsFromVersion3: s.ClusterVersion() < ids.ClusterVersion4, MinOffset: minOffset,
	}
	if !s.AreSettingsInherited(log) {
		settings.Revision.Version = log.SettingsVersion
	}
	return settings
}

// AreSettingsInherited reports whether the catalog was recovered since the last update of the settings of log. The
// recovery may have lost a later update that the log itself has, even after a carry-over.
func (s *State) AreSettingsInherited(log *Log) bool { return log.SettingsHistoryID != s.HistoryID() }
