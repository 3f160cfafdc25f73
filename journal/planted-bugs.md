# Can the checks fail?

Six bugs were planted in one throwaway build of the real server, chosen by an environment variable, and each was run once through
`wrenfield drill workloads/trap.toml` (5 servers, 35 s). With none chosen, the same build passed with evidence for all 12 checks.
Each bug made its first run exit 1. `testing/lab/check/tests/histories/planted_bugs.rs` keeps a history of each.

| Bug | How it was planted | Checks that failed (failures) | One piece of evidence |
|---|---|---|---|
| Ack before fsync | The log is written without a sync | Disks (7,040), read back (1,449), true acks (13,469), saved once (16,581), nonces (8,595), any server (567), order (1,911) | an ack at 26.595 s counts 0 reports, but 1 were acknowledged before its packet was sent |
| Ack after 2 copies | The leader commits what the second-furthest replica holds | Disks (27) | 2 reports were acknowledged by 21.000 s, and the disks that held them were [1.1, 2.1] |
| A nonce counter that restarts at zero | Each server uses one fixed range | Nonces (12,073) | nonce 00000898c03c0000033e sealed one datagram to vehicle 1020 at 2.956 s, and another to vehicle 3 at 29.453 s |
| A key accepted for 15 s | The grace after a forced rekey | Old keys (480) | replaced at 1.073 s by a forced rekey, yet a packet that came 10.128 s later was acknowledged |
| A query served from a stale replica | A follower answers from what it has applied | Read back (157) | a query at 26.035 s omits report 582, though 583 were acknowledged |
| A skipped sequence number | The leader takes a packet that leaves a gap of one | Order (2,828), true acks (26,043), disks (600), stored once (62) | a query at 1.301 s has the vehicle's report 23 as number 22 |

## What it showed

- **An ack after 2 copies is invisible to clients** unless both disks are then lost. No query or ack showed it. Only the disks did,
  read just after a power loss. The workload makes three of the five slow first, so that the third copy is still to come.
- **A missing fsync also reuses nonces.** Grants of nonce ranges are entries in the same log, so the power loss undid them too.
- **Too long a grace shows only on quiet vehicles.** A session that has used a newer key has its old one refused at once, so the
  workload has vehicles that report every 15 s.
