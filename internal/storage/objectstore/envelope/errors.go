package envelope

import "errors"

// Each describes the bytes that the store has returned. A second read shows whether they were changed in transit.
var (
	// ErrFormat means that the object is no envelope, or one of a later version.
	ErrFormat = errors.New("object has an unknown format")
	// ErrDamaged means that a checksum, an authentication tag or a bound does not hold.
	ErrDamaged = errors.New("object is damaged")
	// ErrTruncated means that a part of the object is missing.
	ErrTruncated = errors.New("object is truncated")
	// ErrWrongBlock means that a block belongs to another position or object.
	ErrWrongBlock = errors.New("object has a block of another position or object")
	// ErrWrongObject means that the object was written under another name.
	ErrWrongObject = errors.New("object was written under another name")
	// ErrWrongKey means that the keyring lacks the object's key.
	ErrWrongKey = errors.New("object is encrypted with another key")
	// ErrPlaintext means that an object is or would be unencrypted, and Options.AllowsPlaintext is false.
	ErrPlaintext = errors.New("unencrypted objects are not allowed")
)
