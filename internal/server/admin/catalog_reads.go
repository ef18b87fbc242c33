package admin

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/server/security"
)

const unconfirmedCatalogReason = "the catalog's leader did not answer, so this node's copy of the catalog may be outdated"

// catalogCopy is the catalog of a call that must also work without the catalog's leader.
type catalogCopy struct {
	state *catalog.State
	// isConfirmed means that state has every change that was committed before the call.
	isConfirmed bool
}

// convertAbsence converts an error that reports something missing from c.state. Only a confirmed copy proves that.
func (c catalogCopy) convertAbsence(err error) error {
	if err != nil && !c.isConfirmed {
		err = fmt.Errorf("%w: %s (according to that copy, %s)", cluster.ErrUnavailable, unconfirmedCatalogReason, err.Error())
	}
	return cluster.ConvertError(err)
}

// readConfirmedCatalog returns a catalog with every change that was committed before the call, or fails. A listing
// needs it, because callers act on what a listing omits.
func (s *Service) readConfirmedCatalog(ctx context.Context) (*catalog.State, error) {
	state, err := s.cluster.SyncCatalog(ctx)
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	return state, security.CheckRevocation(ctx, state)
}

// readCatalogCopy returns the newest catalog or, if its leader does not answer within reportTimeout, the local copy.
func (s *Service) readCatalogCopy(ctx context.Context) (catalogCopy, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_, err := s.cluster.SyncCatalog(ctx)
	state := s.cluster.Catalog()
	if err != nil && state.ClusterID == "" {
		return catalogCopy{}, cluster.ConvertError(err)
	}
	return catalogCopy{state: state, isConfirmed: err == nil}, security.CheckRevocation(ctx, state)
}

// readCatalog returns the state of readCatalogCopy, which may be outdated.
func (s *Service) readCatalog(ctx context.Context) (*catalog.State, error) {
	local, err := s.readCatalogCopy(ctx)
	return local.state, err
}

// resolveLog returns the result of readCatalogCopy, and its log called name. NOT_FOUND is definite.
func (s *Service) resolveLog(ctx context.Context, name string) (catalogCopy, *catalog.Log, error) {
	local, err := s.readCatalogCopy(ctx)
	if err != nil {
		return catalogCopy{}, nil, err
	}
	log, err := findLog(local.state, name)
	return local, log, local.convertAbsence(err)
}

// resolveNode returns the node called name. It asks the catalog's leader only if the local copy lacks the name.
func (s *Service) resolveNode(ctx context.Context, name string) (*catalog.Node, error) {
	if member := s.cluster.Catalog().NodeByName(name); member != nil {
		return member, nil
	}
	state, err := s.readConfirmedCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return state.FindNode(name)
}
