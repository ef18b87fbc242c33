package datadir

import "fmt"

// computeStamp describes the identity file in terms that no file-level copy preserves.
func (d *Directory) computeStamp() (string, error) {
	info, err := d.fileSystem.Stat(d.JoinPath(IdentityFileName))
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("v1 inode=%d ctime=%d\n", info.Inode, info.ChangeTimeNanos), nil
}

// SaveStamp ends the suspicion of the directory.
func (d *Directory) SaveStamp() error {
	stamp, err := d.computeStamp()
	if err != nil {
		return err
	}
	return d.replaceFile(stampFileName, []byte(stamp))
}

// IsSuspect reports whether the directory may have been copied or overwritten since SaveStamp.
func (d *Directory) IsSuspect() bool {
	actual, statErr := d.computeStamp()
	expected, readErr := d.readFile(stampFileName)
	return statErr != nil || readErr != nil || actual != string(expected)
}
