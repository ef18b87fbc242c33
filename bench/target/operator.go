//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	namesPerCall   = 20_000
	pollInterval   = 250 * time.Millisecond
	statusTimeout  = 5 * time.Second
	slowFsyncDelay = 200 * time.Millisecond
)

// observations is the operator's result.
type observations struct {
	Statuses []statusSample
	// VerifyError is that of "weir verify" after the verified load.
	VerifyError string
	Restore     *restoreResult
}

// statusSample is one answer to "weir status".
type statusSample struct {
	// Offset is the time since the start of the load.
	Offset                                        time.Duration
	UnavailableCount, NoSpareCount, DegradedCount uint32
	MinHistoryCopies                              uint32
	Problems                                      []string
}

func formatLogName(index int) string { return fmt.Sprint("bench-", index) }

// runOperator founds the cluster, slows a node, watches the status, and restores the cluster after its destruction.
func (s *scenario) runOperator(ctx context.Context) (err error) {
	if !timer.WaitUntil(ctx, s.startTime) {
		return ctx.Err()
	}
	admin, err := s.foundCluster(ctx, "operator")
	if err != nil {
		return err
	}
	defer admin.Close()
	if err := s.createLogs(ctx, admin); err != nil {
		return err
	}
	var result observations
	defer func() { err = errors.Join(err, s.writeResult("operator", &result)) }()
	statuses := make(chan []statusSample, 1)
	go func() { statuses <- s.sampleStatus(ctx, admin) }()
	newFaultAction := func(arguments ...string) func() error {
		return func() error {
			_, err := s.runAdminCommand(ctx, append([]string{"fault", "--node=" + formatNodeName(slowNodeIndex)}, arguments...)...)
			return err
		}
	}
	err = runSteps(ctx,
		step{s.getStartTime(phaseSlowNode), newFaultAction("set", fmt.Sprint("--fsync-delay=", slowFsyncDelay))},
		step{s.getStartTime(phaseRepair), newFaultAction("clear")})
	if err != nil {
		return err
	}
	result.Statuses = <-statuses
	timeout := time.Until(s.getFinalLoadTime().Add(-generatorLead))
	if output, err := s.runAdminCommand(ctx, "verify", fmt.Sprint("--timeout=", timeout)); err != nil {
		result.VerifyError = fmt.Sprintf("%v %.500s", err, output)
	}
	result.Restore, err = s.measureRestore(ctx, admin)
	return err
}

// repeatUntilSuccess returns the last error of call if ctx ends first.
func repeatUntilSuccess(ctx context.Context, call func() error) error {
	for {
		err := call()
		if err == nil || !timer.WaitUntil(ctx, time.Now().Add(pollInterval)) {
			return err
		}
	}
}

// foundCluster returns a client with all rights, once every node has joined.
func (s *scenario) foundCluster(ctx context.Context, tokenName string) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, s.preparation)
	defer cancel()
	err := repeatUntilSuccess(ctx, func() error {
		_, err := s.runAdminCommand(ctx, "cluster", "init", "--servers="+s.listAddresses()[0])
		return err
	})
	if err != nil {
		return nil, err
	}
	token, err := s.createToken(ctx, tokenName, "admin", "append", "read")
	if err != nil {
		return nil, err
	}
	admin, err := client.New(s.listAddresses(), client.WithAuthorityFile(s.getSecretPath("ca.crt")), client.WithToken(token),
		client.WithRequestTimeout(s.preparation))
	if err != nil {
		return nil, err
	}
	err = repeatUntilSuccess(ctx, func() error {
		response, err := admin.Admin().ListNodes(ctx, &weirv1.ListNodesRequest{})
		if err == nil && len(response.Nodes) < len(s.nodeHosts) {
			err = fmt.Errorf("%d of %d nodes have joined", len(response.Nodes), len(s.nodeHosts))
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, admin.Close())
	}
	return admin, nil
}

func (s *scenario) createLogs(ctx context.Context, admin *client.Client) error {
	ctx, cancel := context.WithDeadline(ctx, s.startTime.Add(s.preparation))
	defer cancel()
	var names []string
	for index := range s.logCount {
		names = append(names, formatLogName(index))
	}
	for chunk := range slices.Chunk(names, namesPerCall) {
		if _, err := admin.Admin().CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: chunk, ReplicaCount: 3}); err != nil {
			return fmt.Errorf("create the logs within -preparation=%v: %w", s.preparation, err)
		}
	}
	return nil
}

// sampleStatus asks about once a second until the verified load ends, and omits the calls that fail.
func (s *scenario) sampleStatus(ctx context.Context, admin *client.Client) (samples []statusSample) {
	for due := s.getStartTime(0); due.Before(s.getStartTime(phaseCount)) && timer.WaitUntil(ctx, due); {
		due = time.Now().Add(time.Second)
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := admin.Admin().GetStatus(callContext, &weirv1.GetStatusRequest{})
		cancel()
		if err != nil {
			continue
		}
		sample := statusSample{
			Offset: time.Since(s.getStartTime(0)), UnavailableCount: status.UnavailableLogCount, NoSpareCount: status.NoSpareLogCount,
			DegradedCount: status.DegradedLogCount, MinHistoryCopies: status.MinHistoryCopies,
		}
		for _, problem := range status.Problems {
			sample.Problems = append(sample.Problems, problem.Message)
		}
		samples = append(samples, sample)
	}
	return samples
}
