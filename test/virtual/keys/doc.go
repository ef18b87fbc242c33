// Package keys tests idempotency keys that are only in key files, on whole clusters in virtual time.
package keys
