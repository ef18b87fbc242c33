package catalog

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// BuildCarryOver returns the changes of replaced, a state of another history, that s must not undo: revocations of
// tokens, and settings that keep records or keys for longer. It has at most MaxLogsPerDelta logs.
func (s *State) BuildCarryOver(replaced *State) (delta Delta) {
	for _, hash := range replaced.revokedTokens {
		if s.tokensByHash[hash] != nil {
			delta.DeleteTokens = append(delta.DeleteTokens, hash)
		}
	}
	firstVersion := s.findFirstUnsharedVersion(replaced)
	for _, former := range replaced.Logs() {
		log := s.Log(former.ID)
		if log == nil || former.SettingsVersion < firstVersion || len(delta.PutLogs) == MaxLogsPerDelta {
			continue
		}
		changed := *log
		changed.Settings = log.Settings.raiseTo(former.Settings)
		// A protection would keep a deletion that has begun from ending.
		changed.Settings.IsProtected = changed.Settings.IsProtected && !log.Closing && !log.Deleting
		if changed.Settings != log.Settings {
			delta.PutLogs = append(delta.PutLogs, changed)
		}
	}
	return delta
}

// KeepRevocations returns s with a TokenByHash that also refuses what previous has revoked. That covers the time until
// the result of BuildCarryOver commits.
func (s *State) KeepRevocations(previous *State) *State {
	refused := slices.DeleteFunc(slices.Concat(previous.refusedTokens, previous.revokedTokens), func(hash string) bool {
		return s.tokensByHash[hash] == nil
	})
	if len(refused) == 0 {
		return s
	}
	next := s.Apply()
	next.refusedTokens = refused
	return next
}

// IsTokenRefused reports whether KeepRevocations has kept the revocation of the token with hash.
func (s *State) IsTokenRefused(hash string) bool { return slices.Contains(s.refusedTokens, hash) }

// findFirstUnsharedVersion returns the first version whose changes of settings may differ between s and other.
func (s *State) findFirstUnsharedVersion(other *State) uint64 {
	log, otherLog := s.Log(ids.CatalogLog), other.Log(ids.CatalogLog)
	version := log.LimitSharedOffset(otherLog, s.Version)
	// The survivor of a recovery can have committed another delta for version itself.
	own, _ := log.SplitRecoveries(otherLog)
	if len(own) > 0 && own[0].Offset == version && own[0].SettingsChecksum == computeSettingsChecksum(other.AllLogs(), version) {
		return version + 1
	}
	return version
}

// computeSettingsChecksum covers the settings that those of logs got with version, in any order.
func computeSettingsChecksum(logs []*Log, version uint64) (checksum uint32) {
	for _, log := range logs {
		if settings := log.Settings; log.SettingsVersion == version {
			checksum += crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d %d %d",
				log.ID, settings.RetentionBytes, settings.RetentionAge, settings.IdempotencyWindow))
			if settings.IsProtected {
				checksum += crc32.ChecksumIEEE(fmt.Appendf(nil, "%d protected", log.ID))
			}
		}
	}
	return checksum
}

// raiseTo returns the settings that keep every record and key that s or other keeps.
func (s Settings) raiseTo(other Settings) Settings {
	s.RetentionBytes = chooseHigherLimit(s.RetentionBytes, other.RetentionBytes)
	s.RetentionAge = chooseHigherLimit(s.RetentionAge, other.RetentionAge)
	s.IsProtected = s.IsProtected || other.IsProtected
	otherWindow := cmp.Or(other.IdempotencyWindow, replica.DefaultKeyWindow)
	if otherWindow > cmp.Or(s.IdempotencyWindow, replica.DefaultKeyWindow) {
		s.IdempotencyWindow = other.IdempotencyWindow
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
