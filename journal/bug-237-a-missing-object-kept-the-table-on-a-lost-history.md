# Bug 237: a missing object kept the table on a lost history

Status: fixed. Found by a tester of the clients.

A cold copy listed an object that the lost history had let expire. After `restore --in-place` the table went on giving the lost history's reports, lacked the new ones, and showed no later revocation or erasure. Its readers got no error.

The keeper reads the footer of each new object, and one that it could not read failed the whole commit, removals included. It then skipped the prefix's file of vehicles too.

An object that is missing or damaged is now left out, and the rest is committed. The round still fails, so the keeper warns and tries that object again each round. A store that does not answer still fails the whole commit, since to leave out a sound object would give a short answer. The table of vehicles no longer waits for any object.

`histories/missing_object_keeps_the_table_on_a_lost_history.py` shows it. `an_object_is_left_out_if_it_is_missing_or_damaged_but_not_if_the_store_is_down` checks the distinction.
