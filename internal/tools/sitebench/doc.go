// Package sitebench runs a benchmark on the machines of an inventory.
//
// The same plan runs on every host. Each starts its own nodes and load generators,
// causes its own share of the churn and the faults, and writes one record for each
// phase. Hosts exchange only start times and probes. Voters and relays use the
// real network; followers and leaves reach it through an emulated access link.
// LoadReports merges the records.
//
// docs/inventory.md has the formats of the inventory and the plan.
//
// # What is measured
//
//   - Write latency: from the scheduled time, with the histograms of a site's generators merged; accurate to 1%.
//   - Floor and echo: every 50 ms, a UDP echo from the generator's host to every voter's, timed until a majority has
//     answered. The floor is the minimum. The tail shows what the machines and their network add under the same load.
//   - Write echo: every 50 ms, datagrams that take the four legs of a write: to the leader's host, to every voter's,
//     which syncs 12 KiB, to the voters that count a majority for the site, and to the generator. It shows what the
//     machines alone cost a write.
//   - Stages: on the client, for one write in eight: generator until the call, send_queue until it is sent, outcome
//     until the leader's early outcome arrives, and confirmation until a voter reports the commit. The stages of each
//     voter, which package stage defines, are accurate to 12%.
//   - Steal: the share of a host's CPU time that its hypervisor withheld.
//   - Longest gap: the longest time in which one generator had no acknowledgement.
//   - Lag: each node's log index is read about four times a second. Its lag is the age of the oldest write that was
//     acknowledged and is not readable there. Clocks are aligned by the echoes.
//   - Online: a node is judged whenever its own link is up. After an outage or an address change, it is left out for 2
//     s plus 1.25 times the ideal catch-up, which is its missed log over its link's spare rate. An upstream's outage
//     excuses nothing. The report counts the nodes whose p99 is within 250 ms.
//   - Late samples: each sample above 250 ms has one cause: the node has not been current since its own outage ("own
//     catch-up"), a node above it had an outage, its upstream was late too, or other.
//   - Saturated links: nodes whose feed takes over 75% of their link. The report names them, and its other lag figures
//     leave them out.
//   - Plain TCP: the rate of one connection from a voter's host to each other host, with no load.
//   - Resume: from an address change until the node's log index moves, if the node then stays online for 6 s.
//   - Cores, memory, egress: the node's own process, from /metrics.
//   - Answers: each generator checks every answer against a model of its keys, and reads them all back at the end. The
//     first host then runs "peerlog verify". A difference makes "bench host" exit with 1.
//
// "peerlog bench report --json" has every node, with its lag over all samples too, and every second.
package sitebench
