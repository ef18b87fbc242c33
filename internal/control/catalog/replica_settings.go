package catalog

import "github.com/saltmarsh/weir/internal/ids"

// SelectSettings returns the settings for a replica of log id, which s must contain, on a node that has saved s and
// knows newest. The retention is that of newest, because a trim may be what frees the disk space to save it.
func (s *State) SelectSettings(id ids.LogID, newest *State) Settings {
	settings := s.Log(id).Settings
	if log := newest.Log(id); log != nil && newest.HistoryID() == s.HistoryID() && newest.Version > s.Version {
		settings.RetentionBytes, settings.RetentionAge = log.Settings.RetentionBytes, log.Settings.RetentionAge
	}
	return settings
}
