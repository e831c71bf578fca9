# The order of CI

## The problem

A run took 2,345 s, and 4 of 13 submissions were refused. Lint started only after the fault scenarios, so one long line cost a whole run. The simulation's
tests took 508 s on 1.4 cores. Only the first scenario followed a `sync`, and one scenario compiled an old release just before it measured.

## Options

| Option | Result |
|---|---|
| `t.Parallel` in the simulation | Its tests check for leaked goroutines, and a race build sets `GOMAXPROCS` to 1 for the process. |
| A script that starts one process for each test | Quick, but CI would no longer run the README's command. |
| **`TestMain` starts one process for each test** | Chosen. 42 s instead of 508 s on 32 cores, under plain `go test`, and the separate stage for race builds is gone. |
| Overlap the scenarios on disjoint cores | Not tried. They share one disk, whose sync time their limits depend on. |
| Widen `--allow-host-stalls` | Rejected. Two earlier misses in CI were real defects. |
| **Wait up to 15 s for a quiet host, and then run regardless** | Chosen. The decision precedes the scenario, and nothing is repeated. |
| The known issues in each run | No verdict could fail the run, and they took up to 480 s. They now run by name, and fail if a harness does. |

On 32 cores, the first group now ends after 174 s, and the race, model and release group after 547 s. In race builds, the tests of `node` and `consensus` also run in four processes.

No scenario's limit, timing, workload or seed has changed.
