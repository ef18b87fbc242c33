// Package consistencycheck finds the logs whose replicas have diverged, by exchanging digests of what they have applied.
package consistencycheck
