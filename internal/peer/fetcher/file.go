package fetcher

import (
	"context"
	"errors"
	"io"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// FileFetch passes the contents that one node's Config.OpenFile returns for name to handle, in order and each part as a
// request to the disk scheduler. data is valid only during the call. It returns nil only after the whole file.
type FileFetch func(name []byte, handle func(data []byte) error) error

// FetchFiles calls use for one node with a replica of log after another, until it returns nil. Otherwise it returns
// ErrUnavailable or the error of ctx. The disk I/O of both ends has class.
func (f *Fetcher) FetchFiles(ctx context.Context, log ids.LogID, class iosched.Class, use func(FileFetch) error) error {
	return f.FetchFilesFrom(ctx, log, f.findPlacement(log).Replicas, class, use)
}

// FetchFilesFrom is FetchFiles from the given replicas of other nodes. It needs no local one.
func (f *Fetcher) FetchFilesFrom(
	ctx context.Context, log ids.LogID, replicas []ids.ReplicaID, class iosched.Class, use func(FileFetch) error,
) error {
	sources := f.iterateSources(log, Placement{Replicas: replicas})
	sources.others = nil
	return sources.tryEach(ctx, func(next *attempt) error {
		return use(func(name []byte, handle func([]byte) error) error {
			header := callHeader{Kind: transfer.RequestFile, Class: class, Log: log}
			_, err := next.Source.(*peerSource).call(next.ctx, header, name, func(data []byte) error {
				f.receivedBytes.Add(uint64(len(data)))
				return f.config.Scheduler.Run(next.ctx, class, int64(len(data)), func() error { return handle(data) })
			})
			return err
		})
	})
}

func (f *Fetcher) serveFile(stream *transport.Stream, body []byte) error {
	return f.serveCall(stream, body, func(response *transfer.Response, header callHeader, name []byte) ([]byte, error) {
		if f.config.OpenFile == nil {
			return nil, errors.ErrUnsupported
		}
		file, err := f.config.OpenFile(header.Log, name)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		read := transfer.Read{Class: header.Class, BufferBytes: transfer.MinChunkBytes, SizeBytes: transfer.MinChunkBytes}
		for isAtEnd := false; !isAtEnd && err == nil; {
			err = response.SendData(read, func(buffer []byte) ([]byte, error) {
				sizeBytes, err := file.Read(buffer)
				f.sentBytes.Add(uint64(sizeBytes))
				isAtEnd = errors.Is(err, io.EOF)
				if isAtEnd {
					err = nil
				}
				return buffer[:sizeBytes], err
			})
		}
		return nil, err
	})
}
