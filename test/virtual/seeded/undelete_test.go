package seeded

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// restoreCopy restores a log under another name beside its writers, and reads the copy after a crash, usually from its origin.
func (s *scenario) restoreCopy() {
	log := s.drawLog()
	if !s.hasBackup() || log.mayTrim() {
		return
	}
	s.restoreHealth()
	if s.upgrade != nil {
		s.upgrade.files.isRestoring.Store(true)
		defer s.upgrade.files.isRestoring.Store(false)
	}
	expected := s.readRetained(s.t.Context(), log.name)
	node, name := s.drawMember(), fmt.Sprintf("%s-restored-%d", log.name, s.getTime())
	// The object store has faults throughout.
	retry := func(call func(context.Context) error) {
		require.NoError(s.t, virtual.Retry(s.t.Context(), 5*time.Minute, call))
	}
	retry(func(context.Context) error {
		verification, err := node.Admin.VerifyBackup(s.t.Context(), &weirv1.VerifyBackupRequest{})
		if err == nil && verification.FailureCount > 0 {
			err = fmt.Errorf("failures=%v", verification.Failures)
		}
		return err
	})
	retry(func(context.Context) error {
		request := &weirv1.RestoreRequest{ObjectStore: virtual.ObjectStoreURL, Log: log.name, NewName: name, Confirm: true}
		_, err := node.Admin.Restore(s.t.Context(), request)
		if weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_ALREADY_EXISTS {
			return nil
		}
		return err
	})
	s.drawMember().LosePower()
	s.healFaults()
	copied := s.readRetained(s.t.Context(), name)
	require.GreaterOrEqual(s.t, len(copied), len(expected), "records in %s", name)
	require.Equal(s.t, expected, copied[:len(expected)], "copy %s", name)
	retry(func(context.Context) error {
		_, err := node.Admin.DeleteLog(s.t.Context(), &weirv1.DeleteLogRequest{Name: name, SkipUpload: true})
		if weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_NOT_FOUND {
			return nil
		}
		return err
	})
}
