# Twelve contradictions between the documents

Found by the review of the promises. Each was checked against the code or its tests. In each, one document described the product, and the other
was outdated or lacked a condition, so only text changed.

| # | Subject | The product |
|---|---|---|
| C1 | A recovered catalog | Takes over revocations and raised limits once the two sides meet, and undoes the rest. |
| C2 | The WAL's size | Has no setting of its own. The backlog limits bound it. |
| C3 | Clocks | The Kafka listener compares producers' timestamps for a batch that it cannot match, and refuses one over an hour ahead. |
| C4 | A drained node | Gets a replica if no other node can take it. |
| C5 | A reader after an error | Can be called again, and repeats an error whose cause lasts. |
| C6 | A cursor update that timed out | Never follows one that began after it had ended. |
| C7 | The client's batch period | Is set by the node, and is at most 8 ms. |
| C8 | A replica's backlog | Is all that it holds beyond its last checkpoint. |
| C9 | Disk faults | Need `log recover` only if a majority is affected. |
| C10 | A lowered retention | Needs `--yes`, except through Kafka, whose protocol has no confirmation. |
| C11 | A slow minority | Slows a log until its leader has handed over, and by `--throttle-writers`. The missed deadlines are journal-23. |
| C12 | A gRPC message over 32 MiB | Is refused by gRPC itself, without an error detail. |
