#!/usr/bin/env python3
"""Prints the --replica-assignment that keeps a benchmark topic's partitions in fixed groups of brokers.

A follower runs one fetcher per leader, so fewer peers mean fewer and larger fetches. Broker N must be in rack N mod 3.
"""

import argparse

RACK_COUNT = 3
GROUP_SIZES = {3: 3, 5: 6}


def assign_replicas(broker_count, log_count):
    """Returns each log's brokers, the leader first. Every fifth log has 5 replicas, and the first is the busiest."""
    replica_loads = [0.0] * broker_count
    leader_loads = [0.0] * broker_count
    assignment = []
    for log_index in range(log_count):
        # A partition costs per batch, not per record, so its weight is less skewed than its rate.
        weight = (log_index + 1) ** -0.5
        replica_count = 5 if log_index % 5 == 4 else 3
        group_size = GROUP_SIZES[replica_count]
        groups = [range(start, start + group_size) for start in range(0, broker_count, group_size)]
        group = min(groups, key=lambda brokers: sum(replica_loads[broker] for broker in brokers))
        replicas = sorted(group, key=lambda broker: replica_loads[broker])[:replica_count]
        replicas.sort(key=lambda broker: leader_loads[broker])
        leader_loads[replicas[0]] += weight
        for broker in replicas:
            replica_loads[broker] += weight
        assignment.append(replicas)
    return assignment


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--brokers", type=int, required=True, help="a multiple of 6; the IDs count from 0")
    parser.add_argument("--logs", type=int, required=True, help="the partitions of both topics")
    parser.add_argument("--replicas", type=int, required=True, choices=GROUP_SIZES, help="selects the topic")
    arguments = parser.parse_args()
    if arguments.brokers < 6 or arguments.brokers % 6:
        parser.error(f"--brokers={arguments.brokers} is not a positive multiple of 6")
    assignment = assign_replicas(arguments.brokers, arguments.logs)
    print(",".join(":".join(map(str, replicas)) for replicas in assignment if len(replicas) == arguments.replicas))


if __name__ == "__main__":
    main()
