// Package hugepages backs the Go heap with transparent huge pages on systems that provide them only on request.
package hugepages
