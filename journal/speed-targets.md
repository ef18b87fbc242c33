# Speed targets on one machine

Results are from 2779beb unless they name a commit. `docs/performance.md` has the method, and `final-measurements.md` every round.

| Figure | Target | Result | |
|---|---|---|---|
| p99 and p99.9 at 40,000/s | 2 and 5 ms | 5.6 to 14.0 and 11.3 to 23.6 | Missed |
| Server CPU per append at 40,000/s | 100 µs | 116 to 127; after a warm-up 96, and 96 to 102 at c2d8678 | About met after a warm-up |
| The same at 2,000/s | 500 µs | 816 to 1,022 at c2d8678 | Missed |
| p99 of unary gRPC; HTTP at 40,000/s, with no miss | 20 ms | 7.3; 10.5, 16.0, and 323 with 1,905 misses at c2d8678 | HTTP in two runs of three |
| One append at a time, over two round trips and an fsync | 2 | 4.7 to 5.7 | Missed |
| p99 in `steady-3`; `s1-one-log` and `s1-many-logs` | 10 ms | 7.6 at 4f39688; 5.5 and 9.1 at c2d8678 | Met without steal |
| p99 in `s3`; `s3-small-limits` | 10 ms | 10.7 at c2d8678; 16.9 at 5969401. Alternating for 20 s, 8941af5 had 5.3; 15.5 and 2779beb 5.4; 16.3 | Missed |
| p99 in `s2` | 20 ms | 1.3 | Met |
| Highest held rate | 250,000/s, or 85% of the disk ceiling | 90,000 to 125,000; 27 to 43% | Missed |
| CPU per append at the peak | 25 µs | 34 to 39 | Missed |
| Longest wait after SIGKILL; SIGSTOP | 300; 1,200 ms | 88; 752 | Met |
| Cost of TLS and tokens in held rate | 15% | 11% or less | Neither limit was found exactly |
| Goodput under overload, of the peak | 90% | 47 to 55% | Missed |
| Snapshot transfer, of the disk's write rate | 70% | 63% from tmpfs, 41% on one disk; 28 to 33% on one disk at 4f39688 | Missed |
| Held rate over that of the best peer that fsyncs | 10 | 2.5 to 5 | Missed |
| Peak over the best peer's | 2, or the disk ceiling | 0.41 to 1.12 | Missed |

The first runs of unary gRPC and HTTP at 40,000/s had 36.5 and 12.9% steal. gRPC missed 125,919 of 600,000 appends then, and HTTP had a p99
of 115 ms. With 1.1 and 2.9% steal, 4f39688 missed none.
