package keyindex

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// Residency is what a Set keeps in memory. It changes the cost of a lookup, and never its result.
type Residency int32

const (
	// NothingResident costs a lookup two reads of each file. It is the state after Open.
	NothingResident Residency = iota
	// IndexesResident costs 0.14 bytes per key, and a lookup one read of each file.
	IndexesResident
	// FiltersResident costs 2.5 bytes per key, and a lookup one read of each file whose filter admits the key.
	FiltersResident
)

// loadedSections is one decoded section of each partition of a file, for which sizeBytes of the budget are acquired.
type loadedSections[T any] struct {
	partitions []T
	sizeBytes  int64
}

// residentSections is nil while the sections are only on disk.
type residentSections[T any] struct {
	atomic.Pointer[loadedSections[T]]
}

func (r *residentSections[T]) getSizeBytes() int64 {
	if loaded := r.Load(); loaded != nil {
		return loaded.sizeBytes
	}
	return 0
}

func (r *residentSections[T]) releaseSections(s *Set) {
	if loaded := r.Swap(nil); loaded != nil {
		s.options.MemoryBudget.Release(loaded.sizeBytes)
	}
}

// loadSections returns false if the budget does not admit the sections.
func (r *residentSections[T]) loadSections(
	s *Set, source *reader, locate func(partition) section, read func(partition) (T, error),
) (isLoaded bool, err error) {
	if r.Load() != nil {
		return true, nil
	}
	stored, err := source.loadFooter()
	if err != nil {
		return false, err
	}
	loaded := &loadedSections[T]{partitions: make([]T, len(stored.partitions))}
	for _, p := range stored.partitions {
		loaded.sizeBytes += locate(p).sizeBytes
	}
	if !s.options.MemoryBudget.TryAcquire(loaded.sizeBytes) {
		return false, nil
	}
	for index := 0; index < len(stored.partitions) && err == nil; index++ {
		loaded.partitions[index], err = read(stored.partitions[index])
	}
	if err != nil || !r.CompareAndSwap(nil, loaded) {
		s.options.MemoryBudget.Release(loaded.sizeBytes)
	}
	return err == nil, err
}

// SetResidency frees what residency excludes, and does not block. LoadResidentSections loads what it includes, and a new file is
// loaded by itself. Set NothingResident before abandoning a Set, which returns its part of the budget.
func (s *Set) SetResidency(residency Residency) {
	s.residency.Store(int32(residency))
	for _, f := range s.getFiles() {
		s.releaseExcessMemory(f)
	}
}

func (s *Set) isResidencyRequired(f *file, residency Residency) bool {
	return Residency(s.residency.Load()) >= residency && !f.isRemoved.Load() && !f.isDamaged()
}

// releaseExcessMemory must follow each load, because the residency may have changed or f been removed in the meantime.
func (s *Set) releaseExcessMemory(f *file) {
	if !s.isResidencyRequired(f, FiltersResident) {
		f.filters.releaseSections(s)
	}
	if !s.isResidencyRequired(f, IndexesResident) {
		f.indexes.releaseSections(s)
	}
}

// LoadResidentSections reads what SetResidency has asked for, as far as the budget admits, and reports whether it admitted all.
// Lookups proceed meanwhile.
func (s *Set) LoadResidentSections(ctx context.Context, class iosched.Class) (isComplete bool, err error) {
	return s.loadFiles(ctx, class, slices.Clone(s.getFiles()))
}

// loadFiles takes all indexes before any filter, and short ranges first: each section saves one read, whatever its size.
func (s *Set) loadFiles(ctx context.Context, class iosched.Class, files []*file) (isComplete bool, err error) {
	slices.SortStableFunc(files, compareRangeLengths)
	isComplete = true
	var errs []error
	for _, residency := range []Residency{IndexesResident, FiltersResident} {
		for _, f := range files {
			isLoaded, err := s.loadFile(ctx, class, f, residency)
			if !errors.Is(err, ErrRemoved) {
				isComplete = isComplete && isLoaded
				errs = append(errs, err)
			}
		}
	}
	return isComplete, errors.Join(errs...)
}

func compareRangeLengths(a, b *file) int { return cmp.Compare(a.End-a.Start, b.End-b.Start) }

func (s *Set) loadFile(ctx context.Context, class iosched.Class, f *file, residency Residency) (isLoaded bool, err error) {
	defer s.releaseExcessMemory(f)
	if !s.isResidencyRequired(f, residency) {
		return true, nil
	}
	source := s.newBulkReader(ctx, class, f)
	defer source.close()
	if residency == IndexesResident {
		isLoaded, err = f.indexes.loadSections(s, source, partition.locateIndex, source.readIndex)
	} else {
		isLoaded, err = f.filters.loadSections(s, source, partition.locateFilter, source.readFilter)
	}
	return isLoaded, f.recordError(err)
}

// GetResidentBytes returns the part of the budget that s holds.
func (s *Set) GetResidentBytes() (sizeBytes int64) {
	for _, f := range s.getFiles() {
		sizeBytes += f.indexes.getSizeBytes() + f.filters.getSizeBytes()
	}
	return sizeBytes
}
