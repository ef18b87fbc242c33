package datadir

import (
	"fmt"
	"path/filepath"
	"strings"
)

// CheckNodeFiles fails if diskID has lost its subdirectory, or a WAL that the stamp or a clean stop has recorded. An empty WAL would
// take its place, and vote like a new one. Without either file, CheckRollback finds evidence. It precedes that, which may remove them.
func (d *Directory) CheckNodeFiles(diskID string) error {
	if d.IsNodeMissing(diskID) {
		return fmt.Errorf("%s is missing", d.GetNodePath(diskID))
	}
	// CheckRollback reports a failure.
	if files, err := d.listStampedFiles(diskID); err == nil && len(listMetadataLines(files)) == 0 {
		name := filepath.Join(nodeDirectoryPrefix+diskID, walDirectoryName, WALMetadataFileName)
		stamp, _ := d.readFile(stampFileName)
		stop, isValid := d.loadCleanStop()
		if strings.Contains(string(stamp), name) || (isValid && stop.diskID == diskID) {
			return fmt.Errorf("%s is missing", d.JoinPath(name))
		}
	}
	return nil
}

// RollbackCheck is the result of CheckRollback.
type RollbackCheck struct {
	// Evidence says why the WAL may be an old copy. It is nil if the files show no sign of that.
	Evidence error
	// CleanStopPosition is the position of the last clean stop, or 0. A WAL that ends elsewhere may be a copy.
	CleanStopPosition uint64
}

// CheckRollback examines the files of diskID before its WAL is opened. Writes to the WAL erase the evidence, so
// CheckRollback removes the stamp if it finds any: every later call then finds evidence too, until SaveStamp.
func (d *Directory) CheckRollback(diskID string) (RollbackCheck, error) {
	check := d.examineFiles(diskID)
	if check.Evidence == nil {
		return check, nil
	}
	return check, d.markRollbackPossible()
}

func (d *Directory) examineFiles(diskID string) RollbackCheck {
	stop, isValid := d.loadCleanStop()
	if !isValid {
		return RollbackCheck{Evidence: d.checkStamp(diskID)}
	}
	path := d.JoinPath(cleanStopFileName)
	info, err := d.fileSystem.Stat(path)
	check := RollbackCheck{CleanStopPosition: stop.walPosition}
	switch {
	case err != nil:
		check.Evidence = err
	case stop.diskID != diskID || stop.inode != info.Inode || stop.birthTimeNanos != info.BirthTimeNanos:
		check.Evidence = fmt.Errorf("%s is not the file that the last stop of disk %s created", path, diskID)
	case info.BirthTimeNanos == 0:
		// Inode numbers are reused, so without a birth time the file may still be a copy.
		check.Evidence = d.checkStamp(diskID)
	}
	return check
}

func (d *Directory) markRollbackPossible() error {
	if err := d.removeFile(stampFileName); err != nil {
		return err
	}
	return d.RemoveCleanStop()
}
