package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/server/admin"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func newArchiveCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("archive", "Manage the records that a forced recovery or deletion removed from their logs",
		newArchiveListCommand(options), newArchiveExportCommand(options), newArchiveDeleteCommand(options))
}

func addDataDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("data-dir", "", "read the data directory of a stopped node instead of the cluster")
}

func openArchives(dataDirectory string) (*archive.Directory, error) {
	if _, err := vfs.OS.Stat(dataDirectory); err != nil {
		return nil, err
	}
	return archive.OpenDirectory(vfs.NewInspectionFS(vfs.OS), filepath.Join(dataDirectory, archive.DirectoryName))
}

// listArchives returns the archives of the reachable nodes of status.
func listArchives(status *weirv1.GetStatusResponse) (archives []*weirv1.Archive) {
	for _, member := range status.Nodes {
		archives = append(archives, member.Archives...)
	}
	return archives
}

// checkArchivesComplete fails if the cluster may have archives that status omits.
func checkArchivesComplete(status *weirv1.GetStatusResponse) error {
	var unreachableNames []string
	for _, member := range status.Nodes {
		if member.ArchivesPending {
			return fmt.Errorf("the list of archives may be incomplete: %s may have records that await one", member.Node.GetName())
		}
		if !member.Reachable {
			unreachableNames = append(unreachableNames, member.Node.GetName())
		}
	}
	if len(unreachableNames) > 0 {
		return fmt.Errorf("the list of archives may be incomplete: no answer from %s", strings.Join(unreachableNames, ", "))
	}
	if status.CatalogLeader == "" {
		return errors.New("the list of archives may be incomplete: without the catalog's leader, the server may not know every node")
	}
	return nil
}

func findArchive(ctx context.Context, service weirv1.AdminServiceClient, id string) (*weirv1.Archive, error) {
	status, err := service.GetStatus(ctx, &weirv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	archives := listArchives(status)
	index := slices.IndexFunc(archives, func(candidate *weirv1.Archive) bool { return candidate.Id == id })
	if index < 0 {
		if err := checkArchivesComplete(status); err != nil {
			return nil, fmt.Errorf("no reachable node has archive %q, but %w", id, err)
		}
		return nil, fmt.Errorf("no reachable node has archive %q; see 'weir archive list'", id)
	}
	return archives[index], nil
}

func newArchiveListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List archives; fails if the list may be incomplete", Args: cobra.NoArgs}
	dataDirectory := addDataDirectoryFlag(command)
	return options.setAdminAction(command, defaultCallTimeout,
		func(ctx context.Context, service weirv1.AdminServiceClient, _ []string) error {
			if *dataDirectory == "" {
				status, err := service.GetStatus(ctx, &weirv1.GetStatusRequest{})
				if err != nil {
					return err
				}
				return errors.Join(options.printArchives(command, listArchives(status)), checkArchivesComplete(status))
			}
			directory, err := openArchives(*dataDirectory)
			if err != nil {
				return err
			}
			return options.printArchives(command, admin.ListArchives(directory, ""))
		})
}

func (o *globalOptions) printArchives(command *cobra.Command, archives []*weirv1.Archive) error {
	objects := []any{}
	for _, archived := range archives {
		objects = append(objects, convertMessage(archived.ProtoReflect()))
	}
	return o.printResult(command, map[string]any{"archives": objects}, func(text *textOutput) {
		text.addRow("ARCHIVE", "NODE", "LOG", "CAUSE", "FIRST OFFSET", "NEXT OFFSET", "ERROR")
		for _, archived := range archives {
			text.addRow(archived.Id, formatOptional(archived.Node), formatOptional(archived.Log),
				formatOptional(archived.Cause), archived.FirstOffset, archived.NextOffset, formatOptional(archived.Error))
		}
	})
}

func newArchiveExportCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "export ID", Short: "Print the records of an archive, as 'weir read --json' does", Args: cobra.ExactArgs(1),
	}
	dataDirectory := addDataDirectoryFlag(command)
	firstOffset := command.Flags().Uint64("from", 0, "skip the records below this offset")
	printsCursors := command.Flags().Bool("cursors", false, "print the replica's cursors instead of its records")
	includesUnverified := command.Flags().Bool("unverified", false,
		"also print the records after damage, which may not be records of the log")
	return options.setAdminAction(command, 0,
		func(ctx context.Context, service weirv1.AdminServiceClient, arguments []string) error {
			request := &weirv1.ReadArchiveRequest{Id: arguments[0], IncludeUnverified: *includesUnverified}
			readPage, err := openArchive(ctx, service, *dataDirectory, request)
			if err != nil {
				return err
			}
			if *printsCursors {
				return exportCursors(command, readPage)
			}
			return exportRecords(command, *firstOffset, readPage)
		})
}

var errUnreadableTail = errors.New("the archive may lack later records: unreadable data follows its last record, " +
	"which may be damage or a torn write; compare it with the archives of the other replicas")

type archivePageReader func(from uint64) (*weirv1.ReadArchiveResponse, error)

// openArchive reads the archive request.Id from dataDirectory or, if that is empty, from the cluster. The result owns request.
func openArchive(
	ctx context.Context, service weirv1.AdminServiceClient, dataDirectory string, request *weirv1.ReadArchiveRequest,
) (archivePageReader, error) {
	if dataDirectory != "" {
		directory, err := openArchives(dataDirectory)
		return func(from uint64) (*weirv1.ReadArchiveResponse, error) {
			request.From = from
			return admin.ReadArchivePage(directory, request)
		}, err
	}
	found, err := findArchive(ctx, service, request.Id)
	return func(from uint64) (*weirv1.ReadArchiveResponse, error) {
		request.Node, request.From = found.Node, from
		return service.ReadArchive(ctx, request)
	}, err
}

// exportCursors prints one object with the offset of each cursor. It reads no record, since those may be damaged.
func exportCursors(command *cobra.Command, readPage archivePageReader) error {
	page, err := readPage(math.MaxUint64)
	if err != nil {
		return err
	}
	cursors := map[string]uint64{} // A nil map would be encoded as null.
	maps.Copy(cursors, page.Cursors)
	return json.NewEncoder(command.OutOrStdout()).Encode(cursors)
}

// exportRecords prints the pages that readPage returns, until one is empty. Its error names the offsets of all gaps, and
// an unreadable tail.
func exportRecords(command *cobra.Command, from uint64, readPage archivePageReader) error {
	output := bufio.NewWriter(command.OutOrStdout())
	encoder := json.NewEncoder(output)
	var gaps []string
	for {
		page, err := readPage(from)
		records := page.GetRecords()
		if count := page.GetMissingOffsetCount(); count > 0 && len(records) > 0 {
			gaps = append(gaps, fmt.Sprintf("%d to %d", records[0].Offset-count, records[0].Offset-1))
		}
		for _, stored := range records {
			_ = encoder.Encode(newRecordJSON(convertStoredRecord(stored))) // Flush returns the first error.
			from = stored.Offset + 1
		}
		err = errors.Join(err, output.Flush())
		if err == nil && len(records) > 0 {
			continue
		}
		if page.GetHasUnreadableTail() {
			err = errors.Join(errUnreadableTail, err)
		}
		if len(gaps) > 0 {
			err = errors.Join(fmt.Errorf("the archive lacks offsets %s", strings.Join(gaps, ", ")), err)
		}
		return err
	}
}

func convertStoredRecord(stored *weirv1.StoredRecord) *client.StoredRecord {
	converted := client.Record{Key: stored.Key, Value: stored.Value, NullValue: stored.GetNullValue()}
	for _, header := range stored.Headers {
		converted.Headers = append(converted.Headers, client.Header{Key: header.Key, Value: header.Value})
	}
	result := &client.StoredRecord{Record: converted, Offset: stored.Offset, Timestamp: time.Unix(0, stored.TimestampUnixNanos)}
	if stored.ProducerTimestampUnixMillis != nil {
		result.ProducerTimestamp, result.HasProducerTimestamp = time.UnixMilli(*stored.ProducerTimestampUnixMillis), true
	}
	return result
}

func newArchiveDeleteCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "delete ID --yes", Short: "Delete an archive", Args: cobra.ExactArgs(1)}
	isConfirmed := command.Flags().Bool("yes", false, "confirm the deletion")
	return options.setAdminAction(command, defaultCallTimeout,
		func(ctx context.Context, service weirv1.AdminServiceClient, arguments []string) error {
			found, err := findArchive(ctx, service, arguments[0])
			if err != nil {
				return err
			}
			if !*isConfirmed {
				return fmt.Errorf("deleting archive %s destroys %d records of log %q: repeat the command with --yes to confirm",
					found.Id, found.NextOffset-found.FirstOffset-found.SkippedOffsetCount, found.Log)
			}
			_, err = service.DeleteArchive(ctx, &weirv1.DeleteArchiveRequest{Node: found.Node, Id: found.Id})
			if err != nil {
				return err
			}
			return options.printMessage(command, map[string]string{"deleted": found.Id}, "deleted archive %s", found.Id)
		})
}
