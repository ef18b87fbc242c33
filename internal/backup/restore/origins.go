package restore

// This file decides in which store an origin is read, and whether the running cluster can record it.

import (
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// relocateOrigin returns origin, of a log in the source, with the requested store for each ancestor that was in the source's own. That
// store may have been moved or copied since.
func (p *Plan) relocateOrigin(origin *catalog.Origin) *catalog.Origin {
	if origin == nil {
		return nil
	}
	relocated := *origin
	relocated.Parent = p.relocateOrigin(origin.Parent)
	if !origin.IsInOtherStore && (origin.ClusterID == p.Source.ClusterID() || slices.Contains(p.clusterIDs, origin.ClusterID)) {
		relocated.StoreURL = p.request.StoreURL
	}
	relocated.IsInOtherStore = relocated.StoreURL != p.request.TargetStoreURL
	return &relocated
}

var errNeedsVersion5 = fmt.Errorf("%w: this state of the log needs cluster version 5; upgrade the nodes that run v0.4.0", catalog.ErrPrecondition)

// convertOrigin returns a copy of origin with only the fields that the running cluster's version has.
func (p *Plan) convertOrigin(origin *catalog.Origin) (_ *catalog.Origin, err error) {
	if origin == nil {
		return nil, nil
	}
	converted := *origin
	if p.request.ClusterVersion >= ids.ClusterVersion5 {
		return &converted, nil
	}
	continuesParent := origin.CheckpointIndex == 0 && origin.Parent != nil && origin.StateHash != 0
	if continuesParent || origin.FirstOffset != 0 || (origin.IsInOtherStore && origin.ClusterID == p.request.TargetClusterID) {
		return nil, errNeedsVersion5
	}
	converted.HasToTime, converted.IsInOtherStore = false, false
	converted.Parent, err = p.convertOrigin(origin.Parent)
	return &converted, err
}
