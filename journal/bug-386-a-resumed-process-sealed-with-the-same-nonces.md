# Bug 386: a process that was resumed from its memory sealed with the same nonces

Status: fixed. Found by a review. Only a line in the limits guarded it.

A process kept its range, its counter, its salt and its random generator in memory. Resumed from a snapshot, it used the nonces that it had used after that snapshot.
It also drew the same ephemeral keys, so a replayed hello got a second welcome under the same key and nonce.

| Option | Why not |
|---|---|
| Exit when the VM generation ID changes | A process can read it only on recent kernels, and nothing tells it of a snapshot of the process alone |
| Make the salt a hash of the ack | It needs no kernel, but does nothing for ephemeral keys, and a replayed packet still gets the same nonce twice |
| Seed the generator from the kernel at the start of each turn | A snapshot within a turn leaves two lives with one salt and different input |
| **Keep no generator for sealing** | Chosen |

The receiver now asks the kernel for each ephemeral key, and for a salt whenever it has read a batch of datagrams or verdicts. That is one system call a batch.
[The limits](../docs/limits.md#nonces-after-disks-go-back) give the chance that is left. A nonce has room for no more than 24 random bits beside what makes it unique in every other case.

Four judges took a second salt in one range for a second grant. They now hold a range's counts to one run, with none repeated, since a second process starts at a random count.
The simulation sees every ack, and misses one double grant in 170,000. The recorder allows for 65,536 unseen acks in a row, and misses about one in 130. The drill and the audit allow for 262,144, and miss one in 30.
A fault that grants ranges twice does so for each server that asks.

`saved/resumed_memory_reuses_nonces.py` resumes a real server from a fork of its loop.
