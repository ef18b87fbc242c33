package loadgen

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

const logsPerCreateCall = 5000

// Target creates and reads the logs of the system under load. Each call outlasts an outage of up to a minute.
type Target interface {
	// CreateLogs creates the absent logs. It is called once per replica count, before the other methods.
	CreateLogs(ctx context.Context, names []string, replicaCount int, settings *weirv1.LogSettings) error
	// FetchEndOffset also waits for the log's leader.
	FetchEndOffset(ctx context.Context, log string) (uint64, error)
	// ReadPage returns the records from offset. If retention has removed that offset, it returns only FirstOffset.
	ReadPage(ctx context.Context, log string, offset uint64) (client.Page, error)
}

// clientTarget is a weir cluster, reached through the Go client.
type clientTarget struct{ client *client.Client }

// CreateLogs ignores a missing admin right, because the logs may exist already.
func (t clientTarget) CreateLogs(
	ctx context.Context, names []string, replicaCount int, settings *weirv1.LogSettings,
) error {
	for chunk := range slices.Chunk(names, logsPerCreateCall) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := t.client.Admin().CreateLogs(ctx, &weirv1.CreateLogsRequest{
			Names: chunk, ReplicaCount: uint32(replicaCount), Settings: settings, IfAbsent: true,
		})
		cancel()
		if err != nil && status.Code(err) != codes.PermissionDenied {
			return fmt.Errorf("create logs: %s", status.Convert(err).Message())
		}
	}
	return nil
}

// FetchEndOffset makes the client learn the log's route.
func (t clientTarget) FetchEndOffset(ctx context.Context, log string) (uint64, error) {
	page, err := readPage(ctx, t.client, log, client.Position{}, 1)
	return page.EndOffset, err
}

func (t clientTarget) ReadPage(ctx context.Context, log string, offset uint64) (client.Page, error) {
	page, err := readPage(ctx, t.client, log, client.AtOffset(offset), verifyPageRecords)
	refusal, isRefusal := errors.AsType[*client.Error](err)
	if isRefusal && errors.Is(err, client.ErrOffsetOutOfRange) && refusal.FirstOffset > offset {
		return client.Page{FirstOffset: refusal.FirstOffset}, nil
	}
	return page, err
}
