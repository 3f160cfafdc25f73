# Bug 413: the kernel dropped datagrams in silence

Status: fixed.

Without `CAP_NET_ADMIN`, `net.core.rmem_max` cuts the 16 MiB that a server asks for. At 212,992 bytes the kernel dropped 427 and 1,926 of 3,000 hellos, and nothing said so.

Giving the unit that capability would let a broken-into server change the machine's routes. So the guide installs a file for `sysctl.d` instead.
The log, `status` and the metrics tell of a small buffer, and the last two give the kernel's own count of drops, from `SO_MEMINFO` at each scrape.

These are notes in `status`, and not advice, since an empty list of advice means that the group is well, and every trial without root has small buffers.

The test is `hosts/kernel_drops_in_silence.py`.
