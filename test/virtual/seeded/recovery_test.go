package seeded

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// forceRecovery recovers a log while its majority is stopped or only cut off. That majority returns with its data.
func (s *scenario) forceRecovery() {
	s.restoreHealth()
	log := s.drawLog()
	majority, minority := s.drawMajority(s.shuffleNodes(s.FindReplicas(log.name)))
	require.NoError(s.t, s.endPeriod(log, time.Minute), "read %s", log.name)
	isMajorityStopped := s.drawBool()
	if isMajorityStopped {
		s.crashNodes(majority...)
	} else {
		s.isolateNodes(majority)
	}
	s.sleepBetween(time.Second, 2*time.Second)
	s.requestRecovery(minority[0], catalogLogName)
	response := s.requestRecovery(minority[0], log.name)
	recovery := &forcedChange{keptOffset: response.GetNextOffset(), recoveryTime: s.getTime(), trimmedOffset: log.maxFirstOffset}
	// A former majority serves until it meets the recovered log, so no promise holds while it may be running.
	hasSingleHistory := isMajorityStopped && response.GetRecovered()
	if hasSingleHistory {
		s.beginPeriod(log, recovery)
	}
	s.sleepBetween(0, time.Second)
	s.restoreHealth()
	if !hasSingleHistory {
		s.beginPeriod(log, recovery)
	}
}

// forceDeletion deletes a log by force, while its majority is stopped, cut off or healthy, and creates it again.
func (s *scenario) forceDeletion() {
	s.restoreHealth()
	log := s.drawLog()
	former := s.describeSettledLog(log)
	majority, minority := s.drawMajority(s.shuffleNodes(s.ListReplicas(former)))
	require.NoError(s.t, s.endPeriod(log, time.Minute), "read %s", log.name)
	drawElement(s.random, func() { s.crashNodes(majority...) }, func() { s.isolateNodes(majority) }, func() {})()
	s.sleepBetween(time.Second, 2*time.Second)
	s.requestRecovery(minority[0], catalogLogName)
	change := &forcedChange{trimmedOffset: log.maxFirstOffset}
	s.replaceLog(minority[0], log, &weirv1.DeleteLogRequest{Name: log.name, LogId: former.Id, Force: true})
	s.restoreHealth()
	s.beginPeriod(log, change)
}

// missingKeysPattern matches the refusal of a survivor without some key files, and captures its name.
var missingKeysPattern = regexp.MustCompile(`the records on (\S+) could not be verified .* lacks idempotency keys`)

// requestRecovery returns nil if the node refuses, as it must for a log that has its majority.
func (s *scenario) requestRecovery(node *virtual.Node, logName string) *weirv1.RecoverLogResponse {
	response, _ := s.recoverLog(node, logName, "") // The error is logged.
	return response
}

// recoverLog lets the node choose the survivor if fromNode is empty.
func (s *scenario) recoverLog(node *virtual.Node, logName, fromNode string) (*weirv1.RecoverLogResponse, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	startTime := s.getTime()
	response, err := node.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: logName, Confirm: true, FromNode: fromNode})
	// The operator accepts the loss, and repeatKeys checks that no key of its own is among it.
	if match := missingKeysPattern.FindStringSubmatch(fmt.Sprint(err)); match != nil {
		s.logEvent("accepts a recovery without some key files", "log", logName, "error", err)
		response, err = node.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: logName, Confirm: true, FromNode: match[1]})
	}
	s.recordRecoveryCall(logName, startTime)
	s.logEvent("has requested a recovery", "log", logName, "node", node.Name, "from_node", fromNode, "response", response, "error", err)
	return response, err
}

// exportArchive records the contents of an archive and deletes it, which the cluster needs to be healthy again.
func (s *scenario) exportArchive(ctx context.Context, archive *weirv1.Archive) error {
	admin := s.members[0].Admin
	request := &weirv1.ReadArchiveRequest{Node: archive.Node, Id: archive.Id, IncludeUnverified: s.hasDamagedDisk}
	if strings.Contains(archive.Error, "still only in the object store") {
		return errors.New(archive.Error)
	}
	// The manifest of a deleted archive reappears with an error if it is damaged.
	for archive.Error == "" {
		page, err := admin.ReadArchive(ctx, request)
		if err != nil {
			return err
		}
		if len(page.Records) == 0 {
			break
		}
		for _, record := range page.Records {
			s.isArchived[s.history.IdentifyValue(record.Value)] = true
			request.From = record.Offset + 1
		}
	}
	s.logEvent("has exported", "archive", archive)
	s.archives = append(s.archives, archive)
	_, err := admin.DeleteArchive(ctx, &weirv1.DeleteArchiveRequest{Node: archive.Node, Id: archive.Id})
	return err
}
