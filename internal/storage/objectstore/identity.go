package objectstore

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/zeebo/xxh3"
)

// IdentityName is the name of the object that holds a store's Identity.
const IdentityName = "identity"

const (
	identityFormat   = "weir object store 1\nidentity %x\n"
	maxIdentityBytes = 1024
)

var (
	// ErrWrongStore means that a store has another identity than the expected one, or none.
	ErrWrongStore = errors.New("object store is not the recorded one")
	// ErrInvalidIdentity means that the identity object is damaged, or of a later version.
	ErrInvalidIdentity = errors.New("identity object is damaged or has an unknown version")
)

// Identity tells a store from others that the same URL may reach on another node or at another time. A copy of a
// store has the same identity, so it does not prove that a particular object is there.
type Identity [16]byte

// String returns the identity in hexadecimal.
func (i Identity) String() string { return fmt.Sprintf("%x", i[:]) }

func encodeIdentity(identity Identity) string {
	text := fmt.Sprintf(identityFormat, identity[:])
	return fmt.Sprintf("%shash %016x\n", text, xxh3.HashString(text))
}

// ReadIdentity returns the identity of store, or ErrNotFound if it has none.
func ReadIdentity(ctx context.Context, store Store) (Identity, error) {
	data, _, err := store.Get(ctx, IdentityName, 0, maxIdentityBytes)
	if err != nil && !errors.Is(err, ErrInvalidRange) {
		return Identity{}, err
	}
	var identity Identity
	var identityBytes []byte
	_, err = fmt.Sscanf(string(data), identityFormat, &identityBytes)
	copy(identity[:], identityBytes)
	if err != nil || encodeIdentity(identity) != string(data) {
		return Identity{}, fmt.Errorf("%w: content=%.100q", ErrInvalidIdentity, data)
	}
	return identity, nil
}

// CreateIdentity returns the identity of store, after giving it a random one if it has none. Concurrent callers get the
// same result.
func CreateIdentity(ctx context.Context, store Store) (Identity, error) {
	identity, err := ReadIdentity(ctx, store)
	if errors.Is(err, ErrNotFound) {
		_, _ = rand.Read(identity[:]) // It never fails.
	} else if err != nil {
		return Identity{}, err
	}
	// An identity that was read is put too, because its creator may not have made it durable yet.
	err = putText(ctx, store, IdentityName, encodeIdentity(identity))
	if errors.Is(err, ErrConflict) {
		return ReadIdentity(ctx, store)
	}
	if err != nil {
		return Identity{}, err
	}
	return identity, nil
}

// RestoreIdentity gives store, which has lost its identity, the one whose String is text.
func RestoreIdentity(ctx context.Context, store Store, text string) error {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(Identity{}) {
		return fmt.Errorf("%w: identity=%q must have %d hexadecimal bytes", ErrInvalidArgument, text, len(Identity{}))
	}
	return putText(ctx, store, IdentityName, encodeIdentity(Identity(decoded)))
}

func putText(ctx context.Context, store Store, name, text string) error {
	return store.Put(ctx, name, io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))))
}
