# Bug 681: stripes overflow a very short buffer

Status: open. Found by varying `wan-short-buffer.toml`.

With a buffer of 2 ms at 50 Mbit/s, or of 10 ms on links that have only 1.8 times their need, ordinary traffic still collapses. A paced connection loses enough to start stripes, and those do not back off.
No report is lost. Each figure is others' worst second in one run of 50 s, with the dev profile.

| | 25 Mbit/s and 10 ms | 50 Mbit/s and 2 ms |
|---|---|---|
| As it is | 36 s | 27 s |
| Always paced, and with no stripes | 301 ms | 2.5 s |
| Stripes end for 30 s once they lose 12% ([the patch](short-buffers.patch)) | 20 s | 16 s |

So the stripes are the cause, but to end them afterwards is too late. They must not begin, and we have no good way to tell this loss from the random loss that needs them.

`workloads/wan-tiny-buffer.toml` shows the wait. CI runs `testing/reproductions/stalls/stripes_begin_on_a_short_buffer.py`, which is expected to fail, and counts the wrong decision on a load too light to collapse.
With no random loss and a buffer of 2 ms, stripes began 24 times, among 24 paths between sites, in each of five runs. Three of those had 2 cores. With a buffer of 100 ms none began, in two runs.
