# Bug 3722: a child shard's lost span begins in 1970

Status: open. It overstates a loss, and hides none. [An independent check](the-check-of-0.4.0.md) found it, in the recorder's run 3721002.

A shard split after its disks had been copied, and the restore lost the first flush of one child. Queries that needed that flush were rightly refused, but the refusal said `from 1970-01-01`.
All of the vehicle's 176 earlier reports were readable, by number and by date.

`State::gap` takes a flush's start from the shard's own timeline, which begins at 0 in a child too. The likely fix is to begin no earlier than `inherited_until`, as a segment's times already do.
The same spans decide what a restore gives up and what the table lists as lost, and a span that is too narrow would make an answer short. So that change needs the storms of restores, and there was no time left for them.

The expected failure is `known_issue_3722_a_childs_lost_span_leaves_out_what_it_inherited`. The recorder's judge still fails such a record, under a rule of its own.
