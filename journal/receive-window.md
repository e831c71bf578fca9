# The receive window of a new connection
Area: writes

## The problem

On separate machines, appends to distant voters were up to 430 ms late at p99, and the client in the leader's own site had the worst tail. The UDP echo showed neither.
An earlier run had a p99 of 1.4 s in site B while leaders were killed. So TCP was a suspect, and the delay proxy, which ends each connection on loopback, cannot show that.

`experiments/stalledpath` sends a message each millisecond over the kernel's TCP, on a packet network whose links stall together. The figures are
the delay above the path's, in ms, on a busy machine with Linux 7.3. The connections of one row ran side by side under the same stalls.

```sh
go build -C experiments -o .. ./stalledpath
sudo ./stalledpath -mtu 60000 -rtt 30ms -percent 0 -warm-up 0s -algorithms bbr,bbr,bbr,bbr+,bbr+,bbr+
```

## A wrong guess: BBR

I expected BBR to drain the backlog of a stall slowly, because it paces at little over the mean rate and sizes its window by the lowest round trip.
It does not. These are the p99 of 10 KB messages, with the path stalled for 20% of the time:

| MTU | Round trip | Longest stall | BBR | Cubic |
|---|---|---|---|---|
| 1,500 | 1 | 100 | 86, 86 | 86, 86 |
| 1,500 | 30 | 20 | 19, 20 | 20, 19 |
| 1,500 | 30 | 100 | 78, 79 | 78, 79 |
| 60,000 | 1 | 100 | 86, 113 | 81, 81 |
| 60,000 | 30 | 20 | **999, 240** | **1,638**, 17 |

In the last row the kernel reported that the senders had waited for the receiver's window, for up to 2.6 s, with no retransmission.

## The cause and the fix

The kernel starts with a window of 64 KiB, and grows it by what the reader takes in a round trip. With large packets that took far longer than the sender's slow start.
Every change of the leader or of a path moves the full load to connections that have carried almost nothing.

| Option | Result |
|---|---|
| `SO_RCVBUF` | Not built. It ends the kernel's tuning, and most systems limit it to 208 KiB, which is 7 MB/s at 30 ms. |
| Advise a higher `net.ipv4.tcp_rmem` | Not chosen. It is a setting for every machine, and applies to connections before their handshake too. |
| **Set `SO_RCVLOWAT` to 4 MiB, and then back to 1** | The kernel grows the buffer to hold the mark, and goes on tuning from there. |

It applies to the data lane after the handshake, unless one end is a leaf. These are the p99 of a connection's first 5 s, with no stall and a round trip of 30 ms:

| MTU | Message | Default | Grown buffer |
|---|---|---|---|
| 60,000 | 10 KB | 705, 688, 680 | 12, 13, 14 |
| 60,000 | 3 KB | 67, 200, 214 | 10, 10, 10 |
| 9,000 | 10 KB | 83, 171, 114 | 43, 43, 43 |
| 9,000 | 3 KB | 20, 19, 20 | 16, 16, 16 |
| 1,500 | 10 KB | 118, 118, 119 | 119, 118, 118 |

So it helps with jumbo frames, and not with packets of 1,500 bytes, where the sender's slow start is the limit.

## Open

- The gain was not measured with the product, by itself, on separate machines. It does not explain site A's tail, which was [the leader's machine](paused-voter.md).
- A relay's spliced sockets keep the default, because their buffers are a queue.
