package objectstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// Definite answers.
var (
	// ErrNotFound means that the store exists and has answered that the object does not.
	ErrNotFound = errors.New("object does not exist")
	// ErrConflict means that the name exists with other content, which is unchanged.
	ErrConflict = errors.New("object exists with other content")
	// ErrInvalidRange means that the object exists and has no byte in the range.
	ErrInvalidRange = errors.New("range starts at or after the end of the object")
	// ErrInvalidArgument means that nothing was sent to the store.
	ErrInvalidArgument = errors.New("invalid argument")
)

// ErrUnknown matches every error of a Store that is not a definite answer.
var ErrUnknown = errors.New("result unknown")

// Causes of ErrUnknown that need an operator. A full directory gives vfs.ErrNoSpace.
var (
	// ErrDenied means that the store has rejected the credentials or the operation.
	ErrDenied = errors.New("access denied")
	// ErrNoStore means that the bucket or directory is not there, which says nothing about its objects.
	ErrNoStore = errors.New("object store does not exist")
	// ErrUnsupported means that the store's answers contradict the contract of Store.
	ErrUnsupported = errors.New("object store does not behave as required")
)

var (
	definiteErrors = []error{ErrNotFound, ErrConflict, ErrInvalidRange, ErrInvalidArgument}
	exposedCauses  = []error{ErrDenied, ErrNoStore, ErrUnsupported, vfs.ErrNoSpace, context.Canceled, context.DeadlineExceeded}
)

func isDefinite(err error) bool {
	return err == nil || slices.ContainsFunc(definiteErrors, func(target error) bool { return errors.Is(err, target) })
}

// unknownError matches only ErrUnknown and exposedCauses. The rest of its cause's chain is hidden, because a closed
// connection matches io.EOF and an unmounted directory fs.ErrNotExist, which callers would take for answers.
type unknownError struct{ cause error }

func (e unknownError) Error() string { return fmt.Sprintf("%v: %v", ErrUnknown, e.cause) }

func (e unknownError) Is(target error) bool {
	return target == ErrUnknown || (slices.Contains(exposedCauses, target) && errors.Is(e.cause, target))
}

// errThrottled is a store's demand for a lower rate of requests.
var errThrottled = errors.New("throttled")

// transientError is a failed attempt that is worth repeating.
type transientError struct{ error }

func (e transientError) Unwrap() error { return e.error }
