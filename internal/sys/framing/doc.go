// Package framing carries the messages of one gRPC stream between the HTTP/2 frames of its connection. gRPC passes
// each message through a writer and a reader goroutine, and a wake-up of a thread costs more than an append. A framed
// message is written by its sender, and handled on the goroutine that reads the socket.
//
// The stream itself remains a gRPC call, which provides authentication, limits, cancellation and the final status.
//
// A message has the header of an HTTP/2 extension frame: a length of 0, the type frameType, Version in place of the
// flags, and the payload's length in place of the stream ID. A message without payload is thus a valid frame, which an
// HTTP/2 proxy drops. The server offers framing with such a message, and a client that gets none uses only gRPC.
//
// Messages are outside HTTP/2's flow control. A Handler that blocks stops the whole connection, and TCP the sender.
package framing
