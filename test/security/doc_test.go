// Package security_test checks TLS, tokens and rights end to end, on loopback clusters that it starts.
//
// The endpoint tests list the gRPC methods by reflection and the HTTP routes from the server, and fail for
// an endpoint whose expected access is not stated in endpoints_test.go.
package security_test
