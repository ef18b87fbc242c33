// Package objectstore stores immutable objects in S3, a compatible server or a directory. Package envelope defines
// their content, and package storetest has the conformance suite. journal/object-store.md gives the reasons.
//
// # Errors
//
// An operation fails with one of four definite answers (ErrNotFound, ErrConflict, ErrInvalidRange, ErrInvalidArgument)
// or with ErrUnknown. After ErrUnknown the object may or may not exist, and a Put or Delete may still take effect.
// ErrUnknown therefore never permits a deletion, and a deleted name must never be used again.
//
// # Deadlines
//
// An operation ends with its context, also on a hung mount, and by itself once it makes no progress. Nothing limits the duration of one
// that does. A Pool bounds the concurrent requests.
//
// # Call order
//
// ParseLocation, Open, then CreateIdentity (once per cluster) or ReadIdentity, then Probe. Open sends no request. A
// Store is safe for concurrent use.
//
// Both implementations keep an object at objects/NAME below their location, so a copy of one is a valid other.
package objectstore
