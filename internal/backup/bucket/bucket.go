package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

const (
	markerContent = "weir backup 1\n"
	// maxOpenObjects bounds the cached indexes, each of which takes a few KiB.
	maxOpenObjects = 1024
	// Concurrency is the number of small requests that a caller should have in flight.
	Concurrency = 32
	// RestoreConcurrency replaces it while the appends wait for a restore.
	RestoreConcurrency = 256
	// SegmentAge is the longest time for which a leader leaves data only in tail objects. It trades requests against the tail
	// objects that a restore must read; see journal/backup.md.
	SegmentAge = 3 * time.Hour
)

// Bucket is the backup of one cluster.
type Bucket struct {
	store     objectstore.Store
	options   envelope.Options
	clusterID string

	blocks  blockCache
	mutex   sync.Mutex
	objects map[string]*envelope.Object
}

// New returns the backup of the cluster clusterID in store. It sends no request.
func New(store objectstore.Store, options envelope.Options, clusterID string) *Bucket {
	return &Bucket{store: store, options: options, clusterID: clusterID, objects: map[string]*envelope.Object{}}
}

// ClusterID returns the argument of New.
func (b *Bucket) ClusterID() string { return b.clusterID }

// ListClusters returns the IDs of the clusters that have begun a backup in store.
func ListClusters(ctx context.Context, store objectstore.Store) (clusterIDs []string, err error) {
	err = objectstore.ListAll(ctx, store, markerDirectory, objectstore.MaxPageSize, func(info objectstore.Info) error {
		clusterIDs = append(clusterIDs, strings.TrimPrefix(info.Name, markerDirectory))
		return nil
	})
	return clusterIDs, err
}

// CheckMarker fails unless the keyring has the key with which the backup began. It returns objectstore.ErrNotFound before
// PutMarker.
func (b *Bucket) CheckMarker(ctx context.Context) error {
	content, err := b.readObject(ctx, b.formatMarkerName())
	if err == nil && string(content) != markerContent {
		err = fmt.Errorf("%w: the backup of cluster %s is marked %.40q, expected %q", envelope.ErrFormat, b.clusterID, content, markerContent)
	}
	return err
}

// PutMarker begins the backup. Of concurrent callers with different keys, only one succeeds.
func (b *Bucket) PutMarker(ctx context.Context) error {
	return b.putObject(ctx, b.formatMarkerName(), []byte(markerContent))
}

// Object is a tail or catalog object.
type Object struct {
	Name string
	// Time is by the clock of the writer, and StoreTime by that of the store.
	Time, StoreTime time.Time
}

// ReadStoreTime returns the present time by the clock of the store, from a temporary object.
func (b *Bucket) ReadStoreTime(ctx context.Context) (time.Time, error) {
	name := fmt.Sprintf("%stime_%016x", objectstore.ProbeDirectory, rand.Uint64())
	if err := b.store.Put(ctx, name, io.NewSectionReader(strings.NewReader("\n"), 0, 1)); err != nil {
		return time.Time{}, err
	}
	info, err := b.store.Stat(ctx, name)
	return info.ModifyTime, errors.Join(err, b.store.Delete(ctx, name))
}

// DeleteProbes deletes the temporary objects from before storeTime, which interrupted probes have left.
func (b *Bucket) DeleteProbes(ctx context.Context, storeTime time.Time) error {
	return objectstore.ListAll(ctx, b.store, objectstore.ProbeDirectory, objectstore.MaxPageSize, func(info objectstore.Info) error {
		if info.ModifyTime.Before(storeTime) {
			return b.store.Delete(ctx, info.Name)
		}
		return nil
	})
}

// PutCatalog uploads state, which was the cluster's catalog at captureTime. A restore to an earlier time expects it to have every log
// that was created by then.
func (b *Bucket) PutCatalog(ctx context.Context, state *catalog.State, captureTime time.Time) error {
	return b.putObject(ctx, b.createCatalogName(state.Position(), captureTime.UnixNano()), state.Encode())
}

// FindNewestCatalog returns the catalog object that a restore would read. It fails with objectstore.ErrNotFound if there is none.
func (b *Bucket) FindNewestCatalog(ctx context.Context) (Object, error) {
	var objects []Object
	err := objectstore.ListAll(ctx, b.store, b.formatDirectory("catalogs"), 1, func(info objectstore.Info) error {
		objects = appendObject(objects, info, parseCatalogTime)
		if len(objects) > 0 {
			return errVisitEnded
		}
		return nil
	})
	if len(objects) > 0 {
		return objects[0], nil
	}
	return Object{}, cmp.Or(err, fmt.Errorf("%w: the backup of cluster %s has no catalog", objectstore.ErrNotFound, b.clusterID))
}

// ListCatalogs returns the catalog objects, newest first.
func (b *Bucket) ListCatalogs(ctx context.Context) ([]Object, error) {
	return b.listObjects(ctx, "catalogs", parseCatalogTime)
}

// ReadCatalog reads a result of ListCatalogs.
func (b *Bucket) ReadCatalog(ctx context.Context, object Object) (*catalog.State, error) {
	b.ForgetObject(object.Name)
	content, err := b.readObject(ctx, object.Name)
	if err != nil {
		return nil, err
	}
	return catalog.DecodeState(content)
}

// ListTails returns the tail objects of all nodes.
func (b *Bucket) ListTails(ctx context.Context) ([]Object, error) {
	return b.listObjects(ctx, "tails", parseTailTime)
}

// HasRanges reports whether the backup has a tail or a segment object. It needs no key.
func (b *Bucket) HasRanges(ctx context.Context) (bool, error) {
	for _, kind := range []string{"tails", "segments"} {
		if page, err := b.store.List(ctx, b.formatDirectory(kind), objectstore.PageToken{}, 1); err != nil || len(page.Objects) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// Delete removes the object called name.
func (b *Bucket) Delete(ctx context.Context, name string) error { return b.store.Delete(ctx, name) }

func (b *Bucket) listObjects(ctx context.Context, kind string, parseTime func(string) (int64, error)) (objects []Object, err error) {
	err = objectstore.ListAll(ctx, b.store, b.formatDirectory(kind), objectstore.MaxPageSize, func(info objectstore.Info) error {
		objects = appendObject(objects, info, parseTime)
		return nil
	})
	return objects, err
}

// appendObject skips a name that this package has not created.
func appendObject(objects []Object, info objectstore.Info, parseTime func(string) (int64, error)) []Object {
	if unixNanos, err := parseTime(info.Name); err == nil {
		objects = append(objects, Object{Name: info.Name, Time: time.Unix(0, unixNanos), StoreTime: info.ModifyTime})
	}
	return objects
}

// memorySpool is an envelope.Spool for writes in order.
type memorySpool struct{ data []byte }

func (s *memorySpool) WriteAt(data []byte, offset int64) (int, error) {
	s.data = append(s.data[:offset], data...)
	return len(data), nil
}

func (s *memorySpool) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(s.data).ReadAt(buffer, offset)
}

func (b *Bucket) putObject(ctx context.Context, name string, content []byte) error {
	// The margin holds the envelope of content that does not compress.
	spool := &memorySpool{data: make([]byte, 0, len(content)+len(content)/1024+1024)}
	_, err := envelope.Upload(ctx, b.store, name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), spool, b.options)
	return err
}

// ForgetObject makes the next read of the object called name get its envelope from the store.
func (b *Bucket) ForgetObject(name string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.objects, name)
}

func (b *Bucket) openObject(ctx context.Context, name string) (object *envelope.Object, err error) {
	b.mutex.Lock()
	object = b.objects[name]
	b.mutex.Unlock()
	if object != nil {
		return object, nil
	}
	err = repeatAfterDamage(func() (err error) {
		object, err = envelope.Open(ctx, b.store, name, b.options)
		return err
	})
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.objects) >= maxOpenObjects {
		clear(b.objects)
	}
	b.objects[name] = object
	return object, nil
}

func (b *Bucket) openRange(ctx context.Context, r Range) (*envelope.Object, error) {
	if r.envelope != nil {
		return r.envelope, nil
	}
	return b.openObject(ctx, r.Object)
}

func (b *Bucket) readObject(ctx context.Context, name string) ([]byte, error) {
	object, err := b.openObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return readUncached(ctx, object, 0, object.Size())
}

// repeatAfterDamage calls read again if the bytes may have changed in transit.
func repeatAfterDamage(read func() error) error {
	if err := read(); !IsDamage(err) {
		return err
	}
	return read()
}

// IsDamage reports whether err describes the bytes of one object, as opposed to the store or the keyring.
func IsDamage(err error) bool {
	return errors.Is(err, envelope.ErrDamaged) || errors.Is(err, envelope.ErrTruncated) || errors.Is(err, envelope.ErrFormat) ||
		errors.Is(err, envelope.ErrWrongBlock) || errors.Is(err, envelope.ErrWrongObject)
}
