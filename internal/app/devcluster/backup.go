package devcluster

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

// BackupURL returns the URL of Options.BackupDirectory.
func (c *Cluster) BackupURL() string {
	path := c.options.BackupDirectory
	if !filepath.IsAbs(path) {
		path = filepath.Join(c.options.Directory, path)
	}
	return (&url.URL{Scheme: "file", Path: path}).String()
}

// getBackupKeyPath returns "" if the cluster needs no key of its own.
func (c *Cluster) getBackupKeyPath() string {
	if c.options.BackupDirectory == "" || !c.options.Secure {
		return ""
	}
	return filepath.Join(c.options.Directory, "backup.key")
}

// listBackupArguments precedes Options.NodeArguments, which may name another key file.
func (c *Cluster) listBackupArguments() (arguments []string) {
	if c.options.BackupDirectory != "" {
		arguments = append(arguments, "--object-store="+c.BackupURL())
	}
	if path := c.getBackupKeyPath(); path != "" {
		arguments = append(arguments, "--object-store-key-file="+path)
	}
	return arguments
}

func (c *Cluster) createBackupKey() error {
	path := c.getBackupKeyPath()
	if _, err := os.Stat(path); path == "" || !errors.Is(err, fs.ErrNotExist) {
		return nil // The node reports any other error.
	}
	return os.WriteFile(path, []byte(ids.GenerateHexID(envelope.KeyBytes)+"\n"), 0o600)
}
