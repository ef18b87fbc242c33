// Package paths tests, in virtual time, how clients reach a log's leader when it changes or when their links fail.
package paths
