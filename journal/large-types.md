# Eight large types are split by the state that they own
Area: testing

## The problem

Each fix had become a new small file on an old type. `core.Machine` had 281 methods in 36 files, and any of them, the placement
policy included, could change a term or the log. Seven more types had over 100. The goal was at most 100 for each, with no change of behaviour.

## Options

| Option | Result |
|---|---|
| **A type for each job, in the same package.** It has its own fields, and lists the other parts that it calls. | Built. The locks and the exported methods stay as they were. |
| A package for each job | Not built. The compiler would enforce the boundaries, but `peer`, `link`, `call` and `connection` would have to export most of their fields. |
| A mutex for each part of `Transport` and `rpc.Client` | Not built. It changes the lock order and the timing of the write path. |
| Parts that hold only a pointer to the large type | Rejected. The count falls, and every method still reaches every field. |

## Results

"Declared" counts the methods whose receiver is the type. The method set also has those of its embedded types.

| Type | Declared before | Declared now | Method set now | Parts | What stays together, and why |
|---|---|---|---|---|---|
| `core.Machine` | 281 | 88 | 100 | Election, losses, proposals, reads, handover, voter change, copy source, sender; five policies | The `Ready` loop, acknowledgements and verification. They update one `replica` within one step. |
| `transport.Transport` | 238 | 78 | 104 | 19, listed in `parts.go`, over one `endpoint` | 57 exported methods, and the install and resumption of a connection, which update most parts under one lock. |
| `store.Store` | 188 | 77 | 190 | Space, retention, history and maintenance, as layers over one `storeCore` | Apply, install and recovery, which share `applyMutex`. |
| `kv.Evaluator` | 188 | 58 | 76 | Quotas, leases, claims, named requests, sessions and fences, over one `batchBuilder` | The dispatch of commands, and changes of the members. |
| `rpc.Client` | 184 | 85 | 100 | 12, over one `clientState` | Dispatch, attempts, retries and outcomes, which are the transitions of one `call`. |
| `wal.Log` | 151 | 89 | 89 | Segment files, manifests, the remover, the history's lists | Append, rotation and recovery, which share the writer. |
| `chaos.Run` | 147 | 93 | 130 | Supervisor, nodes, file damage, terms | The steps that scenarios share. |
| `node.instance` | 103 | 97 | 137 | Attachment check, config warnings, space for a repair | The start and stop order of the components. |

No type declares more than 100 methods, but **four method sets are still above 100**. `Store` and `Run` embed their parts so that their callers do not change,
`instance` embeds `process`, and `Transport` embeds `endpoint`. A smaller method set of `Store` needs accessors such as `History()`, and a change in every caller.

The five policies of `core` (round-trip matrix, monitor, placement, router and campaign order) read Raft's state through `raftView`.
They act in three ways: the placement starts a handover, the router makes the library resend to a peer, and the monitor sends its probes.
`TestPoliciesReachRaftOnlyThroughTheReadOnlyView` fails if a policy gains a field that leads to the library, the log or the host.
They still share each `peer` with the safety rules, and `raftView` is in the same package, so the compiler does not enforce the whole boundary.

The parts of `Transport` and `rpc.Client` call each other in cycles, under one mutex. Those of `Store` and `Log` have no cycle.

## How the moves were checked

- A program with the Go type checker rewrote the receivers and selectors.
- The tests of `core` send 5,142,838 messages. A sum of checksums over each message's bytes, sender, recipient and position in the queue was equal before and after the split of `Machine`.
- 31 mechanism-removal patches change `core`. The scripts, traces and quorum tests fail with the same 26 of them before and after. The other five were not run against the longer searches or the scenarios.
- The compiler's escape analysis shows no new allocation for a write. A handshake's decoded hello now moves to the heap. Throughput was not measured.

## What went wrong

- A merge of tokens put the hunks of three patches into the wrong function, where they still applied. `git apply --check` cannot see that, so each patch was also compiled.
- The first rewrite of `kv` and `chaos` chose receiver names that local variables shadowed.
