# An event stream multiplied the traffic of a metered leaf by twelve
Area: clients

**Found by** an independent model tester. With an open `/v1/events` or a waiting `/v1/claim`, and no writes, a metered leaf sent 198 MB a month.

**Cause.** Both calls ask for progress notices, and before each one an idle leaf asked its upstream, so that the notice could say `stale` within 3 s.

**Fix.** Both set `IgnoresMarks`, so only their first notice makes the leaf ask. Later ones follow the ordinary polls.

**Cost.** After a silent failure of the link, a stream says `stale` once the leaf has noticed, which takes up to 10 s on an idle leaf and 30 s on a metered one.

**Tests.** `TestHTTPStreamsAddNoPollsToAMeteredLeaf`.
