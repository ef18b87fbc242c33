# seed-failures: two of about 10,000 seeds fail (open)

Found by seeds 1 to 10,000 of `TestSeeds`, on the code of d3a431a. No cause is known, and no fix was tried.

- **Seed 3926:** the status was `unavailable` for a log that took appends. It failed again in 4 of 10 runs, so it is no deterministic expected failure.
- **Seed 6366:** virtual time stopped for 2 minutes on a loaded machine, so a goroutine was spinning or waiting for a mutex. It was not repeated, and seeds 6367 to 6400 did not finish.
