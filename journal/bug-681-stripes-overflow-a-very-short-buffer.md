# Bug 681: stripes overflow a very short buffer

Status: open. Found by varying `wan-short-buffer.toml`.

With a buffer of 2 ms at 50 Mbit/s, or of 10 ms on links that have only 1.8 times their need, ordinary traffic still collapses. A paced connection loses enough to start stripes, and those do not back off.
No report is lost. Each figure is others' worst second in one run of 50 s, with the dev profile.

| | 25 Mbit/s and 10 ms | 50 Mbit/s and 2 ms |
|---|---|---|
| As it is | 36 s | 27 s |
| Always paced, and with no stripes | 301 ms | 2.5 s |
| Stripes end for 30 s once they lose 12% ([the patch](short-buffers.patch)) | 20 s | 16 s |

So the stripes seemed to be the cause, and to end them afterwards was too late. We had no good way to tell this loss from the random loss that needs them.

`workloads/wan-tiny-buffer.toml` shows the wait. CI runs `testing/reproductions/stalls/stripes_begin_on_a_short_buffer.py`, which is expected to fail, and counts the wrong decision on a load too light to collapse.
With no random loss and a buffer of 2 ms, stripes began 24 times, among 24 paths between sites, in each of five runs. Three of those had 2 cores. With a buffer of 100 ms none began, in two runs.

## The second attempt

**Stripes are not the whole cause.** In longer runs the group collapsed with none at all. These are others' worst seconds in single runs of the dev profile, on a machine so crowded that the driver was up to 2.7 s late.
That lateness may itself have begun some of the collapses. [The patch](bug-681-second-attempt.patch) has each option behind a variable of the environment.

| | 25 Mbit/s and 10 ms, for 80 s | 50 Mbit/s and 2 ms, for 80 s | 25 Mbit/s and 4 ms | Random loss of up to 5% | Of up to 12% |
|---|---|---|---|---|---|
| As it is | 1.0 s | 3.5 and 4.5 s | 58 s | 0.9 s | 3.6 s |
| No stripes | | 42 and 31 s | 60 s | 19 s | |
| They begin only once bytes have gone unacknowledged for a sweep | 0.8 s | 51 s | 72 s | 1.1 s | |
| Or unsent for a sweep | 0.5 s | 45 s | 73 s | 2.7 s | |
| The first of those, and they end at 10% of loss | | 1.7 s | | | |
| The first, and half as many are used at 10% | | 1.1 and 78 s | 78 s | 4.0 s | 26 s |
| The same at 16% | | 73 s | 81 s | | 31 s |

A ceiling on the stripes' rate that falls at 11% of loss gave 19 s in 50 s of the first column's links. It cut some streams to a quarter of their need. None of these was kept.

- The share that is lost cannot tell overflow from random loss. On 2 ms, busy paced connections lost 5 to 9% and kept up.
- To wait until a connection falls behind does tell them apart. In the first column it cut the packets dropped from 86,000 to under 8,000, and a third more reports were saved. It did not prevent the collapse.
- In the one collapse without stripes that we read, no link was half used. Nine times a server was put out of the routes as slow, and the load moved to other sites. That resembles [bug 107](bug-107-three-overloads-outlast-their-causes.md#the-third-attempt).

Next, repeat this on a quiet machine, with ejection turned off.
