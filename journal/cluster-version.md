# Cluster version

## Problem

v0.2.0 adds entry kinds, checkpoint fields and catalog fields. A v0.1.0 node stops on an unknown entry or checkpoint
version, and stops following the catalog at an unknown delta. In a rolling upgrade, a new leader must therefore write the
old formats until the last node is upgraded. Catalog format 1 is a fixed sequence of fields, so it has no room even for
the version itself.

## Who decides

| Option | Verdict |
|---|---|
| Each leader negotiates with its followers | Rejected: a replica can later move to an old node, which then receives the stored entries. |
| An operator command | Rejected: the safety fixes that need new formats would stay off by default. It would allow a downgrade after the last node. |
| Each node records its version in the catalog | Rejected: format 1 has no field for it, and the record outlives a downgrade. |
| The controller raises it from the reports of one round | Chosen. It costs one field in a report that exists, and an old node's absent field reads as 1. |

The rise and each join are conditional appends on one catalog version, so an old node cannot join between the reports and
the rise. A node that is downgraded within that one round can no longer read the catalog, and must be upgraded again.
A dead node holds the version back until it is decommissioned. A replaced node ID does not.

The version restricts writers only. A follower can receive a new entry before its copy of the catalog has the rise.

## Catalog format 2

Tagged extensions after each format 1 value would have been a second hand-written encoding, so format 2 is protobuf. Below
version 2, `Delta.Encode` decodes its own output and compares it with the delta. A field that format 1 would drop is thus
refused without a check for each field.

## Trial

Four secured v0.1.0 nodes with 40 logs were upgraded one by one. With three upgraded, the version was 1, `weir status` named
the fourth, and that node served a log and listed a token that new nodes had created. The version rose 0.7 s after the
fourth node's restart. A v0.1.0 node was then refused at its join, and v0.1.0 did not start on an upgraded directory.
