#!/usr/bin/env python3
"""Replays an approximation of the handover for steal on recorded machines. See journal/paused-voter.md.

Usage: replay_steal.py SAMPLES.jsonl.gz..., from timebudget/sample_host.py on the voters of the leader's site, the
leader first. It prints for how many seconds the leader's machine had severe steal, without and with handovers.
"""

import gzip
import json
import sys
from statistics import mean

SEVERE_SHARE, QUIETER_FACTOR = 0.3, 3
STEADY_SECONDS, MEAN_SECONDS, TICKS_PER_SECOND = 3, 5, 100


def read_shares(path: str) -> dict[int, float]:
    """Returns the stolen share of the demand for CPU in each second."""
    with gzip.open(path, "rt") as lines:
        samples = [json.loads(line) for line in lines]
    shares = {}
    for before, after in zip(samples, samples[1:]):
        ticks = {name: count - before["cpu"][name] for name, count in after["cpu"].items()}
        demand = sum(ticks.values()) - ticks["idle"] - ticks["iowait"]
        shares[int(after["time"])] = ticks["steal"] / max(demand, TICKS_PER_SECOND)
    return shares


def main() -> None:
    recorded = [read_shares(path) for path in sys.argv[1:]]
    seconds = sorted(set.intersection(*map(set, recorded)))
    voters = [[shares[second] for second in seconds] for shares in recorded]
    leader, handover_count, severe_count = voters[0], 0, 0
    for end in range(MEAN_SECONDS, len(seconds)):
        severe_count += leader[end] >= SEVERE_SHARE
        lasting_share = min(leader[end - STEADY_SECONDS : end])
        best = min(voters, key=lambda shares: mean(shares[end - MEAN_SECONDS : end]))
        if lasting_share >= max(SEVERE_SHARE, QUIETER_FACTOR * mean(best[end - MEAN_SECONDS : end])):
            leader, handover_count = best, handover_count + 1
    fixed_count = sum(share >= SEVERE_SHARE for share in voters[0][MEAN_SECONDS:])
    print(f"of {len(seconds)} s: {fixed_count} s with one leader, {severe_count} s with {handover_count} handovers")


if __name__ == "__main__":
    main()
