package backup

// This file lets a node without an object store report that the logs which it leads are missing in the cluster's backup.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// DisabledNodeMessage is the error of a node that runs with --object-store=none while others upload.
const DisabledNodeMessage = "the node runs with --object-store=none, so the logs that it leads are not uploaded"

type absentStoreState struct {
	// predatesBackup means that the process has run in the cluster before that had a backup.
	predatesBackup atomic.Bool
	// hasUploadingPeer means that another node has a store. Otherwise --object-store=none has ended the backup.
	hasUploadingPeer atomic.Bool
}

// describeAbsentStore returns "" unless the cluster has a backup. isInTransition is that of weirv1.NodeBackupStatus.
func (s *Service) describeAbsentStore() (message string, isInTransition bool) {
	switch {
	case s.member.Catalog().ObjectStore == "":
		return "", false
	case !s.stores.IsDisabled:
		return "the cluster has a backup, but the node runs without --object-store", s.absentStore.predatesBackup.Load()
	case s.absentStore.hasUploadingPeer.Load():
		return DisabledNodeMessage, true
	}
	return "", false
}

// watchOtherNodes sets s.absentStore. It asks one node in each interval, and stays with one that has a store.
func (s *Service) watchOtherNodes(ctx context.Context) {
	var unasked []ids.NodeID
	for delay := time.Duration(0); timer.Wait(ctx, delay); delay = statusInterval {
		state := s.member.Catalog()
		switch {
		case !s.member.Ready():
		case state.ObjectStore == "":
			s.absentStore.predatesBackup.Store(true)
		case !s.stores.IsDisabled:
			return
		case len(unasked) == 0:
			unasked = slices.Clone(state.NodeIDs())
		case s.hasObjectStore(ctx, unasked[0]):
			s.absentStore.hasUploadingPeer.Store(true)
			unasked = slices.Concat(unasked[:1], state.NodeIDs())
		default:
			unasked = unasked[1:]
			if len(unasked) == 0 {
				s.absentStore.hasUploadingPeer.Store(false)
			}
		}
	}
}

// hasObjectStore is false if node does not answer.
func (s *Service) hasObjectStore(ctx context.Context, node ids.NodeID) bool {
	connection, err := s.member.Connection(node)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, tailInterval)
	defer cancel()
	response, _ := weirv1.NewAdminServiceClient(connection).GetBackupStatus(ctx, &weirv1.GetBackupStatusRequest{Local: true})
	return slices.ContainsFunc(response.GetNodes(), func(status *weirv1.NodeBackupStatus) bool { return status.ObjectStore != "" })
}
