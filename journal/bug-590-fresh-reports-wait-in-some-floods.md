# Bug 590: fresh reports wait in some floods

Status: open. Found by the storms. It costs time only.

Two storms in five end with a flood of backlogs, on links that have three to seven times what they need. Fresh reports may wait 2 s more than twice their longest wait before it.
Of the 160 such seeds from 40 to 439, two miss that: seed 206 by 2.66 s against 2.39, and seed 221 by 3.51 s against 2.69.

The cause has not been traced. On such links servers are still put out of the routes as slow, which is [bug 107](bug-107-three-overloads-outlast-their-causes.md), and an earlier build did that on seed 221.
Both seeds passed just before pages were taken out of a returning server's padding, but any change deals the seeds anew, so that shows little.

The limit has not been changed. `.ci/run` expects exactly those two seeds to fail, and in that way. A change to the servers may move the failure to other seeds.
