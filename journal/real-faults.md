# Making faults real from outside the server

**Problem.** A fault that the server helps to fake tests the fake, and leaves a switch in production. Every fault had to come from
outside, on one machine, and without root wherever that can be done. Figures are from a shared 32-core machine that other work kept
at a load average of 60 or more, so they are upper bounds.

## The network between servers

This kernel has no `netem`, and packet filters need root, which `smoke.toml` must not. So each server advertises the address of a
TCP relay, which knows the caller by its source IP.

The plan was one relay with several threads. Arithmetic ended that before it was written: a full mesh of 480 servers is 115,000
connections, so 230,000 sockets in the relay, and a process here may open 20,000 files. Relays are therefore single-threaded
processes, as many as the limit calls for, each in front of some of the servers.

| Run | Relays | Their open files | Their CPU | The servers' CPU |
|---|---|---|---|---|
| `storm.toml`, 50 servers, starved of CPU | 8 | 3,178 | 0.3 cores | 2.8 cores |
| `wide.toml`, 480 servers, mesh two-thirds warm | 48 | 154,610 | 3.1 cores | 15.8 cores |

On one connection, the median round trip was longer than asked by 0.05 ms with no delay, 1.5 ms at 4 ms, and 2.2 ms at 70 ms:
`epoll_wait` counts whole milliseconds, and we round up so that nothing is ever early.

A relay accepts at once, which a cut network would not. To make up for it, the callee is dialled only after three one-way trips, never
across a cut, and not at all if the caller gave up meanwhile. Otherwise a heal would deliver a burst of calls that no real network makes.

## Power loss

SIGKILL leaves the page cache, so it tests no `fsync`. The disk is ext4 on a loop device, halted with `NOLOGFLUSH` and mounted again.
A test sees an unsynced append, create, rename and delete all undone. Journalling writes in a preloaded library would need no root,
but it would be our own idea of what a kernel loses, and was only reasoned about.

**What failed.** With six servers losing power at once, `umount` once said "target is busy". We think that a child being spawned by
another thread held the descriptor that we halt through. 240 more power losses on six threads did not bring it back, so
that is not proven. The unmount now waits out any brief holder.

## Slow syncs and stepped clocks

A preloaded C library wraps the sync calls and the wall clock, and reads its settings from a mapped file. Time namespaces cannot move
the wall clock, and `libfaketime` would be a package to install; neither was tried. The loader only warns when it cannot preload, so
the drill refuses to run unless it has seen a sync pass through the library.

## Leaving nothing behind

`PR_SET_PDEATHSIG` is set between `fork` and `exec`, which rules out `vfork`, and a real `fork` of a process holding two million
vehicles would stall them at each restart (reasoned, not measured). Instead all children share a process group whose leader is one
line of shell: it kills the group when its pipe from the drill closes. Mounts are in a private namespace, and go with the last process.

## A wrong guess

We killed the servers as soon as the last cut reported success, and a test found no history on their disks. Success means that the cut
is decided; each replica writes its segment afterwards. The drill now waits until the count of written cuts stops moving.
