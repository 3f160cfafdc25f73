# Bug 4093: a second unsafe recovery asked about each ending in turn, for silent minutes

Status: fixed. Found by a tester of restores, and shown by one who tried earlier suspicions.

With 20,000 revocations in the list, the command went on for minutes after the group was healthy, at about 90 calls a second, and printed nothing.

**Fix.** It takes many vehicles at a time, as the commands on lists do. One vehicle's endings are still taken in order. From 1,000 vehicles on, it says what it is doing.

**Test.** `histories/second_recovery_asks_about_each_ending_in_turn.py`. It is `manual`, since it asserts a time. The cases of late lists hold what the command does.
