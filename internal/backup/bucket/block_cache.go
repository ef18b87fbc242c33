package bucket

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

const (
	blockBytes = envelope.DefaultBlockBytes
	// maxCachedBlocks bounds each generation of a blockCache to 4 MiB.
	maxCachedBlocks = 64
)

// blockCache serves small reads. One block has the ranges of dozens of quiet logs, or all of a small segment object.
type blockCache struct {
	reads singleflight.Group
	mutex sync.Mutex
	// older is dropped when recent is full.
	recent, older map[string][]byte
}

// readContent returns sizeBytes of the content of object, which is called name, from offset on.
func (c *blockCache) readContent(ctx context.Context, name string, object *envelope.Object, offset, sizeBytes int64) ([]byte, error) {
	if offset < 0 || sizeBytes < 0 || offset+sizeBytes > object.Size() {
		return nil, fmt.Errorf("%w: offset=%d sizeBytes=%d is outside the %d bytes of %s", envelope.ErrFormat, offset, sizeBytes, object.Size(), name)
	}
	// A block of an object's middle is rarely read again, so it is worth no second request.
	isInTwoBlocks := offset%blockBytes+sizeBytes > blockBytes && c.findBlock(formatBlockKey(name, offset)) == nil
	if sizeBytes > blockBytes || (isInTwoBlocks && offset+sizeBytes < object.Size()) {
		return readUncached(ctx, object, offset, sizeBytes)
	}
	content := make([]byte, 0, sizeBytes)
	for end := offset + sizeBytes; offset < end; offset = (offset/blockBytes + 1) * blockBytes {
		block, err := c.readBlock(ctx, name, object, offset/blockBytes*blockBytes)
		if err != nil {
			return nil, err
		}
		block = block[offset%blockBytes:]
		content = append(content, block[:min(int64(len(block)), end-offset)]...)
	}
	return content, nil
}

func (c *blockCache) readBlock(ctx context.Context, name string, object *envelope.Object, offset int64) ([]byte, error) {
	key := formatBlockKey(name, offset)
	result, err, _ := c.reads.Do(key, func() (any, error) {
		block := c.findBlock(key)
		if block == nil {
			var err error
			block, err = readUncached(ctx, object, offset, min(blockBytes, object.Size()-offset))
			if err != nil {
				return nil, err
			}
		}
		c.addBlock(key, block)
		return block, nil
	})
	block, _ := result.([]byte)
	return block, err
}

// formatBlockKey names the block that has offset.
func formatBlockKey(name string, offset int64) string {
	return fmt.Sprint(name, " ", offset/blockBytes)
}

func (c *blockCache) findBlock(key string) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if block := c.recent[key]; block != nil {
		return block
	}
	return c.older[key]
}

func (c *blockCache) addBlock(key string, block []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.recent == nil || len(c.recent) >= maxCachedBlocks {
		c.recent, c.older = map[string][]byte{}, c.recent
	}
	c.recent[key] = block
}

func readUncached(ctx context.Context, object *envelope.Object, offset, sizeBytes int64) ([]byte, error) {
	content := make([]byte, sizeBytes)
	return content, repeatAfterDamage(func() error {
		if count, err := object.ReadAt(ctx, content, offset); count < len(content) {
			return err
		}
		return nil
	})
}
