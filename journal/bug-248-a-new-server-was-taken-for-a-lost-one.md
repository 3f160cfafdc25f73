# Bug 248: `unsafe-recover` took a new server for the lost one whose address it had

Status: fixed. Found by a tester of the operator's tools.

Three of a shard's machines lost their disks. Two were removed, and added again as new servers at their old addresses. `unsafe-recover` then said that server 1 was still running. With the new servers stopped, it said that they must answer. The shard stayed stopped.

The command took any answer at a lost server's address for that server's. It now asks who is there, and so does `remove` before it decides to drain a server. An answer from another server does not count for one that must answer, either.

The command also stopped asking at the address of every server that had ever been removed, and so did a reader that had found a new server. Both now keep an address that a server in service has.

`new_server_has_a_lost_ones_address.py` failed without the fix. The changes to `remove` and to the addresses that are asked came from reading, and have no test of their own.
