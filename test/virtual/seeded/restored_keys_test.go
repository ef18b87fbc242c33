package seeded

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

// checkRestoredKeys repeats keys in a restored copy of log, whose retention has removed their records.
func (s *scenario) checkRestoredKeys(publisher *client.Client, log *logState, keys []storedKey) {
	// The fileChecker of an upgrade would have to be suspended for all logs.
	if s.ObjectStore == nil || s.upgrade != nil || len(keys) == 0 {
		return
	}
	defer s.ObjectStore.SuspendFaults()()
	restored := &logState{name: fmt.Sprintf("%s-keys-%d", log.name, keys[0].offset)}
	request := &weirv1.RestoreRequest{ObjectStore: virtual.ObjectStoreURL, Log: log.name, NewName: restored.name}
	// After a forced recovery, the key objects follow the first checkpoint.
	s.WaitUntil("the backup has the keys", func(ctx context.Context) error {
		plan, err := s.Admin().Restore(ctx, request)
		if err == nil && (len(plan.Warnings) > 0 || plan.FailureCount > 0 || plan.Logs[0].NextOffset <= keys[len(keys)-1].offset) {
			return fmt.Errorf("plan=%v", plan)
		}
		return err
	})
	request.Confirm = true
	s.WaitUntil("the log is restored", func(ctx context.Context) error {
		_, err := s.Admin().Restore(ctx, request)
		return err
	})
	s.WaitUntil("every restored key is answered", func(context.Context) error { return s.checkRepeats(publisher, restored, keys) })
	s.WaitUntil("the copy is deleted", func(ctx context.Context) error {
		_, err := s.Admin().DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: restored.name})
		if status.Code(err) == codes.NotFound {
			return nil
		}
		return err
	})
}
