# Security

## Who may found a cluster

Before `weir cluster init` there is no token, and the first caller gets the admin token.

| Option | Verdict |
|---|---|
| Anyone, until the cluster exists | A race with the rest of the network. |
| A bootstrap secret in the configuration, or printed in the log | One more secret to distribute, or a secret in a log. |
| A node's certificate | Chosen. The operator already has it, and it also replaces a lost admin token. |

## Telling nodes from clients

Clients have only tokens. "Signed by the CA" is still too weak a test of a node, because a company CA signs other things, so a node's certificate also has `OU=weir-node`.

A forwarded call arrives with the forwarding node's certificate and the caller's token. The token wins, so a mistake in the entry node's check gives no more than the caller's rights. Fan-out inside the admin service (status, hashes, faults) uses the node's rights, after the check at the entry node.

## Reloading the CA

`tls.Config` has callbacks for certificates but none for `RootCAs`, so the dialing end verifies in `VerifyConnection`. That callback gets no server name for an IP address, and nodes therefore do not compare host names. It costs nothing today: all nodes have equal rights, and the handshake above TLS checks node IDs. Clients do compare host names.

## Revocation on open streams

A registry of streams per token would need a lock and a watcher. Append and tail streams already send heartbeats, so each send and receive looks the token's hash up in the current catalog instead: one atomic load and one map lookup per batch.

## Cost on the append stream

A token with `append` on the whole cluster is checked once per batch. Otherwise each append costs a catalog lookup by ID and a prefix comparison. The comparison takes 10 ns with two grants and allocates nothing (`go test ./internal/security -bench HasRight`), so there is no per-stream cache of decisions to bound or invalidate.

Two alternating 8 s runs at 40,000 x 1 KiB appends/s over 2,000 logs, with data on tmpfs, took 25.9 and 27.9 CPU seconds on three nodes without security, and 24.5 and 30.8 with TLS and a prefix token. The machine was overloaded by other work, so this shows only that the cost is within that noise, and nothing about latency.

## A fourth right

Metrics and status name logs, so they cannot be open to every token. Requiring `read` on the whole cluster would give Prometheus every payment. `monitor` covers status and metrics only.

## Wrong first attempts

- Authentication began in the unary interceptor, which gRPC runs after it has decoded the request. A request of empty repeated messages takes many times its size in memory, so a caller without a token could allocate that. The method handlers are now wrapped to authenticate first. The bytes are still received before that.
- `WEIR_TOKEN` overrode `--token-file`. Following the deployment steps by hand, a command meant to run with an application's token ran as admin and succeeded. A credential on the command line now masks the tokens in the environment.
