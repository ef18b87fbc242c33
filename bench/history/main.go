//go:build linux

// Command history gives one node the segment count of a long history, and checks its restart, lookups and appends. Run it in the
// repository's root. See bench/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/saltmarsh/weir/client"
)

const (
	// fillRate is the number of appends a second, each of which fills a segment.
	fillRate = 4000
	// Each limit is a target of the product.
	maxRestartTime, maxLookupTime, maxBlockedTime = 2 * time.Second, time.Second, time.Second
	maxP99Milliseconds                            = 50
	concurrentLookupCount                         = 12
)

func main() {
	segmentCount := pflag.Int("segments", 1_000_000, "segments of the log")
	localCount := pflag.Int("local-segments", 250_000, "least segments that stay on the disk; 17 TB have 250,000")
	directory := pflag.String("directory", os.TempDir(), "parent of the data directory")
	port := pflag.Int("port", 7400, "first of three ports")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runChecks(ctx, *directory, *port, *segmentCount, *localCount)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runChecks(ctx context.Context, directory string, port, segmentCount, localCount int) error {
	n, err := createNode(ctx, directory, port, localCount*segmentStreamBytes)
	if err != nil {
		return err
	}
	defer n.remove()
	if err := fillLogs(ctx, n, segmentCount); err != nil {
		return err
	}
	var errs []error
	for _, check := range []func(context.Context, *node) error{checkRestart, checkAppends, checkLookup, checkConcurrentLookups, checkAppends} {
		errs = append(errs, check(ctx, n))
	}
	actualCount := len(n.listStoreFiles("*.seg"))
	fmt.Printf("%d local segments\n", actualCount)
	if actualCount < localCount {
		errs = append(errs, fmt.Errorf("the node has %d local segments, expected at least %d", actualCount, localCount))
	}
	_, err = n.runCommand(ctx, "verify")
	return errors.Join(append(errs, err)...)
}

func fillLogs(ctx context.Context, n *node, segmentCount int) error {
	for _, log := range []string{"large-0", "small"} {
		if _, err := n.runCommand(ctx, "log", "create", log, "--replicas", 1); err != nil {
			return err
		} else if _, err := n.client.Append(ctx, log, client.Record{Key: []byte("oldest"), Value: []byte("first")}); err != nil {
			return err
		}
	}
	for actualCount := 0; actualCount < segmentCount; {
		duration := time.Duration(min((segmentCount-actualCount)/fillRate+1, 20)) * time.Second
		report, err := n.runLoad(ctx, "large-", 1, fillRate, duration, "--keys", 1_000_000_000, "--record-bytes", minSegmentBytes)
		if err != nil {
			return err
		}
		actualCount += report.Acknowledged
		fmt.Printf("%d segments: %+v\n", actualCount, report)
		if report.Acknowledged < report.Offered {
			return fmt.Errorf("the appends of the history had %+v, expected no miss", report)
		}
	}
	return nil
}

func checkLimit(name string, actual, limit time.Duration) error {
	fmt.Printf("%s: %v\n", name, actual.Round(time.Millisecond))
	if actual > limit {
		return fmt.Errorf("%s took %v, expected at most %v", name, actual, limit)
	}
	return nil
}

func checkRestart(ctx context.Context, n *node) error {
	n.kill()
	startTime := time.Now()
	if err := n.start(); err != nil {
		return err
	}
	err := repeatUntilSuccess(ctx, func() error {
		_, err := n.client.Append(ctx, "large-0", client.Record{Value: []byte("after the restart")})
		return err
	})
	return errors.Join(err, checkLimit("first append after a kill", time.Since(startTime), maxRestartTime))
}

func checkAppends(ctx context.Context, n *node) error {
	report, err := n.runLoad(ctx, "other-", 10, 2000, 5*time.Second)
	fmt.Printf("appends to other logs: %+v\n", report)
	if err == nil && (report.Acknowledged < report.Offered || report.P99Milliseconds > maxP99Milliseconds) {
		err = fmt.Errorf("appends to other logs had %+v, expected no miss and a p99 of at most %d ms", report, maxP99Milliseconds)
	}
	return err
}

func checkLookup(ctx context.Context, n *node) error {
	if err := n.dropPageCache(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	startTime := time.Now()
	found, err := n.client.LookupKey(ctx, "large-0", []byte("oldest"), 10)
	limitErr := errors.Join(checkLimit("cold lookup of the oldest key", time.Since(startTime), maxLookupTime), n.dropPageCache())
	startTime = time.Now()
	absent, absentErr := n.client.LookupKey(ctx, "large-0", []byte("absent"), 10)
	limitErr = errors.Join(limitErr, checkLimit("cold lookup of an absent key", time.Since(startTime), maxLookupTime))
	if err == nil && (len(found) != 1 || found[0].Offset != 0 || len(absent) > 0) {
		err = fmt.Errorf("wrong answer: oldest=%v absent=%v", found, absent)
	}
	return errors.Join(err, absentErr, limitErr)
}

func checkConcurrentLookups(ctx context.Context, n *node) error {
	if err := n.dropPageCache(); err != nil {
		return err
	}
	lookupContext, cancel := context.WithTimeout(ctx, maxLookupTime)
	defer cancel()
	var lookups sync.WaitGroup
	defer lookups.Wait()
	for number := range concurrentLookupCount {
		lookups.Go(func() {
			for lookupContext.Err() == nil {
				_, _ = n.client.LookupKey(lookupContext, "large-0", fmt.Append(nil, "absent-", number), 1) // It may reach its deadline.
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	startTime := time.Now()
	_, err := n.client.Read(ctx, "small", client.AtOffset(0), 1)
	return errors.Join(err, checkLimit("read of another log beside the lookups", time.Since(startTime), maxBlockedTime))
}
