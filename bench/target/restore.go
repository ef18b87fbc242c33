//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	probeCount    = 100
	probeInterval = 100 * time.Millisecond
	pageRecords   = 10_000
	// maxLossAge is the promise of docs/guarantees.md for a lost cluster.
	maxLossAge = 10 * time.Second
)

// restoreResult compares a sample of the active logs before the cluster's destruction and after its restore.
type restoreResult struct {
	// ResumeTime runs from the start of the new nodes until every sampled log has taken an append.
	ResumeTime time.Duration
	// MaxLossAge is the age, at the destruction, of the oldest acknowledged append that is missing.
	MaxLossAge time.Duration
	// CheckedCount counts the records of the verified load in the sampled logs, which are all unchanged.
	CheckedCount uint64
}

// checkPromises fails if the restore has lost too much, or if no record was compared.
func (r *restoreResult) checkPromises() error {
	if r.MaxLossAge > maxLossAge {
		return fmt.Errorf("the restore has lost the last %v, expected at most %v", r.MaxLossAge, maxLossAge)
	}
	if r.CheckedCount == 0 {
		return errors.New("the sampled logs have no record of the verified load")
	}
	return nil
}

// probe writes to one sampled log during the final load.
type probe struct {
	log string
	// endOffset and digest describe the log before the final load.
	endOffset uint64
	digest    [sha256.Size]byte
	appends   []probeAppend
}

type probeAppend struct {
	batch            client.Batch
	offset           uint64
	acknowledgedTime time.Time
	isRestored       bool
}

func runProbes(probes []probe, run func(*probe) error) error {
	var group errgroup.Group
	for index := range probes {
		group.Go(func() error {
			if err := run(&probes[index]); err != nil {
				return fmt.Errorf("log %s: %w", probes[index].log, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// measureRestore fails if a restored log has other records, a gap, or has forgotten an idempotency key.
func (s *scenario) measureRestore(ctx context.Context, source *client.Client) (*restoreResult, error) {
	probes := make([]probe, min(probeCount, s.activeLogCount))
	for index := range probes {
		probes[index].log = formatLogName(index * s.activeLogCount / len(probes))
	}
	err := runProbes(probes, func(p *probe) error {
		page, err := source.Read(ctx, p.log, client.Position{}, 1)
		if err != nil {
			return err
		}
		p.endOffset = page.EndOffset
		p.digest, err = p.readLog(ctx, source)
		if err == nil {
			p.appendUntil(ctx, source, s.getFinalLoadTime(), s.getDestructionTime())
		}
		return err
	})
	if err != nil || !timer.WaitUntil(ctx, s.getReplacementTime()) {
		return nil, fmt.Errorf("before the destruction: %w", cmp.Or(err, ctx.Err()))
	}
	target, err := s.foundCluster(ctx, "second-operator")
	if err != nil {
		return nil, err
	}
	defer target.Close()
	if _, err := s.runAdminCommand(ctx, "restore", "--object-store="+s.objectStore, "--yes"); err != nil {
		return nil, err
	}
	err = runProbes(probes, func(p *probe) error {
		return repeatUntilSuccess(ctx, func() error {
			_, err := target.Append(ctx, p.log, client.Record{Value: []byte("after the restore")})
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	result := &restoreResult{ResumeTime: time.Since(s.getReplacementTime())}
	if err := runProbes(probes, func(p *probe) error { return p.checkRestoredLog(ctx, target) }); err != nil {
		return nil, err
	}
	for _, p := range probes {
		result.CheckedCount += p.endOffset
		for _, sent := range p.appends {
			if !sent.isRestored {
				result.MaxLossAge = max(result.MaxLossAge, s.getDestructionTime().Sub(sent.acknowledgedTime))
			}
		}
	}
	return result, nil
}

func (p *probe) appendUntil(ctx context.Context, source *client.Client, startTime, endTime time.Time) {
	ctx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	for due := startTime; timer.WaitUntil(ctx, due) && ctx.Err() == nil; due = time.Now().Add(probeInterval) {
		key := fmt.Sprint("probe-", due.UnixNano())
		batch := client.Batch{Records: []client.Record{{Value: []byte(key)}}, IdempotencyKey: key}
		if result, err := source.AppendBatch(ctx, p.log, batch); err == nil {
			p.appends = append(p.appends, probeAppend{batch: batch, offset: result.Offset, acknowledgedTime: time.Now()})
		}
	}
}

// readLog returns the digest of the records before endOffset, and marks the appends that it finds.
func (p *probe) readLog(ctx context.Context, reader *client.Client) (digest [sha256.Size]byte, err error) {
	hash := sha256.New()
	appends := map[uint64]*probeAppend{}
	for index := range p.appends {
		appends[p.appends[index].offset] = &p.appends[index]
	}
	for position := (client.Position{}); ; {
		page, err := reader.Read(ctx, p.log, position, pageRecords)
		if err != nil {
			return digest, err
		}
		for _, record := range page.Records {
			if record.Offset < p.endOffset {
				fmt.Fprintln(hash, record.Offset, record.Timestamp.UnixNano(), len(record.Value))
				hash.Write(record.Value)
			} else if sent := appends[record.Offset]; sent != nil {
				if string(record.Value) != sent.batch.IdempotencyKey {
					return digest, fmt.Errorf("offset=%d has another record than %s", record.Offset, sent.batch.IdempotencyKey)
				}
				sent.isRestored = true
			}
		}
		if page.NextOffset >= page.EndOffset {
			return [sha256.Size]byte(hash.Sum(nil)), nil
		}
		position = client.AtOffset(page.NextOffset)
	}
}

func (p *probe) checkRestoredLog(ctx context.Context, target *client.Client) error {
	digest, err := p.readLog(ctx, target)
	switch {
	case err != nil:
		return err
	case digest != p.digest:
		return fmt.Errorf("the records before offset=%d differ", p.endOffset)
	case len(p.appends) == 0:
		return errors.New("no append was acknowledged during the final load")
	}
	for index, sent := range p.appends {
		if !sent.isRestored {
			continue
		}
		if index > 0 && !p.appends[index-1].isRestored {
			return fmt.Errorf("offset=%d is restored, but an earlier append is not", sent.offset)
		}
		var result client.AppendResult
		err := repeatUntilSuccess(ctx, func() (err error) {
			result, err = target.AppendBatch(ctx, p.log, sent.batch)
			return err
		})
		if err != nil {
			return err
		}
		if !result.Duplicate || result.Offset != sent.offset {
			return fmt.Errorf("the repeat of offset=%d got %+v", sent.offset, result)
		}
	}
	return nil
}
