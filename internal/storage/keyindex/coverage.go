package keyindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// appendCover appends to cover the fewest undamaged files, other than excluded, that cover as long a prefix of offsets as
// possible. It returns the end of that prefix, or of the last file if that is higher.
func appendCover(cover, files []*file, offsets Range, excluded *file) (_ []*file, end uint64) {
	end = offsets.Start
	for end < offsets.End {
		var longest *file
		for ; len(files) > 0 && files[0].Start <= end; files = files[1:] {
			f := files[0]
			if f.End > end && f != excluded && !f.isDamaged() && (longest == nil || f.End >= longest.End) {
				longest = f
			}
		}
		if longest == nil {
			break
		}
		cover = append(cover, longest)
		end = longest.End
	}
	return cover, end
}

// newCoverageError includes the damage that explains the gap at coveredEnd.
func newCoverageError(files []*file, required Range, coveredEnd uint64) error {
	errs := []error{fmt.Errorf("%w: required=%v coveredEnd=%d", ErrNotCovered, required, coveredEnd)}
	for _, f := range files {
		if damage := f.damage.Load(); damage != nil && f.containsOffset(coveredEnd) {
			errs = append(errs, *damage)
		}
	}
	return errors.Join(errs...)
}

// GetCoveredEnd returns the offset up to which files without known damage cover the log from start on. It does not block.
func (s *Set) GetCoveredEnd(start uint64) uint64 {
	_, end := appendCover(nil, s.getFiles(), Range{start, math.MaxUint64}, nil)
	return end
}

// SyncCoveredEnd is GetCoveredEnd for a result that must survive a power loss. It syncs at most once after Open.
func (s *Set) SyncCoveredEnd(ctx context.Context, class iosched.Class, start uint64) (uint64, error) {
	if err := s.syncInheritedNames(ctx, class); err != nil {
		return start, err
	}
	return s.GetCoveredEnd(start), nil
}

// ListRanges returns the ranges of the files without known damage, sorted by start. It does not block.
func (s *Set) ListRanges() (ranges []Range) {
	for _, f := range s.listUndamagedFiles() {
		ranges = append(ranges, f.Range)
	}
	return ranges
}

// CountFiles includes the damaged files. It does not block.
func (s *Set) CountFiles() int { return len(s.getFiles()) }

// MeasureFileBytes returns the size of the files, without those that it cannot examine.
func (s *Set) MeasureFileBytes() (sizeBytes int64) {
	for _, f := range s.getFiles() {
		if stored := f.footer.Load(); stored != nil {
			sizeBytes += stored.fileBytes
		} else if info, err := s.options.FS.Stat(f.path); err == nil {
			sizeBytes += info.Size
		}
	}
	return sizeBytes
}

// Overlaps reports whether r and other share an offset.
func (r Range) Overlaps(other Range) bool { return max(r.Start, other.Start) < min(r.End, other.End) }

// SubtractRanges returns the parts of required that none of present has, in offset order. It reorders present.
func SubtractRanges(required Range, present []Range) (missing []Range) {
	slices.SortFunc(present, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, r := range append(present, Range{required.End, required.End}) {
		if end := min(r.Start, required.End); required.Start < end {
			missing = append(missing, Range{required.Start, end})
		}
		required.Start = max(required.Start, r.End)
	}
	return missing
}
