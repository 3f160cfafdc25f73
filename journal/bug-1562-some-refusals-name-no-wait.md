# Bug 1562: some refusals name no wait, or a long one

Status: open, and no fix has been tried. Found by a review of tests that had been eased. It loses nothing.

The audit's judge asked that every refusal in an overload name a wait, of at most 3 s. [Bulk on credit](bulk-on-credit.md) broke both halves on purpose, and the judge was eased.

- A packet that has waited already, or is behind one that was refused, is refused with no wait. Its vehicle still backs off by itself, for 125 ms or more.
- A wait may grow to 40 s. With any fixed limit, a large enough fleet's retries fill the loop, as in [bug 1281](bug-1281-a-stall-of-every-server-lingers.md).

`known_issue_1562_every_refusal_in_an_overload_asks_for_a_wait_of_at_most_3_s`, in `simulation/tests/overload.rs`, has the first rule.
