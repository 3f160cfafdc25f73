# Bug 242: the keeper made no table for a group that came later

Status: fixed. Found by a tester of the clients.

`restore` founded a new group in the same store. The running keeper went on with the dead group's table, made none for the new one, and gave no warning.

It listed the store's groups only as it started. It now lists them before each round, which is one more request.

`answers/keeper_misses_a_later_group.py` shows it.
