# Bug 161: the C examples lost lines, and said that they were taken

Status: fixed.

A tester of the clients found it. The Linux example exited 0 in each of these cases.

| What happened | Cause | Fix |
|---|---|---|
| Two runs overlapped, and the group saved one's lines twice and the other's never | Nothing locked the outbox | The second run is refused |
| A line was cut at a zero byte | Its length came from `strcspn` | It comes from `getline` |
| Damage destroyed a waiting report | Bug 13 was fixed only in the Rust `send` | It exits 1 |

The same tester read that the Cortex-M4 example cut a line of over 1,024 bytes short, and said `queued`. It now refuses that line. No test has one.

`firmware/tests/worn_flash.py` tests the three cases in the table.
