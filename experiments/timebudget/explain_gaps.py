#!/usr/bin/env python3
"""Lists the gaps in the acknowledgements that every generator saw, with the voters' machines that stalled meanwhile.

A machine counts as stalled if its plain TCP echo, which no node serves, was late for most generators.
A gap with no such machine comes from a node, or was too short for the probes. See journal/write-stalls.md.

Usage: explain_gaps.py RECORD..., with the records that `peerlog bench host` wrote for one phase.
"""
import gzip
import json
import statistics
import sys
from dataclasses import dataclass

PROBE_INTERVAL_SECONDS = 0.05
# The generators see one stall at different times, because their distances from the leader differ.
TOLERANCE_SECONDS = 0.06
MIN_ECHO_DELAY_MS = 10


@dataclass
class Generator:
    """Times are in seconds after the warm-up."""

    gaps: list[tuple[float, float]]
    echo_microseconds: dict[str, list[int]]

    def has_gap(self, start: float, end: float) -> bool:
        return any(first < end + TOLERANCE_SECONDS and start - TOLERANCE_SECONDS < last for first, last in self.gaps)

    def get_echo_delay_ms(self, host: str, start: float, end: float) -> float:
        echoes = self.echo_microseconds[host]
        first_slot = max(int((start - TOLERANCE_SECONDS) / PROBE_INTERVAL_SECONDS), 0)
        slowest = max(echoes[first_slot:int(end / PROBE_INTERVAL_SECONDS) + 1], default=0)
        return (slowest - statistics.median(echoes)) / 1000


def load_generators(paths: list[str]) -> list[Generator]:
    generators = []
    for path in paths:
        with gzip.open(path) as file:
            record = json.load(file)
        warm_up = record["warm_up_ns"]
        for generator in record["generators"] or []:
            intervals = generator["trace"]["ack_gaps"] or []
            gaps = [((gap["start_ns"] - warm_up) / 1e9, (gap["end_ns"] - warm_up) / 1e9) for gap in intervals]
            generators.append(Generator([gap for gap in gaps if gap[0] >= 0], record["echo_us"]))
    return generators


def main() -> None:
    generators = load_generators(sys.argv[1:])
    for start, end in generators[0].gaps:
        if not all(generator.has_gap(start, end) for generator in generators):
            continue
        stalls = []
        for host in sorted(generators[0].echo_microseconds):
            delay = statistics.median(generator.get_echo_delay_ms(host, start, end) for generator in generators)
            if delay >= MIN_ECHO_DELAY_MS:
                stalls.append(f"{host} by {delay:.0f} ms")
        print(f"{start:7.2f} s: a gap of {(end - start) * 1000:.0f} ms; late echoes: {', '.join(stalls) or 'none'}")


if __name__ == "__main__":
    main()
