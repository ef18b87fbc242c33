package bucket

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// exactRangeCount is the number of newest ranges of each log that a summary keeps, in case a checkpoint is damaged.
const exactRangeCount = 8

// Index has the tail ranges of some logs.
type Index struct {
	// DamagedObjects describes the tail objects whose directories are unreadable.
	DamagedObjects []string

	bucket *Bucket
	tails  map[ids.LogID][]Range
}

// CreateEmptyIndex returns an index without tail ranges.
func (b *Bucket) CreateEmptyIndex() *Index { return &Index{bucket: b, tails: map[ids.LogID][]Range{}} }

// LoadIndex is IndexLoader.Load for a caller that does not resume it.
func (b *Bucket) LoadIndex(ctx context.Context, isSelected func(ids.LogID) bool, isSummary bool) (*Index, error) {
	return b.NewIndexLoader(isSelected, isSummary).Load(ctx)
}

func compareRangeEnds(a, b Range) int {
	return cmp.Or(cmp.Compare(a.History.Generation, b.History.Generation), cmp.Compare(a.History.Nonce, b.History.Nonce),
		cmp.Compare(a.End.Byte, b.End.Byte), cmp.Compare(a.CheckpointIndex, b.CheckpointIndex))
}

// joinRanges replaces consecutive ranges of one log by the last of them, with the start of the first. The newest stay as they are.
func joinRanges(ranges []Range) []Range {
	slices.SortFunc(ranges, compareRangeEnds)
	joined := ranges[:1]
	for index, r := range ranges[1:] {
		last := joined[len(joined)-1]
		isOld := index < len(ranges)-exactRangeCount
		if isOld && r.History == last.History && last.Start.Byte <= r.Start.Byte && r.Start.Byte <= last.End.Byte && r.CheckpointIndex != 0 {
			r.ContentOffset -= r.Start.Byte - last.Start.Byte // It may wrap, and still locates the checkpoint.
			r.Start, joined = last.Start, joined[:len(joined)-1]
		}
		joined = append(joined, r)
	}
	return joined
}

// Bucket returns the backup that i describes.
func (i *Index) Bucket() *Bucket { return i.bucket }

// ListTailHistories returns the histories of a selected log that have tail ranges, the highest generation first.
func (i *Index) ListTailHistories(log ids.LogID) (histories []History) {
	for _, r := range slices.Backward(i.tails[log]) {
		histories = append(histories, r.History)
	}
	return slices.Compact(histories)
}

// ListTails returns the tail ranges of one history of a selected log in the order of their ends. The caller must not change them.
func (i *Index) ListTails(log ids.LogID, history History) []Range {
	ranges := i.tails[log]
	first, _ := slices.BinarySearchFunc(ranges, Range{entry: entry{History: history}}, compareRangeEnds)
	ranges = ranges[first:]
	return ranges[:sort.Search(len(ranges), func(index int) bool { return ranges[index].History != history })]
}

var errVisitEnded = errors.New("the visitor has returned false")

// VisitSegments lists the segment objects of log, newest first within each history, until visit returns false.
func (b *Bucket) VisitSegments(ctx context.Context, log ids.LogID, visit func(Range) bool) error {
	return b.visitSegmentsIn(ctx, log, b.formatLogDirectory(log), objectstore.MaxPageSize, visit)
}

func (b *Bucket) visitSegmentsIn(ctx context.Context, log ids.LogID, directory string, pageSize int, visit func(Range) bool) error {
	err := objectstore.ListAll(ctx, b.store, directory, pageSize, func(info objectstore.Info) error {
		r, err := b.parseSegmentName(log, info.Name)
		r.StoreTime = info.ModifyTime
		if err == nil && !visit(r) {
			return errVisitEnded
		}
		return nil
	})
	if errors.Is(err, errVisitEnded) {
		return nil
	}
	return err
}
