# Imports, large scans and restores
Area: writes

With a million keys of 1 KB, `get --prefix` took 35 s, `log read` 14 s and a restore of seven voters 23 s on 12 busy cores. The targets were 5, 4 and 6 s.
There was no command that loads keys.

## Figures

```sh
taskset -c 0-11 experiments/bulk/measure.sh ./peerlog
```

The seven voters and the command shared 12 cores of a quiet AMD EPYC machine, with the data and the output in memory and no delay between sites.
The builds alternated. The earlier one already read the values of a page in parallel, and requested one page ahead. The three changes affect different commands.

| Seconds | Before | After |
|---|---|---|
| `get --prefix`, keys written in random order | 14.8, 12.8, 13.1 | 6.1, 5.8, 5.7 |
| `get --prefix`, keys written in key order | | 4.3, 2.4, 2.4 |
| `get --prefix --json`, random order | | 6.7, 6.8, 7.0 |
| `log read` | 8.5, 6.6, 7.7 | 4.1, 3.7, 3.5 |
| `restore` | 26.4, 22.9, 21.8 | 5.5, 4.9, 4.7 |
| `import` of that JSON | | 9.0, 9.2, 9.3 |

None of this was measured on a real disk, across sites or beside other load.

## Scans

A page needs the last key of the one before it, so the node, the network and the client took turns. With `Prefetch`, the client lists the keys after the first
page, cuts them into subranges of about one page, and reads eight of those at once at the same log index. It does not split a scan of small values, whose keys
cost as much as the values, or a scan whose first page took more than a second.

**The scan of keys in random order misses its target.** Each value then costs one zstd block, which was 58% of the nodes' profile. On 12 cores a node
gives one member two slots for large reads, of which one may use six goroutines. That limit protects the writes, and stays.

A node starts each page as a small read, and discards its first 256 KiB when it turns out to be large. Starting the later pages of a scan as large reads saved
4% of all CPU time, and no wall time: 5.7, 5.5 and 5.8 s against 7.1, 5.5 and 5.4 s. It was dropped.

`log read` spent 39% of its CPU time in printing. It built both the JSON and the text of each event, and so copied a value six times. It now appends one form
to the output buffer, and tests eight bytes at a time for characters that need quotes.

## Restore

Half of the CPU time was the export of the source, which read and compressed every value again for each voter, with the pauses of background work.
Now one export, with no pauses, feeds all voters at once. Voters install concurrently only while their key indexes total at most 1 GiB.

Copying the first voter's files was rejected. The copies would share a log ID, which is how a node recognizes its log if the owner file is missing.

## Import

Each line must apply once, also after a kill, and nothing may apply after a refused line.

| Option | Result |
|---|---|
| A local file with the position | A kill between a commit and the file's update repeats lines. |
| A sequence request ID for each transaction | The cluster keeps only 1,024 outcomes of an idle producer, and a refused transaction does not stop those in flight behind it. |
| **A progress key, written by each transaction** | Each transaction compares the value that its predecessor stores, so 8 MiB can be in flight and a failure stops all that follow. It needs a grant for one more key. |

The value has the count and a digest of the applied records, so a resumed import accepts a corrected later line and refuses another input.
It also has a random run ID. A resumed import replaces that first, which stops the late transactions of a killed process.

The key is deleted after the result is printed. If it stayed, importing a file again after deleting its keys would do nothing. If the last transaction
deleted it, a kill just after that commit would make the repetition start again. It is not beside the imported keys, where `claim` could take it for a job.

A refused transaction is halved until the refused record is alone, which also adapts to a low `max_request_bytes`. A record that fills a request by itself
is put with a request ID, and the progress follows in a second write. That protects it for 24 hours.

A key with a lease is an error unless a flag decides. As a permanent key, a lock would never end, and with its former lease it could recreate a released lock.
