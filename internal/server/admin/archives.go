package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/archive"
)

// ListArchives returns the archives in directory, which belongs to the node nodeName, in ID order.
func ListArchives(directory *archive.Directory, nodeName string) (archives []*weirv1.Archive) {
	partsByID := map[string][]archive.Manifest{}
	for partID, manifest := range directory.ListManifests() {
		id := archive.GetArchiveID(partID)
		partsByID[id] = append(partsByID[id], manifest)
	}
	for _, id := range slices.Sorted(maps.Keys(partsByID)) {
		converted := convertArchive(partsByID[id])
		converted.Id, converted.Node = id, nodeName
		archives = append(archives, converted)
	}
	return archives
}

// convertArchive returns the API form of an archive, without its ID and node.
func convertArchive(parts []archive.Manifest) *weirv1.Archive {
	converted := &weirv1.Archive{}
	var recordCount uint64
	for _, part := range parts {
		if part.Log != 0 || converted.LogId == 0 {
			converted.Log, converted.LogId, converted.Cause = part.LogName, uint64(part.Log), string(part.Cause)
		}
		if part.Err != nil {
			converted.Error = part.Err.Error()
			continue
		}
		first, next := part.ComputeOffsets()
		first = min(part.Gaps.Skip(first), next)
		if converted.NextOffset == 0 || first < converted.FirstOffset {
			converted.FirstOffset = first
		}
		converted.NextOffset = max(converted.NextOffset, next)
		recordCount += part.Gaps.CountRecords(first, next)
	}
	offsetCount := converted.NextOffset - converted.FirstOffset
	converted.SkippedOffsetCount = offsetCount - min(recordCount, offsetCount)
	return converted
}

// convertRecords returns the API form of archived records, with a message for each header.
func convertRecords(records []record.Stored) []*weirv1.StoredRecord {
	converted := make([]*weirv1.StoredRecord, len(records))
	for index, stored := range records {
		message := &weirv1.StoredRecord{
			Offset: stored.Offset, TimestampUnixNanos: stored.Timestamp, Key: stored.Key, Value: stored.Value,
		}
		if stored.HasNullValue {
			message.NullValue = new(true)
		}
		if stored.HasProducerTime {
			message.ProducerTimestampUnixMillis = new(stored.ProducerTime)
		}
		for name, value := range stored.Headers.All() {
			message.Headers = append(message.Headers, &weirv1.Header{Key: string(name), Value: value})
		}
		converted[index] = message
	}
	return converted
}

// ReadArchive returns one page of an archive on the named node.
func (s *Service) ReadArchive(
	ctx context.Context, request *weirv1.ReadArchiveRequest,
) (*weirv1.ReadArchiveResponse, error) {
	return queryNamedNode(ctx, s, request.Node, request, weirv1.AdminServiceClient.ReadArchive,
		func(local *node.Node) (*weirv1.ReadArchiveResponse, error) {
			return ReadArchivePage(local.Archives(), request)
		})
}

// ReadArchivePage returns the cursors and one page of records of the archive in directory that request names.
func ReadArchivePage(directory *archive.Directory, request *weirv1.ReadArchiveRequest) (*weirv1.ReadArchiveResponse, error) {
	cursors, err := directory.ReadCursors(request.Id)
	if err != nil {
		return nil, err
	}
	records, err := directory.ReadRecords(request.Id, request.From)
	if errors.Is(err, archive.ErrUnverified) {
		if !request.IncludeUnverified {
			return nil, fmt.Errorf("%w: %w; export them with --unverified, and check them before you publish them",
				catalog.ErrPrecondition, err)
		}
		records, err = directory.ReadUnverifiedRecords(request.Id, request.From)
	}
	if err != nil {
		return nil, err
	}
	missingCount, err := directory.CountMissingOffsets(request.Id, request.From)
	page := &weirv1.ReadArchiveResponse{Records: convertRecords(records), Cursors: cursors, MissingOffsetCount: missingCount}
	// A request from math.MaxUint64 asks only for the cursors, which need no store file.
	if err == nil && len(records) == 0 && request.From != math.MaxUint64 {
		page.HasUnreadableTail, err = directory.HasUnreadableTail(request.Id)
	}
	return page, err
}

// DeleteArchive removes the records of an archive on the named node.
func (s *Service) DeleteArchive(
	ctx context.Context, request *weirv1.DeleteArchiveRequest,
) (*weirv1.DeleteArchiveResponse, error) {
	return callNamedNode(ctx, s, request.Node, request, weirv1.AdminServiceClient.DeleteArchive,
		func(local *node.Node) error { return local.Archives().Delete(request.Id) })
}

// requireNoArchives fails if the named node is reachable and has an archive.
func (s *Service) requireNoArchives(ctx context.Context, name string) error {
	state, err := s.readConfirmedCatalog(ctx)
	if err != nil {
		return err
	}
	member := state.NodeByName(name)
	if member == nil {
		return nil
	}
	status := s.surveyNodes(ctx, state, map[ids.NodeID][]uint64{member.ID: nil}).nodes[member.ID]
	if count := len(status.GetArchives()); count > 0 {
		return fmt.Errorf("%w: node %s has %d archives; export and delete them first with 'weir archive'",
			catalog.ErrPrecondition, name, count)
	}
	return nil
}

// checkArchiveSpace refuses to force the deletion of log if that is needless and a replica's disk is full. The archive
// would free no space there, and could not even be deleted until its manifest fits.
func (s *Service) checkArchiveSpace(ctx context.Context, state *catalog.State, log *catalog.Log) error {
	reachable := map[ids.NodeID]bool{}
	var fullNode ids.NodeID
	for id, status := range s.surveyLogs(ctx, state, []*catalog.Log{log}).nodes {
		reachable[id] = true
		if status.DiskFreeBytes < health.ReservedDiskBytes {
			fullNode = id
		}
	}
	if fullNode == 0 || log.Deleting || log.MayHaveQuorumWithout(reachable) {
		return nil
	}
	return fmt.Errorf("%w: log %q was not deleted: the disk of %s is too full for its archive; "+
		"enough replicas answer, so delete it without --force", catalog.ErrPrecondition, log.Name, state.NodeName(fullNode))
}

func (b *statusBuilder) addArchives(nodeName string, archives []*weirv1.Archive) {
	var logs logList
	var recordCount uint64
	for _, archived := range archives {
		logs.addLogs(&catalog.Log{Name: archived.Log}, 1)
		recordCount += archived.NextOffset - archived.FirstOffset - archived.SkippedOffsetCount
	}
	if logs.count > 0 {
		b.addProblem(severityWarning, "archived-records", nodeName, logs,
			"%s has archived %d records that may have been acknowledged and are in no log; see 'weir archive list'",
			nodeName, recordCount)
	}
}
