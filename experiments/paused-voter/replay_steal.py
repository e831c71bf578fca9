#!/usr/bin/env python3
"""Replays variants of the handover for steal on recorded machines, in whole seconds. See journal/paused-voter.md.

Usage: replay_steal.py RUN..., where RUN joins the voters' files from timebudget/sample_host.py with commas.
Each three machines of a run stand for the leader's site, with each as the first leader. For each variant it prints
the share of the time with severe steal on the leader, and the regret: the longest time for which the leader had severe
steal beside a voter with a third of it.
"""

import gzip
import itertools
import json
import math
import sys
from dataclasses import dataclass

SEVERE_SHARE, QUIETER_FACTOR, TICKS_PER_SECOND, MAX_DOUBLINGS = 0.3, 3, 100, 4
STEADY_SECONDS, MEAN_SECONDS, HISTORY_SECONDS = 3, 5, 30


@dataclass
class Machine:
    shares: list[float]
    lasting: list[float]
    means: list[float]
    history: list[float]


@dataclass
class Variant:
    name: str
    hold_seconds: float = math.inf  # for which a successor assumes its predecessor's share of every other voter
    uses_history: bool = False
    factor: float = QUIETER_FACTOR


VARIANTS = (
    Variant("no handover", factor=math.inf),
    Variant("hold without an end"),
    Variant("no hold", 0),
    Variant("hold of 15 s", 15),
    Variant("hold of 15 s, factor 2", 15, factor=2),
    Variant("hold of 15 s, mean of 30 s", 15, uses_history=True),
)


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


def build_machine(shares: list[float]) -> Machine:
    def list_windows(seconds: int) -> list[list[float]]:
        return [shares[max(0, end - seconds) : end] or [0] for end in range(len(shares))]

    return Machine(
        shares=shares,
        lasting=[min(window) for window in list_windows(STEADY_SECONDS)],
        means=[sum(window) / len(window) for window in list_windows(MEAN_SECONDS)],
        history=[sum(window) / len(window) for window in list_windows(HISTORY_SECONDS)],
    )


def replay_site(site: tuple[Machine, ...], leader: Machine, variant: Variant) -> tuple[int, int, int]:
    """Returns the seconds with severe steal, the handovers and the longest regret."""
    severe_count = handover_count = regret = max_regret = start = doublings = 0
    assumed_share = 0.0
    for now in range(MEAN_SECONDS, len(leader.shares)):
        severe_count += leader.shares[now] >= SEVERE_SHARE
        own_share, best = leader.lasting[now], min(site, key=lambda machine: machine.means[now])
        regret = regret + 1 if own_share >= max(SEVERE_SHARE, QUIETER_FACTOR * best.means[now]) else 0
        max_regret = max(max_regret, regret)
        if now - start >= MEAN_SECONDS and leader.means[now] < SEVERE_SHARE / 2:
            assumed_share, doublings = 0, 0
        is_held = assumed_share > 0 and now - start < variant.hold_seconds * 2 ** min(doublings, MAX_DOUBLINGS)
        expected_share = max(best.means[now], assumed_share * is_held, best.history[now] * variant.uses_history, 1e-9)
        if own_share >= max(SEVERE_SHARE, variant.factor * expected_share):
            doublings += assumed_share > 0
            leader, assumed_share, start, handover_count = best, own_share, now, handover_count + 1
    return severe_count, handover_count, max_regret


def main() -> None:
    sites: list[tuple[Machine, ...]] = []
    for run in sys.argv[1:]:
        recorded = [read_shares(path) for path in run.split(",")]
        seconds = sorted(set.intersection(*map(set, recorded)))
        sites += itertools.combinations([build_machine([shares[now] for now in seconds]) for shares in recorded], 3)
    cases = [(site, leader) for site in sites for leader in site]
    total_seconds = sum(len(leader.shares) for _, leader in cases)
    fixed_counts = [replay_site(*case, VARIANTS[0])[0] for case in cases]
    for variant in VARIANTS:
        severe_counts, handover_counts, regrets = zip(*(replay_site(*case, variant) for case in cases))
        losses = [count - fixed_count for count, fixed_count in zip(severe_counts, fixed_counts)]
        print(
            f"{variant.name:28} severe {sum(severe_counts) / total_seconds:.0%},",
            f"{3600 * sum(handover_counts) / total_seconds:.0f} handovers/h, regret up to {max(regrets)} s,",
            f"worse than no handover in {sum(loss > 0 for loss in losses)} of {len(cases)}, by up to {max(losses)} s",
        )


if __name__ == "__main__":
    main()
