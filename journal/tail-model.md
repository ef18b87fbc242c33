# Replicas that vote without their history: the rules and their model

In v0.4.0, a replica counts only once it has the whole log, so a lost machine's logs have no spare for hours. The next design lets a
replica install a *tail* (a checkpoint and the entries after it), vote, and fetch the older records afterwards. Raft's argument then
covers only the log's *indexes*: a quorum can agree on an index whose records none of its members has. These rules close that gap. They
were modelled before any code relied on them, and before the stored format was settled.

| | Rule |
|---|---|
| H1 | Every committed range is durable on a majority of the current voters, or in the object store. A change of voters that would break this first waits for the fetch. |
| H2 | A replica may lack only ranges that H1 covers without it. One whose disk may have lost writes keeps its restriction until that is shown. |
| H3 | Nothing deletes a copy until a committed entry shows its range on every voter, or in the object store. A removed replica stays a listed holder until then. |

## What the code must do

`test/model/tails` turns each rule into one condition. Each line has a defect in `TestEachRuleIsNecessary`, which prints the
shortest counterexample.

| Condition | Without it |
|---|---|
| The **leader** appends a joint entry only if a majority of the *new* voters has every range up to its **commit index at that instant** | X is on A and B. The voters become A, C and L, and C takes a tail: X is on one voter, in 10 steps |
| The same, when the controller decides from reports of an earlier index | The same 10 steps. The controller may ask for a change, but only the leader can check it |
| A copy counts only if its replica has acknowledged it **in the leader's term** | L has X from term 1. The leader of term 3 counts that, the stale leader of term 2 overwrites it, and X is on one voter, in 16 steps |
| Removed holders are sources, but do not count toward that majority | The same 10 steps |
| A tail never replaces entries that the replica has acknowledged. It applies them, or keeps them in its WAL until it has fetched their range | X is on A and B; B takes a tail; A's disk fails: lost |
| A rolled-back replica is trusted again only with the whole history, not with a tail | X is on A and B; B is rolled back, takes a tail and counts as repaired; A's disk fails: lost, in 6 steps |
| A holder deletes only after a committed release entry, which needs *every* voter to have all ranges before the removal | A move ends with two copies of X where there were three |
| A released replica ID never becomes a member again. Its node returns under a new ID | C is released while it is down, is added again, fetches X, then replays the old release and deletes X |

The line about terms was missing from the first version, and only the search with two elections found it: a report of stored ranges must travel in a Raft response, not in
a node's status. The last line is stricter than H3 as it was written. It matters because a returning node is meant to rejoin the voters: that is
safe for a listed holder, whose listing the joint entry cancels, and not for a released one.

`TestLoanEndsOnlyAfterAFetch` runs the history that prompted H1: C is down and L is lent; B pauses, and X commits on A and L; C returns;
B and C install tails beyond X. The loan cannot end until B or C has fetched X, and L is released only when both have. Two more tests show
that the rules permit what they are for: a log commits on a lent tail after a second loss, and a second loan waits only for the first one's history.

## Results

No violation within these bounds (`go test ./test/model/tails -run Keep -large -timeout 1h`). A fault is a destroyed or rolled-back
disk. The default run has three smaller searches, of 1.4 million states together.

| Replicas | Log length | Changes of voters | Elections | Faults | States |
|---|---|---|---|---|---|
| 4 | 7 | 2 | 0 | 2 | 1,950,800 |
| 4 | 8 | 2 | 1 | 0 | 3,112,096 |
| 4 | 5 | 1 | 2 | 0 | 3,223,581 |
| 4 | 5 | 1 | 1 | 2 | 11,580,516 |
| 4 | 6 | 2 | 1 | 1 | 45,592,987 |
| 5 | 6 | 2 | 0 | 1 | 76,745,527 |

## Wrong guesses

- **A second check before leaving the joint configuration.** The first version had one, for a range that commits on the old voters between the
  check and the joint entry. The search found no counterexample without it. A configuration takes effect when it is appended, so whatever commits later
  has real acknowledgements from a majority of the new voters, and a tail passes only committed entries. So the joint configuration still lasts two
  commits, and never as long as a fetch. This rests on the check and the append being one step of the leader.
- **H1 for both halves of a joint configuration** is false, and not needed. Old ranges are on a majority of both. A range that commits once the leaving entry is
  appended can be on a majority of the new voters only. It follows that a joint configuration must never be *undone*: the log leaves it, and makes another change.
- A release during a joint configuration, and a deletion on a release that is not committed yet, had no counterexample with one leader. The rules forbid both anyway.

## Left out

Terms and votes survive a rollback here, and elections and commits are single steps; [the voting model](voting-model.md) covers those. A leader
writes its own log first. The object store is left out, because an uploaded range only removes conditions. There are three voters, and one range.
