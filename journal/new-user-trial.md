# New-user trial

This model-run trial used commit `ecd8c4a` from the README, `docs/` and `--help` alone, and read source
only afterwards, to fix what it found. Everything ran on loopback and tmpfs, on a busy machine, under light load. The
trial checks usability, not performance.

## What worked as documented

| Step | Result |
|---|---|
| Fresh clone, `go build`, `weir demo`, the README's `weir dev` session | The demo acknowledged and read back 100,000 of 100,000 appends. |
| Three `weir serve` processes with TLS and tokens, from the security page | Healthy at the first attempt. |
| CLI, curl, and the Go client from a separate module | Idempotency keys, expected offsets, cursors and key lookup worked in all three; following worked in the CLI and in Go. |
| 300 ms fsyncs and 50 KB/s of apply on `n3`, at 1,000 appends/s | `weir status` named the node and both causes. All 12,000 appends were acknowledged and verified. |
| SIGKILL of `n2`, then a start with an empty directory | Healthy when checked 3 s later; `weir verify` passed. |
| SIGKILL of `n3`, a new `n4`, `weir node decommission n3` | `weir verify` passed. |
| Each fault flag, power loss, restart from `cluster.json` | Accepted; the log verified afterwards. |
| Drain, leader transfer, replica count change, token revocation, release archive, Go and curl examples | No finding. |

## Findings

| Finding | Change |
|---|---|
| `weir token create > file` ends the file with a newline. With that content in `client.WithToken`, an append waited 2 s and returned `ErrTimeout`: an unknown outcome for a request that was never sent. | `client.New` returns `ErrInvalid`. The client page has a TLS example. |
| A node's HTTP or peer port in `--servers` gave a gRPC transport error, or advice to turn on TLS. | The error says that the flag takes the gRPC address. |
| A host that is not in the certificate gave only the x509 error. | The error names `weir certs create`. |
| `weir append LOG VALUE` answered `accepts 1 arg(s), received 2`. | It says that records come from stdin. |
| The errors page promised `OFFSET_OUT_OF_RANGE` past the end of a log, but a read there returns no records. Only setting a cursor fails. | The description is corrected. |
| No page showed keys, conditions or cursors on the command line. | `docs/cli.md`, whose commands were run. |
| Replacing a machine had to be assembled from three sections. | The operations page has the procedure. |
| The output of `weir cluster init` is not a valid token file, unlike that of `weir token create`. | The security page shows the output and the part to save. |
| `lookup?key=order-17` finds nothing, because that text is valid URL-safe base64. | The HTTP page says so. |

## Left as it is

- A Go client with a wrong address or TLS setting reports `ErrTimeout`, with the cause in its text. The client page says so.
- A record value that is not base64 gets protobuf's `invalid value for bytes field`, which does not mention base64.
- `weir read --since` takes a time but no duration.

## Not tried

The container image, the installed Debian package and its systemd unit, the TypeScript example, `grpcurl`, the status
page in a browser, CA rotation, `weir log move`, recovery from a lost majority, and the HTTP answers 429 and 504.
