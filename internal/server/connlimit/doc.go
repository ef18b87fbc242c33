// Package connlimit bounds the connections of a listener, and the bytes that they have received and whose calls have
// not finished. Beyond its budget it pauses the connections that hold most, and closes them if the excess lasts.
// Each connection also waits for package cpusched before it is read.
package connlimit
