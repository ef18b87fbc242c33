package migrate

import (
	"fmt"
	"path/filepath"

	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// version1StampLayout is the stamp of v0.1.0, which describes only identity.json.
const version1StampLayout = "v1 inode=%d ctime=%d\n"

// ConvertDirectory converts a stamp of v0.1.0, and keeps every sign of a restore: a file that the new stamp omits, or a
// stamp that it cannot read, is evidence for datadir.Directory.CheckRollback.
//
// v0.1.0 records no clean stop, so a restore in place leaves the same files as a change of their owner or mode.
// isTrusted is the operator's statement that the directory was not restored. It has no effect on a later stamp.
func ConvertDirectory(directory *datadir.Directory, diskID string, isTrusted bool) error {
	stamp, stampInfo, err := directory.LoadStamp()
	var inode uint64
	var changeTimeNanos int64
	if err == nil {
		_, err = fmt.Sscanf(stamp, version1StampLayout, &inode, &changeTimeNanos)
	}
	if err != nil {
		return nil
	}
	err = directory.SavePartialStamp(diskID, func(name string, info vfs.FileInfo) bool {
		if name == datadir.IdentityFileName {
			return info.Inode == inode && (isTrusted || info.ChangeTimeNanos == changeTimeNanos)
		}
		// v0.1.0 wrote its stamp before it created the WAL, and v0.2.0 replaces the metadata before the stamp.
		return isTrusted || filepath.Base(name) == datadir.WALMetadataFileName || info.ChangeTimeNanos <= stampInfo.ModifyTimeNanos
	})
	if err != nil {
		return fmt.Errorf("convert the stamp of v0.1.0: %w", err)
	}
	return nil
}
