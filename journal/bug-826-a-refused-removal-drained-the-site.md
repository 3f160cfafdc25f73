# Bug 826: a refused `remove --site` left the site draining

Status: fixed. Found by a tester of operators' tools.

The command began to drain every server of the site, and only then asked about each that was down. With no yes it said "nothing was changed", and the servers were drained when they returned.

It now asks once, about all the dead servers together, before it changes anything. It removes those first, and then drains the rest. A server that answers `CatchingUp` was taken for dead, against the command's help, and is now drained too.

The case is `commands/refused_removal_of_a_site_leaves_it_draining.py`.
