// Package envelope compresses and encrypts the content of an object in blocks that can be read and verified one by one.
// journal/object-store.md has the byte layout.
//
// Upload stores content, and Writer encodes a stream. Open reads an object's index, after which Object.ReadAt and
// Object.NewReader return ranges of the content. No byte is returned before its block has been verified.
//
// Each object has a key of its own, derived from the current key of a Keyring, a random salt and the object's name. So
// an object verifies only under its name, and two encodings of one content differ.
//
// Errors of the store pass through. In particular, objectstore.ErrUnknown never becomes an error of this package.
package envelope
