# Bug 3621: with the control group down, a list could miss a new site

Status: fixed. [Bug 3030](bug-3030-a-dark-region-stopped-anothers-map.md)'s entry admitted it, and a simulation then showed it.

Without the control group, a list of roots rests on the word of the roots' leaders. A new root is confirmed once two thirds of all servers hold its claim, and those leaders may all be in the other third.
In the simulation, three of a region's five servers were cut off, led its roots, and vouched for a list that lacked a root which the others had opened.

| Option | Outcome |
|---|---|
| The reader hears from a third of all servers | A small region cannot, while a large one is dark |
| Two thirds of the region hold the claim, and the reader hears from a third | A stale server counts the region as it was before it grew |
| Each old root logs the new one | Its state has no field for that, and its layout is fixed |
| A majority of a root's voters hold the claim | The leader would have to learn their directories before each answer |
| **All holders of one root hold the claim** | Built. It changes no message and no file |

**The rule.** A root is confirmed only once it has a *witness*: an earlier root of its region, all of whose holders have its claim. For a region's first root, any root will do.
A possible witness vouches for no list while it has a claim for a root that is not open. Once that is open, it refuses a caller that knows fewer roots, as before.

A reader asks every root that it knows in its regions, and all roots if it knows none in one of them. So it asks the new root's witness, or, if it has missed that too, that one's witness. The same holds for a reader of the whole fleet.
The witness stays silent, since a refusal would end a call that the control group was about to answer.

**The cost.** `add` cannot give a site its shard while every earlier root of the region has a holder that is down. It says so, and `add --resume` finishes after the repair.
While the control group is down, a region's lists are refused if an `add` there stopped between its claim and its confirmation. A reader that names a region with no root needs the control group, or every root.
During a rolling upgrade, a server of 0.3.0 still vouches as it did.

`a_regions_list_of_roots_is_whole_or_refused_though_its_servers_have_missed_a_new_one` cuts the servers off before the claim, and after it. It failed with either half of the rule taken out.
