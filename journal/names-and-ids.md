# Names and session ids

**The bug.** Away from the authority's folder, `revoke 0004a30b001c0530` printed "revoked" and the vehicle of that name went on
reporting. `query` of it printed nothing and exited 0, and a mistyped id was "revoked" too. A vehicle that had never connected could not
be revoked from there at all.

**The cause** was one gap with two sides. The group had no list of vehicles: it met one at its first packet, and treated every other id
as a session with no reports yet. So the command line could not ask whether a word meant anything, and guessed from its form: 16 hex
digits were an id. An EUI-64, the usual name of a tracker, has that form.

**Why our checks missed it.** Every test named its vehicles `van` or `demo-1`, and all but one ran beside the authority's folder, whose
ledger was asked first and hid the guess. No test gave an id that belonged to nobody. The simulation starts below the command line.

| Option | Why not, or why |
|---|---|
| Refuse names of 16 hex digits | It forbids the most natural name, and leaves mistyped ids and unconnected vehicles as they were |
| A flag or a prefix for ids | It breaks scripts that pass an id, and also leaves those two |
| Revoke a name's hash in every shard | It reaches a vehicle that never connected, but a typing mistake then succeeds. Kept, behind `--unregistered` |
| **Tell the group at enrolment** | The only one under which "unknown" is an answer. It costs a 17-byte log record and 8 bytes a session |

`enroll` now registers the vehicle if it can reach the group, and `register` does so later from the ledger, which holds no secrets.
Enrolment still works offline, and an unregistered vehicle can still report. A word is looked up as an id and as a name, and counts only
if a vehicle answers to it. The ledger refuses a name that is another vehicle's id, in either order, so at most one does.

A registration holds a fingerprint of the vehicle's public key rather than a flag. Two enrolments of one name used to fence each other's
keys for ever; now the second is refused, and nobody who can sign certificates can take over a registered session.

The tests in `processes/names.rs` all fail at `e0146a7`.
