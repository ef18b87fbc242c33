package daemon

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/backup"
)

// newStoreOpener fails for the mistakes that it can find without a request, because the store must not delay a start.
func newStoreOpener(ctx context.Context, host Host, settings config.Node) (opener *backup.StoreOpener, err error) {
	store := settings.ObjectStore
	opener = &backup.StoreOpener{
		IsDisabled: store.URL == config.NoObjectStore, Endpoint: store.Endpoint, FS: host.FS, Network: host.Network, AWS: host.AWS,
		AllowsPlaintext: store.AllowsPlaintext || (store.KeyFile == "" && settings.CertificateDirectory == ""),
		RestoreWindow:   store.RestoreWindow, MaxRequests: host.Descriptors.ObjectStoreRequests,
	}
	if store.KeyFile != "" {
		opener.Keyring, err = backup.LoadKeyring(store.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("--object-store-key-file: %w", err)
		}
	}
	if store.IsEnabled() {
		opener.URL = store.URL
		if err := opener.CheckSettings(ctx); err != nil {
			return nil, fmt.Errorf("--object-store: %w", err)
		}
	}
	return opener, nil
}
