package group

// This file bounds the memory of the cursors' metadata in OffsetFetch requests. Its size is unknown until it is read.

import (
	"context"

	"github.com/saltmarsh/weir/internal/core/sequencer"
)

const (
	// unreservedRequestBytes is the metadata that any request may hold, so that one about 16 partitions never waits.
	unreservedRequestBytes = 16 * sequencer.MaxCursorMetadataBytes
	// unreservedCursorBytes is added for each partition. It covers what franz-go and Kafka Streams commit by default.
	unreservedCursorBytes = 128
)

// metadataReservation is what one request has acquired from Config.AdmitMetadata. The zero value holds nothing.
type metadataReservation struct {
	sizeBytes   int
	releaseFunc func()
}

func (r *metadataReservation) release() {
	if r.releaseFunc != nil {
		r.releaseFunc()
	}
	*r = metadataReservation{}
}

// fetchCursorsWithMetadata reads cursors. If their metadata exceeds reservation, it waits for a larger one and reads
// them again. It returns an error of the group, after which clients repeat the request; they fail after one of a
// partition.
func (s *Service) fetchCursorsWithMetadata(
	ctx context.Context, name string, cursors []*partitionCursor, reservation *metadataReservation,
) error {
	for {
		limitBytes := unreservedRequestBytes + len(cursors)*unreservedCursorBytes + reservation.sizeBytes
		metadataBytes := s.fetchCursors(ctx, name, cursors, limitBytes)
		if err := findTransientError(cursors); err != nil || metadataBytes <= limitBytes {
			return err
		}
		for _, cursor := range cursors {
			*cursor = partitionCursor{log: cursor.log, err: cursor.err}
		}
		reservation.release()
		// Doubling bounds the repetitions while commits enlarge the metadata.
		sizeBytes := 2 * metadataBytes
		release, err := s.config.AdmitMetadata(ctx, sizeBytes)
		if err != nil {
			return err
		}
		*reservation = metadataReservation{sizeBytes: sizeBytes, releaseFunc: release}
	}
}
