// Package docs keeps the reference pages in the directory docs in step with the code. Its tests fail when a
// page is out of date, and `go test ./test/docs -update` rewrites the generated parts.
package docs
