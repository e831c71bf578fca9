# Showing that the scenarios can fail
Area: testing

## Problem

Every promise held in the first run of every scenario. That says little unless the scenarios fail on a build that is wrong.
So each mechanism was removed from a scratch copy, and its scenario was run on that copy:

```sh
experiments/mechanism-removal/run.sh no-pacing --scenario snapshot-contention --size small --seed 1 --duration 1s
```

Each patch says in its first line what it removes. Figures are for seeds 1, 2 and 3, on a 32-core machine that other work kept at a load
average of 50 to 370. Lost writes and most elections are clear at that load. Acknowledgement gaps are noisy.

## Acknowledging only after a sync in the same term

`shutdown-race --size small`. A violation is one bad operation or key, so one lost write counts several times.

| Build | Violations | Checks that failed |
|---|---|---|
| As built | 0, 0, 0 | |
| `ack-before-sync` | 4,394, 452, 199 | `durable`, `linearizable`, `index-order`, `monotonic-reads`; in two runs a node also crashed |
| `ack-any-term` | 3,191, 10,927, 0 | `durable`, `linearizable`, `index-order` |

**The first version of the scenario passed `ack-before-sync`.** I had drawn for each disk whether it lost all of its unsynced data, with
probability 3/4. One disk that keeps a write hides its loss, so only 13% of power cuts were sure to expose it. Syncs could also finish
while the processes were being killed. Now there is one draw for all disks, and every sync hangs for up to 300 ms before the cut.

`ack-any-term` survived seed 3. One cycle deposes the leader only once, and I did not find out why that round missed it. A longer
`--duration` repeats the round.

## Pacing and lanes

`snapshot-contention --size small`.

| Build | Elections | Longest gap during a snapshot, ms | Queueing of heartbeats, p99, ms |
|---|---|---|---|
| As built | 0, 0, 1 (see below) | 102, 60, 28 | 29, 28, 22 |
| `no-pacing` | 4, 4, 3 | 2,668, 1,909, 1,160 | 2,017, 2,003, 2,007 |
| `one-lane` | 1, 1, 1 | 105, 103, 31 | 32, 32, 24 |

Pacing is what protects heartbeats from a snapshot. **Lanes make no difference there**, and I had guessed that they would: the queue is in
the router, where it holds up every connection alike, and the snapshot does not come from the leader. Lanes matter when the backlog is in
one connection's own buffers. So the scenario gained a last phase, in which unpaced appends overload a link with a short queue. All three
elections of `one-lane` are in that phase.

That phase also found a fault in the build with lanes: a leader whose appends were flowing at 0.8 MB/s to each voter stepped down, because
it assumed at least 1 MiB/s. That is the election in the first row. With the assumption lowered, a second series gave 0, 0, 0 elections as
built and 1, 1, 1 with `one-lane`. That series ran at a load average above 320, and the build with lanes missed other limits in it: gaps of
161 to 735 ms, and only 44 to 93% of the link used, against 93 to 100% in the first series. My reading is that the pacer takes scheduling
delay for queueing delay; I did not confirm it.

My first `one-lane` patch sent heartbeats on every data connection, and passed. It fails only since it sends them on the one that carries
the appends.

## Pooling and admission

`redial-storm --size medium`: 60 read-only nodes and 60 new clients. Two series of three seeds.

| Build | Voter handshakes in one storm | Longest gap, ms | Elections |
|---|---|---|---|
| As built | 10 to 28 | 49, 42, 523; 307, 22, 36 | 0 |
| `no-pooling` | 8,782 to 17,100 | 85, 281, 1,861; 292, 77, 26,881 | 13 in the last run, otherwise 0 |
| `no-admission` | 9 to 13 | 95, 106, 145 | 0 |

`no-pooling` gives each Raft control message its own handshake. It failed the handshake limit in all six runs, and the failover limit
(811 to 1,280 ms against 700) in five. In the run with elections the handshakes fed on each other until the proxy ran out of descriptors,
so that run shows the collapse but not its natural length.

**Removing admission alone did not fail the scenario.** The feed tree shields the voters: a storm of 60 nodes costs them about 10
handshakes. I then aimed 300 clients at voters with one core each (`harsher-storm`). Gaps were 173 to 1,269 ms with admission and 155 to
810 ms without, with no election in either, so the difference is lost in the noise. With 400 and 600 clients the proxy ran out of
descriptors. The clients also share a process with the proxy and stall it. Showing what admission is worth needs the dialers on other
machines; [admission.md](admission.md) has what the simulation shows.

The storm that did hurt came from the dialers. When 240 nodes changed address at once, they made 149 dials each in 18 s, against 7 after
a plain reset, and the cluster did not recover. [admission.md](admission.md) has the fix. The scenario now bounds dials per node.

## Telling the host from the product

| Option | Result |
|---|---|
| No allowance | A stalled shared disk fails every scenario, and says nothing about the product. |
| Excuse an election if its phase had a 150 ms stall | One stall in a 50 s phase excused 12 elections of `no-pooling`. |
| Subtract the kernel's CPU pressure | Not built. At 50% it would have excused a failover of 990 ms that was all timeouts. |
| **Subtract measured stalls from each sample; excuse an election only within 1.2 s of one** | Chosen, with its own exit code. |

The probes miss most CPU contention: the scheduler favours a sleeping timer, which saw no 25 ms stall in runs with a load average of 100.

## Faults of the harness itself

- Binding the proxy's outgoing sockets to a virtual IP reserved an ephemeral port each. It now sets `IP_BIND_ADDRESS_NO_PORT`. I
  suspected that first in the 240-node collapse, and was wrong: the proxy had run out of descriptors. It now reports either.
- I first measured a leaf's lag by its log index, and reported 1.2 s. Its own keys were current. Lag now counts the writes that it holds.
- The Go client never returns an older index than it has seen, so it would hide a node that went backwards. Local reads go through the
  etcd listener, and refusals are taken from a raw request stream.
