# Bug 731: syncs that vary pass for lag

Status: open. It costs time only, and only to a backlog. [Pacing](pacing-credit.md#floods-in-the-storms) first met it.

Credit takes whatever a round trip has beyond the least as lag. If syncs take anything from 1 to 60 ms, the usual round trip is about a target longer than the least, with no queue at all.
A quiet lane has few answers in each round, so their least does not remove that. Its credit falls below a packet.

A lone backlog of 4,000 reports then clears in 22.8 s. If *every* sync takes 60 ms, it clears in 7.5 s.
`known_issue_731_a_backlog_is_no_slower_because_some_syncs_are_quick`, in `simulation/tests/flow.rs`, shows it.

Storm 300686, at commit 93c92401, probably has this among its causes. A backlog moved steadily at under 40 reports a second, and missed its 15 s. That storm also has mishaps in a tenth of its datagrams, and flushes of 4 kB. We did not print its credit.

No fix has been tried. A floor of one packet in each round trip [failed on narrow links](bulk-on-credit.md#each-change-by-itself). A base that is the usual round trip of a flow at rest, and not the least, may do.
