package seeded

import (
	"context"
	"errors"
	"fmt"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// undeleteLog deletes a log among the current faults, and brings it back. It must then have each acknowledged append.
func (s *scenario) undeleteLog() {
	log := s.drawLog()
	former := s.tryDescribeLog(log)
	if former == nil || !s.hasBackup() || s.endPeriod(log, operationTimeout) != nil {
		return
	}
	if s.upgrade != nil {
		s.upgrade.files.isRestoring.Store(true)
		defer s.upgrade.files.isRestoring.Store(false)
	}
	var response *weirv1.UndeleteLogResponse
	node := s.drawMember()
	undeleteLog := func(ctx context.Context) (err error) {
		_, deleteErr := node.Admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: log.name, LogId: former.Id})
		response, err = node.Admin.UndeleteLog(ctx, &weirv1.UndeleteLogRequest{Name: log.name, LogId: former.Id})
		if err != nil {
			return errors.Join(fmt.Errorf("log ID %d is not undeleted", former.Id), deleteErr, err)
		}
		return nil
	}
	if err := virtual.Retry(s.t.Context(), 2*operationTimeout, undeleteLog); err != nil {
		s.logEvent("cannot undelete the log yet", "log", log.name, "error", err)
		s.healFaults()
		s.WaitUntil("the log is undeleted", undeleteLog)
	}
	require.True(s.t, response.Whole, "%v", response)
	s.beginPeriod(log, &forcedChange{keptOffset: response.Log.NextOffset, trimmedOffset: min(response.Log.FirstOffset, log.maxFirstOffset)})
}

// hasBackup reports whether the catalog has recorded the object store.
func (s *scenario) hasBackup() bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), operationTimeout)
	defer cancel()
	status, _ := s.drawMember().Admin.GetBackupStatus(ctx, &weirv1.GetBackupStatusRequest{Local: true})
	return status.GetEnabled()
}
