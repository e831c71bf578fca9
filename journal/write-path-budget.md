# A budget for the work of one write
Area: writes

## The problem

One goroutine evaluates every write, and nothing bounded what one request asked of it. In the first release, a put with 1,023 lists of
limit 1 over 200,000 keys stopped all writes for 16 s, and another member lost its lock. A list scanned its whole range only to count it.

## Counted, not timed

A time limit would refuse a request on a busy machine and accept it on an idle one. So the overlay, through which every read and change of
a write passes, counts units of work. The same count charges the [fair queue](write-queue.md).

- **The count of a list** comes from the key index at the applied log index, corrected for the unapplied changes in the range. Skipping the
  count was the other option, but etcd's API always returns it. The claim of a job among 20,000 now takes fewer than 10 keys from the store
  (`TestClaimOfAJobDoesNotScanTheQueue`).
- **Keys that a scan skips** count too. A visitor never sees deleted keys, so a budget in the visitor missed 1,000 lists over a range that
  was just emptied. The overlay also copied all its entries in the range for each scan; it now has a cursor.
- **The first budget, 200,000 keys, was too high.** With it, a light user's p99 beside refused compares was 167 to 204 ms, against 61 ms
  alone (`chaos --scenario heavy-use --size medium`, load average 60). Its write also shared a batch with the next expensive request. With
  100,000 keys, and a batch that ends before a write that is expected to be expensive, it was 62 to 72 ms against 41 (load average 148).
  The two changes were not measured apart.
- **Random expensive requests** (`TestExpensiveRequestsDoBoundedWork`) compare the meter with an independent count at the store. Their first
  run found that lookups of single keys without values were free.

## Large deletes and revocations

`go test ./internal/state/kv -run xxx -bench LargeChange`, on a shared machine, gave 2.2 µs for each key of a delete and 5.5 µs for each key of
a revocation, from evaluation to application. At the old limits that is about half a second, for which every later write waits.

| Option | Result |
|---|---|
| Make the change cheaper, with a range entry in the overlay | Not built. Encoding and application would remain, and they are in every replica's serial path. |
| Revoke in steps | Not built. A lease's keys would no longer vanish at one log index, and a lock's key would outlive its lease. |
| Bound the keys, and delete larger ranges in steps from the client | Chosen: 20,000 keys, and half of that for a lease. `max_changed_keys` restores the old limits. |

A lease records only the bytes of its keys. Lowering that byte limit failed: a claim reserves its job's value there, so one large job no
longer fitted. The keys are now counted, and only once the bytes could be that many keys.

Deleting 166,660 keys in steps left the light user's p99 at 31 to 62 ms in four runs, never 5 ms above its baseline.

## Imports

On an idle machine with 8 cores, a light user's p99 beside 33 and 330 importing workers was 198 and 257 ms, against 25 ms alone. The leader
evaluates small puts several times faster than replicas apply them, so an import filled the commit window before its rate could adapt. Writes of 100
or more changes now have 3,000 changes in flight at most, and validation no longer makes a map for each put.

At a load average of 65, two runs then gave 37 and 27 ms beside 33 workers, and 110 and 55 ms beside 330; a stall of the host accounts for the 110.
The cost is the rate of an import: 85,000 to 113,000 keys/s at a round trip of 20 ms, where it was 200,000 to 420,000.

Five concurrent revocations of full leases gave 45 ms on the idle machine, and 95 to 147 ms at load averages of 60 to 160.
