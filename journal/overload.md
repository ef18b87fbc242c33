# Overload

All figures are single runs with data on tmpfs, on a machine whose load average was 20 to 130. The counts of busy,
timeouts and elections are meaningful. Goodput varied by a third between equal runs.

## Out of CPU

Three nodes with one core each, 2,000 logs, 1 KiB, `weir bench --no-retries` for 4 s, one process per 150,000/s.
Goodput counts the appends that were offered in those 4 s.

| Version | Offered per second | Goodput | Who refuses | Timed out | p99, ms |
|---|---|---|---|---|---|
| 1 MiB stream window, inbox limit only | 450,000 | 126,000 | The client; the servers see none of the excess | 0 | 834 |
| 8 MiB window, 4 MiB admitted per iteration | 150,000 | 111,000 | The servers | 0 | 1,083 |
| 8 MiB window, 1 MiB per iteration (chosen) | 150,000 | 115,000 and 75,000 | The servers | 0 | 421 and 563 |
| The same | 450,000 | 111,000 and 103,000 | The servers | 452 and 0 | 598 and 728 |

The 452 timeouts coincided with three leadership transfers. At 450,000/s, receiving, decoding and answering took
about 15% of a node's CPU, the admitted appends included.

- **Admission comes before encoding** (`node/admission.go`). Each iteration of a shard earns 1 MiB of proposals, and
  up to 4 MiB accumulates. Iterations lengthen with the load, so the rate follows the capacity without an estimate of it.
  The busiest logs are refused first, and so are the successors of a refused append, which would commit as gaps.
- **Streams decode into reused memory**, so a refusal allocates no payload.
- **Wrong guess: a small stream window helps.** It only moved the queue into the client. A client without that
  queue limit would have timed out.

## Out of disk throughput

Every disk limited to 100 MB/s, 80,000/s offered by a retrying client; goodput is about 42,000.

The delays of saturated disks differ by more than the transfer rule's factor of four. In two runs one node handed over
666 and 756 logs, and the successors' slow votes caused 843 and 1,211 elections. A leader now stays while all its followers' disks
are slow too, unless its own is full or has hung for 5 s. Two runs since had no transfer and no election.

Open problem: 10 to 15% of the refused appends still time out instead of getting busy. The budget of uncommitted
bytes is then several seconds of work, and a log with nothing pending has no commit delay to judge by.

## Every apply slow

2,000 logs, 40,000/s, every apply at half of that for 100 s: goodput was 91% of the cap, with no timeout, election
or transfer, also after the cap was lifted. But 35 of 2,001 appends to quiet logs got busy.

The threshold "as much as is still free" converges to a pool with almost nothing free, and the appends of other
leaders then take the rest. The last eighth of the pool is now given out in parts of 1/128 (`flow.Account`). With
`--memory-limit 256MiB` and a quiet client that does not retry, busy fell from 133 of 1,520 to none. After the cap's
removal, p50 was back under 6 ms within 2 s. The full-size run was not repeated.
