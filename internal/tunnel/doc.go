// Package tunnel presents the caller's end of a Tunnel call as a net.Conn, for the Go client and for forwarding nodes.
package tunnel
