package group

import "github.com/twmb/franz-go/pkg/kerr"

// offsetDeletion keeps joins, commits and other deletions out of a group while one request deletes its cursors, so
// that the request is not refused after it has deleted some.
type offsetDeletion struct {
	reserved *group
}

// reserveGroupAfter returns a change for Service.accessGroup that reserves the group if check accepts it. Once the
// group is reserved, the change only verifies the reservation.
func (d *offsetDeletion) reserveGroupAfter(check func(*group) error) func(*group, int) error {
	return func(g *group, _ int) error {
		if d.reserved != nil {
			return d.checkReservation(g)
		}
		if err := check(g); err != nil {
			return err
		}
		if g.isDeletingOffsets.Swap(true) {
			return kerr.CoordinatorLoadInProgress
		}
		d.reserved = g
		return nil
	}
}

// checkReservation fails if the coordinator has unloaded the reserved group.
func (d *offsetDeletion) checkReservation(g *group) error {
	if g != d.reserved {
		return kerr.NotCoordinator
	}
	return nil
}

func (d *offsetDeletion) releaseGroup() {
	if d.reserved != nil {
		d.reserved.isDeletingOffsets.Store(false)
	}
}
