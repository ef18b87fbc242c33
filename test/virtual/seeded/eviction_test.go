package seeded

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/ids"
)

// drawEviction gives each node its own limit. Only the seeds with a backup and small segments evict.
func drawEviction(seed uint64, nodeName string) config.Eviction {
	random := rand.New(rand.NewPCG(seed, uint64(nodeName[len(nodeName)-1])))
	return config.Eviction{IsEnabled: seed%3 != 0, LocalHistoryBytes: drawElement(random, 0, 0, 0, 128*config.KiB, config.GiB)}
}

// segmentObject is what the name of one says. See docs/storage-format.md.
type segmentObject struct {
	key                               string
	startByte, startOffset, endOffset uint64
}

// listSegmentObjects returns those of log, in any history.
func (s *scenario) listSegmentObjects(log ids.LogID) (objects []segmentObject) {
	if s.ObjectStore == nil {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(s.ObjectStore.CopyObjects())) {
		object := segmentObject{key: key}
		_, err := fmt.Sscanf(path.Base(key), "%x_%x_%x_%x_%x_", new(uint64), new(uint64), &object.startByte, &object.startOffset, &object.endOffset)
		if err == nil && strings.Contains(key, fmt.Sprintf("/segments/%016x/", uint64(log))) {
			objects = append(objects, object)
		}
	}
	return objects
}

// isUploaded is false in a run without evictions, whose replicas must keep all records by themselves.
func (s *scenario) isUploaded(log ids.LogID, offset uint64) bool {
	return s.hasEvictions && slices.ContainsFunc(s.listSegmentObjects(log), func(object segmentObject) bool {
		return object.startOffset <= offset && offset < object.endOffset
	})
}
