# The order of CI
Area: testing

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

## The wait for a quiet host could not see steal time

A later submission was refused for two gaps, of 199 and 255 ms against 150. The first scenario ran with 32% steal. In the second, one batch's compression took 260 ms,
where six reruns took at most 2.4 ms. That looks like one withheld CPU, but nothing recorded it. In a run of 50 scenarios, four in a row had 18 to 23% steal,
and the wait never timed out: it measured an idle machine, from which a hypervisor withholds nothing. Our own load is not the cause, since 70% of 32 cores ran with no steal.

| Option | Result |
|---|---|
| Page faults on memory that the host had taken back | A wrong guess. The slowest of 1.5 million first touches took 0.6 ms. |
| A timer on each CPU, whose stalls excuse a miss | Rejected, as before. It would make the scenarios less strict. |
| **Measure the steal time while every CPU is half busy, and wait for up to 20 minutes in one run** | Chosen. It adds 0.4 s to each scenario on a quiet host. The episodes that we saw lasted about three minutes, so 15 s was too short. |

Steal that begins during a scenario can still fail it.
