# Bug 820: a roll believed one stale server, and `recover` then deleted a shard

Status: fixed, with bugs 821 and 822, which have the same cause. Found by testers of operators' tools and of untried leads.

`root roll` was run while only an empty or stale server answered. A new root's statements replace the old one's everywhere, so the group lost whatever that server lacked: an added site's claim (820), a revocation and the archive (821),
or the count of unsafe recoveries (822). With no claim, the site's shard stopped. `recover` left it out of the layout, and every server deleted its acknowledged reports.

There were three causes, and each is fixed by itself.

| Cause | Fix |
|---|---|
| Any one answer counted as a survey | `sign_again` takes an `orders::Current`. That needs an answer from every server. The control leader's word was enough at first, which was [bug 1133](bug-1133-a-roll-undoes-a-silent-servers-revocation.md). `root roll` and `root retire` wait for one |
| A confirmed claim that only the folder had became a reservation | That now happens only if the group has been restored, or has reserved or reassigned the prefix |
| A server discarded an added root that had no claim and no listing | It keeps any replica that has a report, applied or not, whether it is running or only on disk |

A thief can leave the control group with no leader, and keep a server silent. `--without` names such servers, so nobody can block a cure. `--yes` does not do that, since scripts give it for other questions.

| Option | Why it lost |
|---|---|
| Believe most of the servers | Two that were down, and an emptied one that has learnt from them, are most of five. The simulated test below is that case |
| Have servers refuse statements that drop something | The server that is called is the stale one, and it would agree. If its peers then refused, the group would be under two roots. The old root's thief could also sign more at any moment, and so block the roll |

The other commands that sign were read too. `recover`, `unsafe-recover` and `upgrade --finalise` need every server, a claim needs two thirds of them, and the control group checks each mandate against the present one.
`rekey --fresh` and `credential issue` only add to what the group has.

The cost is that a roll no longer begins while the control group has no leader and a server is silent. It could not finish then anyway.

What was signed between the survey and the order was still lost, and a question could make that minutes. The roll now surveys again just before its order. That leaves the time of one call, and only if two operators act at once.
To close that, we thought that every server would have to stop taking the old root's statements before the survey, and so a failed roll would leave nobody able to revoke.

**Second fix.** One server is enough, if it is the right one. Nothing that is signed succeeds until the control group's leader has it, so the order goes there first, and carries the statements that were surveyed.
If that server has more, it refuses, and the command surveys again. If the order comes first, the other operator's statement is under a replaced root, and fails. The table's objection was to peers that refuse later; only the server that is called checks.

A thief could keep signing, so after four refusals `--stolen` goes on unguarded, and says so. Without that flag the command fails. The group must be on version 4, since an earlier server refuses the field.
By reading, a change of that leader between the command's look and its order still leaves the time that gossip takes. The case is `commands/roll_undoes_a_revocation_made_meanwhile.py`, also with `late`.

Four storms of nineteen now roll and retire the root beside stale, empty and cut-off servers, with the commands' own planners. The scripted tests are `a_new_root_signs_nothing_on_the_word_of_a_majority_that_is_stale_or_empty`,
`a_root_that_the_directory_leaves_out_keeps_its_reports`, and the cases `commands/roll_beside_one_stale_server_*.py` and `commands/roll_goes_on_without_servers_that_are_named.py`.
