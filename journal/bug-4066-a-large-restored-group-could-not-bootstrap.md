# Bug 4066: a restored group with many shards could not be bootstrapped

Status: fixed. Found by a tester of the operator's tools.

A group with 821 shards was restored on five servers, and `bootstrap` was answered 413 for good. The call lists each of a server's replicas, and its route had the default limit of 16 KiB.

It was fixed with [bug 4064](bug-4064-a-roll-was-too-large-for-its-route.md), and has the same test.
