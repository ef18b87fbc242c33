// Package security issues and loads certificates, identifies callers and decides what they may do.
//
// There are two kinds of credential. A node certificate is signed by the cluster's CA and has the
// organizational unit NodeOrganizationalUnit; it may do everything. A token is a random secret whose hash
// and grants are in the catalog; it never reaches the peer port or the node-to-node service. A call that
// carries both has only the token's rights, which is how a forwarded call keeps its caller's rights.
//
// policy.go holds the rule of every gRPC method and HTTP route. What it does not list is closed to ordinary
// tokens, so a new endpoint is never open by omission.
//
// No error or log message contains a secret, its hash or a private key.
//
// All types are safe for concurrent use. The only goroutine is the one that runs Certificates.Watch.
package security
