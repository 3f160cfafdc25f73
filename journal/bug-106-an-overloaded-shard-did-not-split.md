# Bug 106: an overloaded shard did not split

Status: fixed. Found by the review of 7bb62ac.

A shard that was offered twice what the group could take split late, or never.

There were two causes. Its least rate was compared with a share that counted its own most, and an overload makes those far apart. With that mended, 2 seeds of 12 still failed.
In the one that we traced, the overload changed the control group's leader every few seconds, and each new leader waited for a window of its own.

A shard whose most is half as much again as its least now counts at its least on both sides. Doing that for steady shards too made a growing group split again after it had come to rest
on 2 seeds of 8, against 1 before and none now. The control group's leader sends its samples to its other replicas, and the next goes on from them. By arithmetic that is about 80 bytes
a shard to each, twelve times a window, and it changes the format of frames.

The old comparison had hidden two false alarms, which are mended too. A backlog's short packets counted as fresh reports. And a window of one hot vehicle, with a moment of many, passed for a load that could be divided.

`a_shard_that_is_deeply_overloaded_splits_by_itself`, in `simulation/tests/growth.rs`, shows it on twelve seeds.

Seeds 13 to 24 then showed two more that did not split. An overload lets so few vehicles through that a sample may miss one half, and the least of the lesser halves was then nothing for a whole window.
Their median now counts, and `a_load_can_be_divided_if_most_of_its_samples_have_both_halves` shows it. One seed of 48 still did not split in the test's 30 s. [Bug 107](bug-107-three-overloads-outlast-their-causes.md) has the cause and its fix.
