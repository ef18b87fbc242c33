package bucket

// This file lists the segment objects of a log page by page, so that a restore needs only the newest of a long history.

import (
	"cmp"
	"context"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

const (
	// firstPageSize is small, because a restore lists every log. Each further page is pageGrowth times as large.
	firstPageSize = 16
	pageGrowth    = 8
)

// segmentListing is a position in the listing of a log's segment objects. A copy continues independently.
type segmentListing struct {
	log      ids.LogID
	token    objectstore.PageToken
	pageSize int
	// last is the last range that has been listed. No object follows it if isComplete.
	last       Range
	isComplete bool
}

func (b *Bucket) listNextPage(ctx context.Context, listing *segmentListing) (ranges []Range, err error) {
	page, err := b.store.List(ctx, b.formatLogDirectory(listing.log), listing.token, listing.pageSize)
	if err != nil {
		return nil, err
	}
	for _, info := range page.Objects {
		if r, err := b.parseSegmentName(listing.log, info.Name); err == nil {
			r.StoreTime = info.ModifyTime
			ranges, listing.last = append(ranges, r), r
		}
	}
	listing.token, listing.isComplete = page.NextToken, page.IsLast
	listing.pageSize = min(listing.pageSize*pageGrowth, objectstore.MaxPageSize)
	return ranges, nil
}

// OpenStreams returns the streams of a selected log, the latest history first. It lists segment objects, newest first, until
// isEnough is true for one. A stream lists the older ones of its history when it needs them.
func (i *Index) OpenStreams(ctx context.Context, log ids.LogID, isEnough func(Range) bool) ([]*Stream, error) {
	listing := segmentListing{log: log, pageSize: firstPageSize}
	var ranges []Range
	for isListed := false; !isListed && !listing.isComplete; {
		page, err := i.bucket.listNextPage(ctx, &listing)
		if err != nil {
			return nil, err
		}
		ranges, isListed = append(ranges, page...), slices.ContainsFunc(page, isEnough)
	}
	streams := i.bucket.splitHistories(append(ranges, i.tails[log]...))
	for _, s := range streams {
		s.listing = listing
	}
	return streams, nil
}

// mayHaveUnlistedCopy reports whether an object that s has not listed can have streamByte.
func (s *Stream) mayHaveUnlistedCopy(streamByte uint64) bool {
	last := &s.listing.last
	order := cmp.Or(cmp.Compare(last.History.Generation, s.History.Generation), cmp.Compare(s.History.Nonce, last.History.Nonce))
	return !s.listing.isComplete && (order > 0 || (order == 0 && streamByte < last.End.Byte))
}

// listOlderRanges adds the next page of the listing to s.
func (s *Stream) listOlderRanges(ctx context.Context) error {
	page, err := s.bucket.listNextPage(ctx, &s.listing)
	s.setRanges(append(s.Ranges, slices.DeleteFunc(page, func(r Range) bool { return r.History != s.History })...))
	return err
}

// ListAllRanges completes the listing of s.
func (s *Stream) ListAllRanges(ctx context.Context) (err error) {
	for err == nil && s.mayHaveUnlistedCopy(0) {
		err = s.listOlderRanges(ctx)
	}
	return err
}

// FindSegmentEnd returns the highest end of a listed segment object of s that has a checkpoint. Only such an object is uploaded
// after all that precede it.
func (s *Stream) FindSegmentEnd() (endByte uint64) {
	for _, r := range s.Ranges {
		if r.isSegment && r.CheckpointIndex != 0 {
			endByte = max(endByte, r.End.Byte)
		}
	}
	return endByte
}

// Log returns the ID under which the backup has s.
func (s *Stream) Log() ids.LogID { return s.listing.log }

// Bucket returns the backup that has the ranges of s.
func (s *Stream) Bucket() *Bucket { return s.bucket }
