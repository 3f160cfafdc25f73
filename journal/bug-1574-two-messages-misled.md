# Bug 1574: two messages misled

Status: fixed. Found in [a trial of the guide to restores](a-stranger-restores-a-group.md).

- `send` warned that it "expected report 250 to be next, and the group expects 250". The counts were equal and the hashes were not. It now says that the group has other reports before that one.
- A refused read gave its lost span in milliseconds since 1970, where `status` gave dates. It now gives dates, to the millisecond.

That trial also noted that `restore` prints its table twice. That stays: the first is a forecast within its question, on standard error, and the second is the result, on standard output.

**Tests.** `a_renumbering_between_equal_counts_says_what_differs` and `a_lost_span_is_given_in_dates`.
