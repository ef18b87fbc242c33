package config

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// NoObjectStore is the URL that turns a node's uploads off, and lets its retention remove records that are not uploaded.
const NoObjectStore = "none"

// DefaultRestoreWindow is the default of ObjectStore.RestoreWindow.
const DefaultRestoreWindow = 7 * 24 * time.Hour

// ObjectStore holds the settings of the backup.
type ObjectStore struct {
	URL             string
	Endpoint        string
	KeyFile         string
	AllowsPlaintext bool
	RestoreWindow   time.Duration
}

func (s *ObjectStore) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.URL, "object-store", "",
		"`URL` of the backup: s3://BUCKET/PREFIX, file:///DIRECTORY, or none to end the backup of a cluster")
	flags.StringVar(&s.Endpoint, "object-store-endpoint", "", "`URL` of an S3-compatible server (default: AWS)")
	flags.StringVar(&s.KeyFile, "object-store-key-file", "",
		"`file` with a key of 64 hexadecimal digits on each line; the first encrypts new objects")
	flags.DurationVar(&s.RestoreWindow, "restore-window", DefaultRestoreWindow,
		"how long the object store keeps deleted logs and expired records, at least 1h; give all nodes the same")
	flags.BoolVar(&s.AllowsPlaintext, "object-store-plaintext", false,
		"allow unencrypted objects on a node with --certs-dir or --object-store-key-file")
}

// IsEnabled reports whether the node uploads.
func (s *ObjectStore) IsEnabled() bool { return s.URL != "" && s.URL != NoObjectStore }

func (s *ObjectStore) validate() error {
	if !s.IsEnabled() {
		return nil
	}
	if s.RestoreWindow < time.Hour {
		return fmt.Errorf("restore-window is %s, expected at least 1h", s.RestoreWindow)
	}
	if _, err := objectstore.ParseLocation(s.URL, s.Endpoint); err != nil {
		return fmt.Errorf("object-store: %w", err)
	}
	return nil
}
