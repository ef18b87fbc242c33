package seeded

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// checkRestoresToTimes restores each log to the times of some of its records. A copy has no later record. Unless the restore reports
// what it lacks, it has each earlier one that the log still has; it may have more, which a recovery has since discarded.
func (s *scenario) checkRestoresToTimes() {
	if s.ObjectStore == nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Minute)
	defer cancel()
	for _, log := range s.logs {
		// Retention would go on in the copy.
		if log.mayTrim() {
			continue
		}
		original := s.readRetained(ctx, log.name)
		for part := 1; part <= 2 && len(original) > 0; part++ {
			toTime, name := s.parseTimestamp(original[len(original)*part/3]), fmt.Sprint(log.name, "-time-", part)
			isLater := func(record string) bool { return s.parseTimestamp(record) > toTime }
			response, err := s.members[0].Admin.Restore(ctx, &weirv1.RestoreRequest{
				ObjectStore: virtual.ObjectStoreURL, Log: log.name, NewName: name, ToTimeUnixNanos: toTime, Confirm: true,
			})
			s.logEvent("has restored a log to a time", "log", log.name, "to_time", toTime, "response", response, "error", err)
			if err != nil || response.FailureCount > 0 {
				continue
			}
			copied := s.readRetained(ctx, name)
			require.False(s.t, slices.ContainsFunc(copied, isLater), "%s has a record after %d", name, toTime)
			if len(response.Warnings) == 0 && !s.hasSteppedClock {
				isCopied := map[string]bool{}
				for _, record := range copied {
					isCopied[record] = true
				}
				lacking := slices.DeleteFunc(slices.Clone(original), func(record string) bool { return isCopied[record] || isLater(record) })
				require.Zero(s.t, len(lacking), "%s lacks records up to %d, such as %.60v", name, toTime, lacking[:min(len(lacking), 1)])
			}
		}
	}
}

// parseTimestamp takes a result of readRetained.
func (s *scenario) parseTimestamp(record string) (unixNanos int64) {
	_, err := fmt.Sscan(record, new(uint64), &unixNanos)
	require.NoError(s.t, err)
	return unixNanos
}
