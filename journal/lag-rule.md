# When a node's lag counts
Area: testing

## Problem

The benchmark and the `reference` scenario left out every sample in which a node, or any node above it, had been cut off within the last
seconds. An upstream's outage caused about nine in ten of the leaves' late samples on 33 machines, so the rule hid the main defect. It also
allowed a fixed time, however much log a node had missed.

## Options

| Rule | Decision |
|---|---|
| Every sample | No: a tenth of the nodes are offline, so the p99 measures the outages. |
| A connected path to a voter | No: it excuses what the design can prevent. |
| The node's own link, plus a fixed allowance | No: too strict after a long outage, and too lax after an address change. |
| **Its own link, plus 2 s and 1.25 times the ideal catch-up** | Chosen. `internal/tools/fleetlag` applies it for the benchmark, the scenario and the simulation. |

Followers share the median utilization, so that a snapshot or a stall does not change one node's allowance. The benchmark judges a leaf by its log
index, which is stricter than by its own keys, as the scenario does.

The ideal assumes the emulated link's rate. In the first run on 33 machines, plain TCP between the hosts carried 133 to 1,920 Mbit/s, with a median of
498, against links of 1,000. So the report states that rate, and `--divide-by` scales the links and the load together.
