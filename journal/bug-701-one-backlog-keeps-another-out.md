# Bug 701: one backlog keeps another out

Status: open. Found by a sweep of new storms: seeds 400626, 400916 and 400999, which replay at commit 0ca9cfe3.

On a slow path, one vehicle's backlog is told `Busy` for over 5 s while another's is served. No report is lost.

A receiver's gate for backlogs has two places once its credit is under two packets, and in these storms the credit is 170 to 470 bytes.
`Gate::has_room` admits a newcomer only while fewer than two *packets* are queued, but a vehicle that is being served may queue 144. One such vehicle keeps two or three there.
It yields when its streak wraps (`Lanes::admit`), which takes 256 packets. At the two or three packets a second of these storms, that would be up to two minutes.
Until then the other gets in only if it happens to find the queue short, and it tries ever more seldom.

The judge seems to be out of date too. It forgives a wait once `status` says `BacklogsDelayed`, which only a leader's refusals cause. A gate's refusals show as `Shedding` after 3 s, which the judge ignores.
That is from reading the code: we did not print what `status` said.

No fix has been written or tested. Count a newcomer's places in vehicles (`turns.len()`), or end a streak by time. Do that before changing the judge, which is all that shows this.
