# Group version 5

Release 0.4.0 fixed version 4, in both of its layouts. Fixes that change a format, or how an entry applies, go behind `GroupVersion::V5`, which has room for all that either layout had.

Servers of 0.3.0 can still run beside these, since that costs no code: every gate of version 4 is still there. Dropping it would have deleted about 70 lines, and made a group on 0.3.0 upgrade twice.

The storms keep their three seeds in eleven that roll from version 3, and one in 22 now rolls from version 4. At first that was one in eleven, which changed a seed that a test pins. The recorder rolls real servers from each of the two releases, and `released/1b59288f.tar.xz` has what 0.4.0 stored.

As with each version before it, the earlier command line can no longer read a status once the group is finalised. Showing it version 4 would have kept that working, but it would then tell an operator that 0.4.0's servers can still take part.
