// Package backup tests, in virtual time, the uploads to an object store and the restores from it.
package backup
