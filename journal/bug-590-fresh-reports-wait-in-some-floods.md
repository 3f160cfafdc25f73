# Bug 590: fresh reports wait in some floods

Status: open, though both causes that were traced are fixed. Found by the storms. It costs time only.

Two storms in five end with a flood of backlogs, on links that have three to seven times what they need. Fresh reports may wait 2 s more than twice their longest wait before it.
Of the 160 such seeds from 40 to 439, two missed that: seed 206 by 2.66 s against 2.39, and seed 221 by 3.51 s against 2.69.

There were [two causes](bursts-are-not-slowness.md). Bursts had servers ejected as slow, one after another, and the credit of pages took its own queue for distance.

The limit has not been changed, and `.ci/run` again expects every seed to pass. One of twelve floods that were chosen as hard, and run with no storm before them, still missed it by 15 ms.
