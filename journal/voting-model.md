# The model of the voting rule

[votes-after-restart.md](votes-after-restart.md) has the rule. Random simulation had passed 100,000 seeds on a release
that loses appends after one flipped bit, so the rule was checked exhaustively before it was trusted. `test/model` is a
search in Go and not a Spin model, so that `go test ./...` runs it with no other program.

## Results

No violation within these bounds (`go test ./test/model -run Keeps -large -timeout 1h`):

| Replicas | Candidacies | Log length | Torn writes | Damaged writes and rollbacks | States |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 3 | 2 | 8,267,960 |
| 3 | 3 | 2 | 3 | 1 | 14,462,087 |
| 3 | 3 | 2 | 1 | 2 | 42,797,778 |
| 5 | 2 | 1 | 2 | 2 | 9,285,804 |
| 5 | 2 | 2 | 1 | 1 | 12,235,594 |

Five replicas with two entries, one torn write and two losses did not finish: the search was stopped after 25 minutes and
over 50 GiB, with no violation until then. Five replicas with three candidacies were not searched.

The two behaviours of v0.1.0, ignoring an unreadable last write and trusting a rolled-back disk, each lose an
acknowledged entry within 2,800 states for 3 replicas and 24,000 for 5. The shortest loss is not the reported one: the
damaged write is a vote, and the replica votes twice in a term. That is why a write's identity holds the term and the vote.

## Wrong guesses

The first version of the model had two counterexamples, both from leaving out details of the code that looked like mere
optimisations:

- A replica that may be rolled back repeated a vote that its old disk remembered, and took that as proof that it had helped
  to elect the leader. Only a vote that this process has newly granted is such proof.
- With five replicas, a rolled-back leader won its own term a second time, because the voters repeated their votes for
  it. The pre-vote prevents that, so for such a replica it is part of safety.

Eight other weakenings each have a counterexample; `TestEachPartOfTheRuleIsNecessary` prints them. The model leaves out
the wait for reachable voters after a restart, which only removes elections.
