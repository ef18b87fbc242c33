package objectstore

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"time"
)

const (
	// MaxObjectBytes is S3's limit for one PUT.
	MaxObjectBytes = 5 << 30
	// MaxNameBytes limits a name, and also the prefix of a Location.
	MaxNameBytes = 255
	// MaxPageSize is S3's limit for the objects in one page.
	MaxPageSize = 1000
	// Suffix is the offset with which Get returns the last bytes of an object.
	Suffix = -1

	objectDirectory = "objects"
)

// Store holds immutable objects.
//
// A name consists of components of the characters 0-9, a-z and _, separated by slashes. One name must not be a
// directory of another, as "a" is of "a/b".
type Store interface {
	// Put durably creates an object with all bytes of content, of which there must be at least one. It never replaces
	// an object: it succeeds if the name has the same bytes already, and returns ErrConflict if it has others.
	Put(ctx context.Context, name string, content *io.SectionReader) error
	// Get returns lengthBytes bytes from offset on, or fewer if the object ends before. It does not verify them.
	Get(ctx context.Context, name string, offset, lengthBytes int64) ([]byte, Info, error)
	// Stat describes an object.
	Stat(ctx context.Context, name string) (Info, error)
	// List returns, in byte order, up to pageSize of the objects at any depth below directory, which is empty or ends
	// with a slash. token is zero, or the NextToken of a page of that directory. Entries with invalid names are omitted.
	List(ctx context.Context, directory string, token PageToken, pageSize int) (Page, error)
	// Delete durably removes an object. It succeeds if the object does not exist.
	Delete(ctx context.Context, name string) error
	// Counts returns the totals since Open.
	Counts() Counts
	// Close releases idle connections.
	Close()
}

// Info describes an object.
type Info struct {
	Name      string
	SizeBytes int64
	// ModifyTime is the time of the creation by the store's clock, possibly rounded to seconds.
	ModifyTime time.Time
}

// Page is a part of a listing.
type Page struct {
	Objects []Info
	// IsLast is true if no object follows. Otherwise Objects is not empty.
	IsLast    bool
	NextToken PageToken
}

// PageToken is a position in a listing. It stays valid when objects are created or deleted. It is opaque, and a listing
// takes a directory and not any prefix, because SeaweedFS silently omits objects for other arguments.
type PageToken struct{ lastName string }

// Counts has the requests by the classes in which S3 bills them. Every attempt counts, and a Stat is a GET.
type Counts struct {
	PutRequests, GetRequests, ListRequests, DeleteRequests int64
	// FailedRequests are those without a definite answer.
	FailedRequests int64
	// WrittenBytes and ReadBytes are the content of the successful requests.
	WrittenBytes, ReadBytes int64
}

// All permitted characters sort after the slash, so servers that list directory by directory list in byte order too.
var (
	namePattern      = regexp.MustCompile(`^[0-9a-z_]+(/[0-9a-z_]+)*$`)
	directoryPattern = regexp.MustCompile(`^([0-9a-z_]+/)*$`)
)

func isValidName(name string) bool { return len(name) <= MaxNameBytes && namePattern.MatchString(name) }

func checkName(name string) error {
	if !isValidName(name) {
		return fmt.Errorf("%w: name=%q must have at most %d bytes and match %s", ErrInvalidArgument, name, MaxNameBytes, namePattern)
	}
	return nil
}

// resolveRange returns the bounds of the bytes that Get returns from an object of sizeBytes. If there are none, start
// is not below end.
func resolveRange(offset, lengthBytes, sizeBytes int64) (start, end int64) {
	if offset == Suffix {
		return max(0, sizeBytes-lengthBytes), sizeBytes
	}
	return offset, min(offset+lengthBytes, sizeBytes)
}

// ListAll calls visit for each object below directory, in byte order, and stops at the first error.
func ListAll(ctx context.Context, store Store, directory string, pageSize int, visit func(Info) error) error {
	var token PageToken
	for {
		page, err := store.List(ctx, directory, token, pageSize)
		if err != nil {
			return err
		}
		for _, info := range page.Objects {
			if err := visit(info); err != nil {
				return err
			}
		}
		if page.IsLast {
			return nil
		}
		token = page.NextToken
	}
}
