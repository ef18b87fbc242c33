package audit

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

var errDenied = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "denied")

func openLog(fileSystem vfs.FS) *Log {
	return New(fileSystem, "/data", "n1", slog.New(slog.DiscardHandler))
}

func listEvents(t *testing.T, log *Log, kind Kind) (events []*weirv1.AuditEvent, problems []string) {
	for request := (&weirv1.ListAuditEventsRequest{Kinds: []string{string(kind)}}); ; {
		page, err := log.ListEvents(t.Context(), request)
		require.NoError(t, err)
		require.Less(t, page.SizeVT(), weirv1.MaxMessageBytes)
		events = append(events, page.Events...)
		request.BeforeUnixNanos = page.NextBeforeUnixNanos
		if request.BeforeUnixNanos == 0 {
			return events, page.Problems
		}
	}
}

func sumCounts(events []*weirv1.AuditEvent) (sum int) {
	for _, event := range events {
		sum += int(event.Count)
	}
	return sum
}

func TestFloodOfRefusalsIsBoundedAndDisplacesNoOtherKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		log := openLog(fileSystem)
		log.Record(KindDestructive, Event{Detail: "deletion"}, nil)
		for second := range 20 {
			for index := range 1000 {
				origin := Origin{Address: fmt.Sprintf("10.0.0.%d:%d", index%250, index)}
				log.Record(KindRefusal, Event{Origin: origin, Detail: fmt.Sprint(second, index, strings.Repeat("x", 5000))}, errDenied)
			}
			time.Sleep(flushInterval + time.Millisecond)
		}
		log.Close()

		for _, name := range []string{"refusal.jsonl", "refusal.jsonl.previous"} {
			info, err := fileSystem.Stat("/data/audit/" + name)
			require.NoError(t, err)
			require.Less(t, info.Size, int64(rotationBytes+maxQueuedBytes))
		}
		restarted := openLog(fileSystem)
		refusals, _ := listEvents(t, restarted, KindRefusal)
		require.Equal(t, 1000, sumCounts(refusals[:maxRefusals+1]), "each refusal of the last second is counted")
		require.Less(t, len(refusals), 20*maxRefusals)
		deletions, problems := listEvents(t, restarted, KindDestructive)
		require.Len(t, deletions, 1)
		require.Empty(t, problems)
	})
}

func TestFloodFromOneClientHidesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := openLog(vfs.NewMemFS())
		defer log.Close()
		for index := range 1000 {
			log.Record(KindRefusal, Event{Origin: Origin{Address: fmt.Sprint("10.0.0.1:", index)}, Detail: fmt.Sprint(index)}, errDenied)
		}
		for index := range 3 {
			log.Record(KindRefusal, Event{Origin: Origin{Address: fmt.Sprint("10.0.0.2:", index)}}, errDenied)
		}
		events, _ := listEvents(t, log, KindRefusal)
		require.Equal(t, "10.0.0.2", events[0].Address)
		require.EqualValues(t, 3, events[0].Count)
		require.Equal(t, 1003, sumCounts(events))
	})
}

func TestPagesHaveEachEventOnceWithItsText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		log := openLog(fileSystem)
		const text = "\"}\n{\"kind\":\"forged\"}\x1b[2J<b>"
		for index := range 2*PageSize + 1 {
			log.Record(KindCursor, Event{Detail: fmt.Sprint(index, text, "\xff")}, nil)
		}
		log.Close()
		events, problems := listEvents(t, openLog(fileSystem), KindCursor)
		require.Empty(t, problems)
		require.Len(t, events, 2*PageSize+1)
		for index, event := range events {
			require.Equal(t, fmt.Sprint(2*PageSize-index, text, "?"), event.Detail)
		}
	})
}

func TestTornLineCostsNoLaterEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		require.NoError(t, vfs.CreateDirectory(fileSystem, "/data/audit"))
		require.NoError(t, vfs.WriteFile(fileSystem, "/data/audit/destructive.jsonl", []byte(`{"time_unix`)))
		log := openLog(fileSystem)
		log.Record(KindDestructive, Event{Detail: "deletion"}, nil)
		log.Close()
		events, problems := listEvents(t, openLog(fileSystem), KindDestructive)
		require.Len(t, events, 1)
		require.Equal(t, []string{"n1 has 1 damaged lines of kind destructive"}, problems)
	})
}

func TestFailingDiskDelaysEventsWithinABoundedQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMemFS()
		fileSystem := vfs.NewFaultFS(disk)
		fileSystem.SetFaults(vfs.Faults{DiskFull: true})
		log := openLog(fileSystem)
		const eventCount = 1000
		for range eventCount {
			log.Record(KindDestructive, Event{Detail: strings.Repeat("x", maxDetailBytes)}, nil)
		}
		queued, _ := listEvents(t, log, KindDestructive)
		require.Less(t, len(queued), maxQueuedBytes/maxDetailBytes)
		require.Equal(t, eventCount, sumCounts(queued))

		fileSystem.SetFaults(vfs.Faults{FsyncDelay: time.Minute})
		startTime := time.Now()
		log.Record(KindDestructive, Event{}, nil)
		require.LessOrEqual(t, time.Since(startTime), diskTimeout)
		fileSystem.SetFaults(vfs.Faults{})
		time.Sleep(5 * time.Minute)
		stored, _ := listEvents(t, openLog(disk), KindDestructive)
		require.Equal(t, eventCount+1, sumCounts(stored))
	})
}

func TestChangeIsListedOnceWithTheKindOfItsResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := openLog(vfs.NewMemFS())
		defer log.Close()
		log.BeginChange(KindDestructive, Event{Detail: "interrupted"})
		log.BeginChange(KindDestructive, Event{Detail: "deleted"}).RecordResult(nil)
		log.BeginChange(KindDestructive, Event{Detail: "absent"}).RecordResult(weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "absent"))
		log.BeginChange(KindDestructive, Event{Detail: "refused"}).RecordResult(errDenied)
		var lines []string
		for _, kind := range Kinds {
			events, _ := listEvents(t, log, kind)
			for _, event := range events {
				lines = append(lines, event.Kind+" "+event.Detail+" "+event.Result)
			}
		}
		require.Equal(t, []string{"destructive deleted OK", "destructive interrupted Started", "change absent NotFound"}, lines)
	})
}

func TestSilentHolderDelaysNoRefusalAndAChangeOnlyUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := openLog(vfs.NewMemFS())
		defer log.Close()
		go log.CopyEvents(t.Context(), func(ctx context.Context, _ *weirv1.StoreAuditCopiesRequest) error {
			<-ctx.Done()
			return ctx.Err()
		})
		synctest.Wait()
		startTime := time.Now()
		log.Record(KindRefusal, Event{}, errDenied)
		change := log.BeginChange(KindDestructive, Event{})
		require.Zero(t, time.Since(startTime))
		change.RecordResult(nil)
		require.Equal(t, diskTimeout, time.Since(startTime))
	})
}

func TestRepeatedOldCopiesDisplaceNoNewerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		holder := openLog(fileSystem)
		storeCopies := func(firstTime int64, count int) {
			var events []*weirv1.AuditEvent
			for index := range int64(count) {
				events = append(events, &weirv1.AuditEvent{
					TimeUnixNanos: firstTime + index, Node: "n2", Kind: string(KindTrim), Detail: strings.Repeat("x", maxDetailBytes),
				})
			}
			require.NoError(t, holder.StoreCopies(&weirv1.StoreAuditCopiesRequest{Kind: string(KindTrim), Lines: encodeLines(events)}))
		}
		const newestTime = 1e6
		storeCopies(newestTime, 1)
		for page := range int64(8) {
			storeCopies(1+page%4*PageSize, PageSize)
		}
		events, problems := listEvents(t, openLog(fileSystem), KindTrim)
		require.Empty(t, problems)
		require.EqualValues(t, newestTime, events[0].TimeUnixNanos)
		info, err := fileSystem.Stat("/data/audit/trim.copies.jsonl.previous")
		require.NoError(t, err)
		require.InDelta(t, rotationBytes, info.Size, 2*maxDetailBytes)
		require.Error(t, holder.StoreCopies(&weirv1.StoreAuditCopiesRequest{Kind: string(KindRefusal)}))
		require.Error(t, holder.StoreCopies(&weirv1.StoreAuditCopiesRequest{Kind: string(KindTrim), Lines: []byte("text\n")}))
	})
}

func TestUnreadableFileStopsNoWriteAndFloodsNoHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "/data/audit/destructive.jsonl"
		fileSystem := vfs.NewMemFS()
		require.NoError(t, vfs.CreateDirectory(fileSystem, "/data/audit"))
		require.NoError(t, vfs.WriteFile(fileSystem, path, []byte(strings.Repeat(" ", rotationBytes))))
		require.NoError(t, vfs.WriteFile(fileSystem, path+previousSuffix, []byte("\n")))
		fileSystem.SetHook(func(operation vfs.Operation, usedPath string) error {
			if operation == vfs.OpRead && usedPath == path+previousSuffix {
				return syscall.EIO
			}
			return nil
		})
		log := openLog(fileSystem)
		defer log.Close()
		log.Record(KindDestructive, Event{Detail: "deletion"}, nil)
		stored, _ := listEvents(t, openLog(fileSystem), KindDestructive)
		require.Len(t, stored, 1)

		var historyCount atomic.Int64
		go log.CopyEvents(t.Context(), func(_ context.Context, request *weirv1.StoreAuditCopiesRequest) error {
			historyCount.Add(int64(min(len(request.Lines), 1)))
			return nil
		})
		time.Sleep(10 * maxBackoff)
		require.InDelta(t, 15, historyCount.Load(), 5)
	})
}

func TestCallsWithoutEffectDisplaceNoDestructiveEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, holder := openLog(vfs.NewMemFS()), openLog(vfs.NewMemFS())
		defer log.Close()
		defer holder.Close()
		go log.CopyEvents(t.Context(), func(_ context.Context, request *weirv1.StoreAuditCopiesRequest) error {
			return holder.StoreCopies(request)
		})
		synctest.Wait()
		log.BeginChange(KindDestructive, Event{Detail: "deletion"}).RecordResult(nil)
		failures := []error{errDenied, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "absent")}
		for index := range 2 * rotationBytes / maxDetailBytes {
			log.BeginChange(KindDestructive, Event{Detail: strings.Repeat("x", maxDetailBytes)}).RecordResult(failures[index%2])
			synctest.Wait()
		}
		for _, source := range []*Log{log, holder} {
			events, problems := listEvents(t, source, KindDestructive)
			require.Empty(t, problems)
			require.Len(t, events, 1)
			require.Equal(t, "deletion", events[0].Detail)
		}
		info, err := log.queues[KindDestructive].files.fileSystem.Stat("/data/audit/destructive.jsonl.previous")
		require.NoError(t, err)
		require.InDelta(t, maxTombstoneBytes, info.Size, 2*maxDetailBytes)
	})
}
