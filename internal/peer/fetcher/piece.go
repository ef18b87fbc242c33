package fetcher

// Only the end of a missing range has a trusted hash. So the range is filled backward, in pieces of whole segments. Each is
// fetched forward, and joins the store once its hash chain has reached the local frames.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// countTimeout is how long a node may take to say that it has a copy, even over a new connection to another region.
	countTimeout = 2 * time.Second
	// chunkSizingSeconds makes a source size its chunks as for a transfer of that duration, which is an eighth of a second each.
	chunkSizingSeconds = 32
)

var errSourceSlow = errors.New("another source is much faster")

// findHolders returns the nodes that have the end of the newest missing range of log.
func (f *Fetcher) findHolders(ctx context.Context, log ids.LogID, placement Placement) (holders []ids.NodeID) {
	ranges := f.config.Store.ListMissingRanges(log)
	if len(ranges) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	errs := make([]error, len(placement.Replicas))
	var calls sync.WaitGroup
	for index, id := range placement.Replicas {
		errs[index] = ErrUnavailable
		if source := (&peerSource{fetcher: f, replica: id}); !f.config.Endpoint.IsSuspected(id.Node()) {
			calls.Go(func() { _, errs[index] = source.FindPieceStart(ctx, log, ranges[len(ranges)-1].End, 0, 1) })
		}
	}
	calls.Wait()
	for index, id := range placement.Replicas {
		if errs[index] == nil {
			holders = append(holders, id.Node())
		}
	}
	return holders
}

// FillLog fetches the missing ranges of log, even if its replica defers them. It returns once none is left or no reachable source
// has more, with the reason in the second case.
func (f *Fetcher) FillLog(ctx context.Context, log ids.LogID) error {
	for len(f.config.Store.ListMissingRanges(log)) > 0 {
		if err := f.fillPieces(ctx, log, f.findPlacement(log), maxParallelPieces); err != nil {
			return err
		}
	}
	return nil
}

// lockLog waits until no other goroutine fills log.
func (f *Fetcher) lockLog(ctx context.Context, log ids.LogID) (unlock func(), err error) {
	unlocked := make(chan struct{})
	for {
		other, isLocked := f.filledLogs.LoadOrStore(log, unlocked)
		if !isLocked {
			return func() {
				f.filledLogs.Delete(log)
				close(unlocked)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// fillPieces fetches up to pieceCount pieces of the newest missing range of log for which it finds a source.
func (f *Fetcher) fillPieces(ctx context.Context, log ids.LogID, placement Placement, pieceCount int) error {
	unlock, err := f.lockLog(ctx, log)
	if err != nil {
		return err
	}
	defer unlock()
	for _, missing := range slices.Backward(f.config.Store.ListMissingRanges(log)) {
		minByte := f.getEvictableByte(log)
		if missing.End.Byte <= minByte && f.config.Objects.EvictMissingRange(ctx, log, missing) {
			return nil
		} else if missing.End.Byte <= minByte {
			minByte = 0
		}
		err = f.fillRangeEnd(ctx, log, placement, missing, max(minByte, missing.Start.Byte), min(pieceCount, max(len(placement.Replicas), 1)))
		if err == nil {
			break
		}
	}
	return err
}

func (f *Fetcher) getEvictableByte(log ids.LogID) uint64 {
	if f.config.Objects == nil {
		return 0
	}
	return f.config.Objects.GetEvictableByte(log)
}

// fillRangeEnd fetches the last pieceCount pieces of missing concurrently, or fewer that reach stream byte minByte. It fails
// unless it commits one.
func (f *Fetcher) fillRangeEnd(
	ctx context.Context, log ids.LogID, placement Placement, missing store.Extent, minByte uint64, pieceCount int,
) error {
	ctx, cancel := context.WithCancel(ctx)
	var pieces []*engine.Piece
	var results []chan error
	var fetches sync.WaitGroup
	defer func() {
		cancel()
		fetches.Wait()
		for _, piece := range pieces {
			piece.Close()
		}
	}()
	for len(pieces) < pieceCount && missing.End.Byte > minByte {
		piece, err := f.openLastPiece(ctx, log, placement, missing, minByte)
		if err != nil && len(pieces) == 0 {
			return err
		} else if err != nil {
			break
		}
		result := make(chan error, 1)
		pieces, results = append(pieces, piece), append(results, result)
		fetches.Go(func() { result <- f.fetchPiece(ctx, log, placement, piece) })
		missing.End = piece.Extent().Start
	}
	for index, piece := range pieces {
		err := <-results[index]
		if err == nil {
			err = piece.Commit(ctx)
		}
		if err != nil && index == 0 {
			return err
		} else if err != nil {
			break // The next turn begins with this piece.
		}
	}
	return nil
}

// openLastPiece opens a piece that ends where missing does, and that one source has whole.
func (f *Fetcher) openLastPiece(
	ctx context.Context, log ids.LogID, placement Placement, missing store.Extent, minByte uint64,
) (*engine.Piece, error) {
	start, err := f.findPieceStart(ctx, log, placement, missing.End, minByte, f.config.PieceBytes)
	if err != nil {
		return nil, err
	}
	if start.Byte > missing.Start.Byte {
		missing.Start = start
	}
	return f.config.Store.OpenPiece(log, missing)
}

// findPieceStart returns the first answer of a source to Source.FindPieceStart.
func (f *Fetcher) findPieceStart(
	ctx context.Context, log ids.LogID, placement Placement, end store.Position, minByte, sizeBytes uint64,
) (start store.Position, err error) {
	err = f.iterateSources(log, placement).tryEach(ctx, func(next *attempt) (err error) {
		start, err = next.FindPieceStart(next.ctx, log, end, minByte, sizeBytes)
		if err == nil && start.Byte >= end.Byte {
			err = fmt.Errorf("a piece that ends at byte %d cannot start at byte %d", end.Byte, start.Byte)
		}
		return err
	})
	return start, err
}

// fetchPiece selects a source for each pull anew, until piece is complete or no source can advance it.
func (f *Fetcher) fetchPiece(ctx context.Context, log ids.LogID, placement Placement, piece *engine.Piece) error {
	for piece.Position() != piece.Extent().End {
		startByte := piece.Position().Byte
		err := f.iterateSources(log, placement).tryEach(ctx, func(next *attempt) error { return f.advancePiece(next, log, piece) })
		if piece.Position().Byte <= startByte {
			return errors.Join(err, fmt.Errorf("log=%d: no source has sent frames from byte %d", log, startByte))
		}
	}
	return nil
}

func (f *Fetcher) advancePiece(a *attempt, log ids.LogID, piece *engine.Piece) error {
	remainder := store.Extent{Start: piece.Position(), End: piece.Extent().End}
	if remainder.Start == remainder.End {
		return nil // The previous source has failed after its last chunk.
	}
	// Frames of another history would be noticed only at the end of the piece, which no other source could reach from them.
	if _, err := a.FindPieceStart(a.ctx, log, remainder.End, remainder.Start.Byte, 1); err != nil {
		return err
	}
	if peer, isPeer := a.Source.(*peerSource); isPeer {
		peer.predictFileOffset, peer.bytesPerSecond = piece.FileOffset, a.claim.GetRate()
	}
	startTime := time.Now()
	err := a.FetchFrames(a.ctx, log, remainder, iosched.Snapshot, func(chunk store.Chunk) error {
		// A chunk that has arrived is stored even after a cancellation.
		importChunk := func() error { return piece.Import(context.WithoutCancel(a.ctx), chunk) }
		var err error
		if a.claim == nil {
			err = f.config.Scheduler.Run(a.ctx, iosched.Snapshot, int64(len(chunk.Frames)), importChunk)
		} else {
			err = importChunk()
		}
		if err != nil {
			return err
		}
		f.filledBytes.Add(uint64(len(chunk.Frames)))
		if a.claim != nil && a.claim.RecordRate(piece.Position().Byte-remainder.Start.Byte, time.Since(startTime)) {
			return errSourceSlow
		}
		return nil
	})
	if errors.Is(err, store.ErrDiverged) && piece.Position() == remainder.Start {
		// The source has the end of the piece, so the frames from before a restart are of another history.
		return errors.Join(err, piece.Discard())
	}
	return err
}

// FetchFrames has the class iosched.Snapshot at both ends, unless class is iosched.WAL.
func (p *peerSource) FetchFrames(
	ctx context.Context, log ids.LogID, extent store.Extent, class iosched.Class, handle func(store.Chunk) error,
) error {
	request := transfer.PullRequest{
		Log: log, From: extent.Start, EndByte: extent.End.Byte, TargetIndex: transfer.RangeOfAppliedFrames, Urgent: class == iosched.WAL,
		ReceivedBytes: uint64(p.bytesPerSecond * chunkSizingSeconds),
	}
	if p.isMove {
		request.TargetIndex = transfer.RangeOfMove
	}
	return p.fetcher.pullRange(ctx, p.replica.Node(), request, p.predictFileOffset, handle)
}

// pieceRequest has the arguments of Source.FindPieceStart.
type pieceRequest struct {
	End                store.Position
	MinByte, SizeBytes uint64
}

func (p *peerSource) FindPieceStart(
	ctx context.Context, log ids.LogID, end store.Position, minByte, sizeBytes uint64,
) (start store.Position, err error) {
	header := callHeader{Kind: transfer.RequestPiece, Class: iosched.Snapshot, Log: log}
	result, err := p.call(ctx, header, transfer.Encode(pieceRequest{End: end, MinByte: minByte, SizeBytes: sizeBytes}), nil)
	if err == nil {
		_, err = transfer.Decode(result, &start)
	}
	return start, err
}

func (f *Fetcher) servePieceStart(stream *transport.Stream, body []byte) error {
	return f.serveCall(stream, body, func(_ *transfer.Response, header callHeader, arguments []byte) ([]byte, error) {
		var request pieceRequest
		if _, err := transfer.Decode(arguments, &request); err != nil {
			return nil, err
		}
		start, err := f.config.Store.FindPieceStart(header.Log, request.End, request.MinByte, request.SizeBytes)
		return transfer.Encode(start), err
	})
}
