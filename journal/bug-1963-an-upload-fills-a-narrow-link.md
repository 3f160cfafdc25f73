# Bug 1963: an upload to the archive filled a narrow link

Status: fixed in part. It is open for what takes no credit, below. Found by a reading of this journal ([H13](known-from-reading.md)), and then shown on real servers. It cost time only.
What is left is not fixed. It is among [the known issues](../docs/known-issues.md#overloads), and keeps its test.

Uploads took no credit, so only TCP held them back, and CUBIC fills whatever buffer it finds. On a shared link of 8 Mbit/s the queue passed 0.5 s in both of two runs, where we stopped them. With nothing to upload it stayed under 0.01 s.
With BBR, and the queue on the sender's own device, it reached 0.34 s.

**The fix.** Credit has to act within a part, since S3 wants at least 5 MiB in each, and the library does not show its sockets. So a server's uploads of over 16 KiB, and its read-backs, have an HTTP client of their own (`archive/src/store/bulk`). The library still signs them.
Each connection has the usual `Credit` for either direction, fed with the kernel's round trips. A sender holds back what exceeds it, and a reader clamps its window to it. Nothing has to tell it of the other links' lag.

Five servers archived 13.5 MB over that link, which they shared with the store, on a machine whose load was 50 to 100.

| | Runs | Longest queue | All was archived |
|---|---|---|---|
| Before | 1 | 1.97 s, which is the whole buffer | Nothing was after 100 s |
| A target of 40 ms | 6 | 0.14 to 0.22 s | In about 60 s, in the two runs that looked |
| **A target of 20 ms, as for copies of history** | 5 | **0.08 to 0.13 s** | Not looked at |

**The cost.** A new connection opens its window more slowly than TCP does. These are seconds for objects of 8 MB, sent one after another, in one run each with the target of 40 ms. The lower target will open it more slowly still.

| Round trip | First upload | Sixth | First read-back | Sixth |
|---|---|---|---|---|
| Loopback, with TLS | 0.28 against 0.37 | 0.04 against 0.03 | 0.03 against 0.03 | 0.02 against 0.04 |
| 20 ms | 0.51 against 0.46 | 0.13 against 0.12 | 0.88 against 0.54 | 0.12 against 0.13 |
| 100 ms | 3.0 against 1.4 | 0.25 against 0.26 | 3.0 against 1.6 | 0.33 against 0.43 |

**What takes no credit.**

- Credit gives way to any other traffic that fills a link, and history must still be uploaded. So once a part has used up its 30 s while credit was holding bytes back, that server does without for ten minutes. A store that only hangs does not cause this.
- A request goes by the library if a proxy applies, since it is then the proxy's connection that crosses the link. So does one that is redirected, or for which we cannot connect. That keeps the library's settings for TLS, and its errors.
- Ranges that queries and purges read, the command line's transfers, and folders are as they were.

Two tests named `known_issue_1963_...` show that an upload takes no credit after a late part, or through a proxy. They do not measure a queue, and none covers ranges or folders.

This fix caused bugs [2370](bug-2370-an-abandoned-upload-went-on.md) and [2371](bug-2371-a-failed-upload-polled-for-ever.md). Their tester also measured a path of 20 Mbit/s whose upward side another flow filled. There 5 MB took 28 s up and 15 s back, against 20 and 3.4 without credit, in one run each.

`testing/reproductions/stalls/upload_fills_a_narrow_link.py` shows it. It needs root. We also ran it against SeaweedFS, and with TLS against a mock.
