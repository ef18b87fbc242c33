package seeded

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/test/virtual"
)

// drawLocalHistoryBytes gives each node of a seed with small segments its own limit.
func drawLocalHistoryBytes(seed uint64, nodeName string) config.ByteSize {
	random := rand.New(rand.NewPCG(seed, uint64(nodeName[len(nodeName)-1])))
	return drawElement(random, 0, 0, 0, 128*config.KiB, config.GiB)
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
	return s.hasEvictions && containsOffset(s.listSegmentObjects(log), offset)
}

// skipUploaded returns the first offset from offset on for which isUploaded is false.
func (s *scenario) skipUploaded(log ids.LogID, offset uint64) uint64 {
	if !s.hasEvictions {
		return offset
	}
	objects := s.listSegmentObjects(log)
	slices.SortFunc(objects, func(a, b segmentObject) int { return cmp.Compare(a.startOffset, b.startOffset) })
	for _, object := range objects {
		if object.startOffset <= offset {
			offset = max(offset, object.endOffset)
		}
	}
	return offset
}

func containsOffset(objects []segmentObject, offset uint64) bool {
	return slices.ContainsFunc(objects, func(object segmentObject) bool { return object.startOffset <= offset && offset < object.endOffset })
}

// loseObject removes the newest segment object of a log while its replicas are stopped, if all of them still have those records.
// They must not evict them before one has uploaded them again.
func (s *scenario) loseObject() {
	log := s.drawLog()
	// With the default limit, a run is too short for a segment object.
	if !s.hasEvictions || s.Nodes[0].Settings.LocalHistoryBytes < 0 || log.mayTrim() {
		return
	}
	s.restoreHealth()
	s.sleepBetween(5*time.Second, 10*time.Second)
	description := s.describeSettledLog(log)
	id, replicas := ids.LogID(description.Id), s.ListReplicas(description)
	s.crashNodes(replicas...)
	objects := s.listSegmentObjects(id)
	isLost := len(objects) > 0 && objects[0].startOffset < objects[0].endOffset &&
		!slices.ContainsFunc(replicas, func(node *virtual.Node) bool { return !s.storesFrom(node, id, objects[0].startByte) })
	if isLost {
		s.logEvent("loses", "object", objects[0].key)
		s.ObjectStore.SetObject(objects[0].key, nil)
		replicas[0].Settings.LocalHistoryBytes = 0
	}
	s.restoreHealth()
	s.WaitUntil("the lost object is replaced", func(context.Context) error {
		if isLost && (!s.isUploaded(id, objects[0].startOffset) || !s.isUploaded(id, objects[0].endOffset-1)) {
			return fmt.Errorf("no object has the records of %s", objects[0].key)
		}
		return nil
	})
}

// storesFrom reports whether the stopped node has all of log from startByte on.
func (s *scenario) storesFrom(node *virtual.Node, log ids.LogID, startByte uint64) bool {
	logState, err := readLogState(node.Disk, log)
	require.NoError(s.t, err)
	if logState == nil || len(readStoreLayout(node.Disk, log).missing) > 0 {
		return false
	}
	saved, _ := checkpoint.Decode(logState.Checkpoint) // A replica without one has evicted nothing.
	state, err := apply.DecodeState(saved)
	require.NoError(s.t, err)
	return state.Extent.Start.Byte <= startByte
}
