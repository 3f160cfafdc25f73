# Bug 1748: `bootstrap` missed a rival under an earlier root

Status: fixed. Found by a tester of bug 1466's fix.

The second of two restores came from a folder that had rolled its root. The first had no backup yet, and both were bootstrapped unasked. The first's note was by the earlier root, and so counted for nothing.

Any root may now vouch for a key of its own in that note. A thief's can only make an operator decide. A rival that is two rolls behind could not check our note, so `bootstrap` then refuses, which has no test.

The case is `histories/bootstrap_misses_a_rival_under_an_earlier_root.py`.
