# Bug 2080: a return to 0.2.0 lost the times of waiting reports

Status: ended by [a later design](unknown-is-not-gone.md): 0.2.0 now refuses the outbox. The rest of this entry is from before that.

Release 0.2.0 passes over a date that follows its record. So it sent no age and no pointer, and `--newest` gave the last of a backlog, and not the alarm that had overtaken it.

No record suits both releases: each wants its own bytes just before the report, and its own checksum just after. Two copies halve the outbox. But firmware falls back to what ran before it. So flash that has any dated record of 0.2.0's kind goes on with that kind. So does every urgent outbox, which 0.1.0 never opens.

A vehicle that began on this release or on 0.1.0, and is then given 0.2.0, still loses those times. To favour 0.2.0 there would lose whole reports to 0.1.0.

Its test went with that design. `released/outbox_goes_back.py` checks the refusal.
