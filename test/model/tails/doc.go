// Package tails checks the rules under which a replica may vote while it lacks history (journal/tail-model.md), by a
// breadth-first search of every state of a small Raft group. It shares no code with the product.
//
// The log has one range of records, at any index. More ranges would only delay the steps that wait for all of them. A
// replica can have the range's index without its records, after it has installed a tail.
//
//   - H1: a committed range is on a majority of the voters.
//   - H2: a replica drops no range that it has acknowledged, and one that a fault has hit stays restricted until it
//     has the whole history again.
//   - H3: a removed replica keeps its copy until a committed entry shows the range on every voter.
//
// Any step may be delayed forever, which covers lost messages, partitions, pauses and crashes that leave the disk
// intact. A disk can also be destroyed, or return to an earlier state, while no other such fault is unrepaired. A leader
// may act on a report from before such a fault.
//
// Elections and commits are single steps, and a rollback keeps the term. Package model checks what that leaves out.
package tails
