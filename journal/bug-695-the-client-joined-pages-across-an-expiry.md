# Bug 695: the client joined pages across an expiry

Status: fixed. Seen in [the soak](the-soak.md), where 5 of 1,261,811 answers had a gap, such as report 27068 straight after 26835.

A long history comes in pages. If retention or an erasure took the next page's first reports meanwhile, the server began later, and said so in `kept_from`.
The Rust client's `reports` ignored that, and joined the two pages. `wrenfield query` reads pages itself, and did say so.

It now drops the earlier pages, whose reports have gone too. `reports_that_expire_between_two_pages_leave_no_gap` holds that.
