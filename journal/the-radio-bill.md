# Held and packed reports

**The problem.** Cellular data costs over ten times what the servers do, and a lone report carries 123 bytes of headers and ack.

These are bytes a report, both ways and with IPv4 and UDP, on the vehicle's test rig with no loss. A report is made every 5 s.

| Content | Its length | Alone | Held 29 s (6 a packet) | Held 30 s (7) | A plain backlog | A packed one |
|---|---|---|---|---|---|---|
| The drill's `track` | 94.3 | 217.4 | 67.8 (0.31) | 63.4 (0.29) | 107.4 | 45.3 (0.42) |
| Real traces, as JSON with six decimals of a degree | 63.4 | 186.5 | 46.6 (0.25) | 42.3 (0.23) | 75.7 | 24.1 (0.32) |
| The same traces, as their own CSV lines | 73.7 | 196.7 | 77.9 (0.40) | 74.0 (0.38) | 87.1 | 60.3 (0.69) |

The traces are 57,960 fixes of delivery drivers, from Eftelioglu and others, "Deep Classification of Frequently-Changing Activities from GPS Trajectories" (IWCTS 2022, CC BY 4.0).
A drill of `workloads/held.toml` on six real servers gave 62.8. With times of making and the first hold cut short it gave 70.5 (0.32), since each vehicle then sends five packets in that short run and not four. **The CSV lines miss both aims,** of a third and a half. Each has two numbers of 17 digits, which repeat nothing, and LZ4 has no entropy coder.

By arithmetic, holding alone gives `track` 114 bytes (0.53), and packing gives the rest. Packing alone gives a lone report nothing. Random reports and lone ones cost exactly what they did.

| Choice | Why |
|---|---|
| LZ4 blocks, and not deflate or Zstandard | Their writers need tens of kilobytes. Only LZ4 was built |
| Each packet alone, with no dictionary from earlier ones | Any server must open any packet, with no state |
| Our own writer of 100 lines, and `lz4_flex` to read | A packet must be filled to its last byte, so the writer takes a report at a time and can take one back. The library's takes its input whole, with a table of 8 KiB and room for the worst case. The reader faces hostile input, so that is the library's. The Python example checks our blocks against the reference decoder |
| At most 2,048 bytes unpacked | At 4,096 a backlog of `track` cost 42.6. But servers ration backlogs a packet at a time. In 16 simulated surges, other vehicles' worst second averaged 540 ms with no packing, 880 at 4,096 and 610 at 2,048. Counting the vehicle's window in unpacked bytes made no difference by itself, and was kept so that a backlog still starts gently |
| The mark is a byte that no length starts with, and not an extra | An old server passes over an unknown extra, and might then have read the block as reports |
| The welcome says what may be used | A finalised group has no old server, and a ticket lasts at most 28 hours, so vehicles need no setting |

A receiver ranks a packet by its unpacked length. Otherwise a liar's 54 bytes could claim 2 kB of a link as fresh.

In the first drill, a fleet that had started together sent all its reports in the same 5 s of each 35. So the first hold is now cut short at random.

Holding is off by default, since a map is then that far behind. Turn it on where the bill matters more.
