# Nonces in one slice of a run

In [a run of the target](the-target-on-separate-machines.md), three slices were told that a range of nonces had been granted twice. We guessed that this came of judging each slice alone, but the records were gone.

A tester of the core has since made the same alarm where no second process can exist: two slices of `wrenfield-lab load` against five servers of b816d14c, with no restart.

| Judged | Verdict |
|---|---|
| Slice 1 alone | A range "was granted twice" |
| Both slices, with 940,000 datagrams | Held |

`of_two_processes`, in `testing/lab/check/src/checks/nonces.rs`, takes two gaps of over 2^18 counts for two processes. A slice has such gaps if its vehicles visit a server twice.
So the alarm is the judge's, and the guess stands, though that run itself cannot be judged again. In four other runs, with 217 restarts, each of 233 ranges had one process.

The judge is unchanged, so give it every slice. It could skip the rule of gaps when it has only some.
