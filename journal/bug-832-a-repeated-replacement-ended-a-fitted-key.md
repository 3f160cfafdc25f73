# Bug 832: a retry of `enroll --replace` ended the key that the first try wrote

Status: fixed. Found by a tester of untried leads.

With the store away, the command exits 1 although its new credentials work. A tracker was fitted with them, and the operator's retry then shut it out with no question.

The command now notes the vehicle's key in `replacing/` before it begins, and deletes the note when it succeeds, as `confirm` does. If a later try finds the note and another key, it asks first, and offers `confirm`. That covers workshops too.
To finish the first replacement in silence would have been wrong whenever the second was meant, as after a theft.

The case is `commands/a_repeated_replacement_ends_the_first_ones_key.py`.
