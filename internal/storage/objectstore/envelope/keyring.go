package envelope

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// KeyBytes is the size of a key, which must be random.
const KeyBytes = 32

// KeyID names a key without revealing it.
type KeyID uint64

// String returns the ID in hexadecimal.
func (i KeyID) String() string { return fmt.Sprintf("%016x", uint64(i)) }

// Keyring holds the key that encrypts new objects, and other keys that only decrypt. It is immutable.
type Keyring struct {
	// ids and keys are parallel, and start with the current key.
	ids  []KeyID
	keys [][]byte
}

// NewKeyring returns a keyring with copies of the keys. To rotate, first give every reader the new key as one of
// otherKeys, and then make it currentKey. The former key is needed as long as one of its objects is.
func NewKeyring(currentKey []byte, otherKeys ...[]byte) (*Keyring, error) {
	keyring := &Keyring{}
	for index, key := range append([][]byte{currentKey}, otherKeys...) {
		if len(key) != KeyBytes {
			return nil, fmt.Errorf("%w: key %d has %d bytes, expected %d", objectstore.ErrInvalidArgument, index+1, len(key), KeyBytes)
		}
		idBytes, err := hkdf.Key(sha256.New, key, nil, "weir key ID", sha256.Size)
		if err != nil {
			return nil, err
		}
		keyring.ids = append(keyring.ids, KeyID(binary.LittleEndian.Uint64(idBytes)))
		keyring.keys = append(keyring.keys, slices.Clone(key))
	}
	return keyring, nil
}

// CurrentID returns the ID of the key that encrypts new objects.
func (k *Keyring) CurrentID() KeyID { return k.ids[0] }

// String lists the IDs, so that a logged keyring reveals no key.
func (k *Keyring) String() string { return fmt.Sprint(k.ids) }

func (k *Keyring) findKey(id KeyID) ([]byte, error) {
	if k == nil {
		return nil, fmt.Errorf("%w: it needs the key with ID %s, and no key is configured", ErrWrongKey, id)
	}
	index := slices.Index(k.ids, id)
	if index < 0 {
		return nil, fmt.Errorf("%w: it needs the key with ID %s, and the keyring has %s", ErrWrongKey, id, k)
	}
	return k.keys[index], nil
}
