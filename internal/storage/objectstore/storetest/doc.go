// Package storetest has the tests that every objectstore.Store must pass, a proxy that injects faults into S3 requests,
// and an in-memory S3 server. test/acceptance/objectstore runs the same tests against SeaweedFS.
package storetest
