package bucket

// This file notices that the store has lost a tail object which this process has uploaded.

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// ownTails has the upload time of each acknowledged tail object that the collector cannot have deleted yet.
type ownTails struct {
	mutex sync.Mutex
	times map[string]time.Time
}

func (t *ownTails) addTail(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.times == nil {
		t.times = map[string]time.Time{}
	}
	t.times[name] = time.Now()
}

func (t *ownTails) copyRecent() map[string]time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.times, func(_ string, uploadTime time.Time) bool { return time.Since(uploadTime) >= SegmentAge })
	return maps.Clone(t.times)
}

// CountOwnTails returns the number of objects that FindLostTail expects.
func (b *Bucket) CountOwnTails() int { return len(b.ownTails.copyRecent()) }

// FindLostTail returns the name of a recent result of PutTail for node that is gone, or "". It forgets all such objects.
func (b *Bucket) FindLostTail(ctx context.Context, node ids.NodeID) (lostName string, err error) {
	expected := b.ownTails.copyRecent()
	if len(expected) == 0 {
		return "", nil
	}
	err = objectstore.ListAll(ctx, b.store, b.formatTailDirectory(node), objectstore.MaxPageSize, func(info objectstore.Info) error {
		delete(expected, info.Name)
		return nil
	})
	if err != nil {
		return "", err
	}
	b.ownTails.mutex.Lock()
	defer b.ownTails.mutex.Unlock()
	for lostName = range expected {
		delete(b.ownTails.times, lostName)
	}
	return lostName, nil
}
