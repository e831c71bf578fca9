# The baseline
Area: testing

The tag `baseline` is commit `04872b86debf1527cd1c5f79fd6440cebee65731`. It stores its state in Pebble. Later work is compared with it by
alternating runs on one idle 32-core virtual machine, each commit with its own `peerlog bench`. The baseline has no
`scripts/bench-local.sh`; run the current script with the baseline's binary. Every cluster has 7 voters. Runs are listed in order.

## Against `fa8c54a`

`scripts/bench-local.sh ./peerlog "--followers 4" --rate 30000 --duration 60s`. Both held the rate with no error, violation or election.

| | Baseline | `fa8c54a` |
|---|---|---|
| Write p50, ms | 6.1 / 18.4 / 7.0 | 3.0 / 3.4 / 3.2 |
| Write p99, ms | 54.8 / 201.9 / 57.4 | 5.5 / 7.1 / 9.7 |
| Write p99.9, ms | 96.7 / 277.0 / 127.6 | 10.1 / 11.8 / 67.9 |
| Longest gap between acknowledgements, ms | 71.4 / 169.5 / 64.7 | 15.4 / 11.5 / 58.8 |
| Read p99, ms | 27.8 / 90.6 / 23.9 | 4.9 / 5.6 / 5.5 |
| Leader CPU, µs per write | 213 / 226 / 229 | 107 / 110 / 110 |
| Another voter's CPU, µs per write | 46 / 39 / 43 | 29 / 29 / 29 |
| Follower CPU, µs per write | 30 / 27 / 27 | 3.9 / 4.5 / 4.4 |

`scripts/bench-local.sh ./peerlog "--relays 0" --rate 0 --duration 3s --puts-only`:

| | Baseline | `fa8c54a` |
|---|---|---|
| Highest rate with p99 at most 100 ms, writes/s | 82,030 / 63,317 / 29,957 | 191,700 / 183,085 / 191,668 |

In the baseline's second run the virtual CPUs waited 469 s in all for the host, against 18 and 33 s in its other runs and 1 to 5 s in
those of `fa8c54a`, so that run overstates the gain. In its third run the search settled far lower than in any other; one slow probe is
enough for that. The script's CPU figures mean nothing with `--rate 0`, since they include the probes.

## Against `2e08682`

The same commands, with `--duration 10s` for the first.

| | Baseline | `2e08682` |
|---|---|---|
| Write p99 at 30,000/s, ms | 90.0 / 23.1 / 19.8 | 10.6 / 10.5 / 9.0 |
| Leader CPU, µs per write | 223 / 212 / 204 | 115 / 111 / 108 |
| Follower CPU, µs per write | 28 / 16 / 16 | 5.3 / 5.2 / 4.9 |
| Highest rate, writes/s | 69,367 / 79,802 / 69,460 | 167,726 / 181,221 / 181,707 |

The baseline's reads of hot keys walked every version in Pebble's memtable, which was 80% of the leader's CPU in a profile.
[state-engine.md](state-engine.md) describes the engine that replaced it.

## Against `d5e4152`

[first-release-figures.md](first-release-figures.md) has these runs. The maximum rates were 69,444 / 79,733 / 73,302 for the baseline and
302,874 / 320,468 / 164,934 for `d5e4152`. An earlier series gave 59,932 / 183,424 / 181,753 for `ddc53b8` and 183,075 / 279,309 / 125,251
for `a07e23c`. In that last search 320,000/s held for 2 s, and then ever lower rates failed. The host's disk and the first use of
memory for the page cache are both suspects; neither was proven.

The script now samples CPU time within the measured run. The CPU figures above include the start and the verification.
