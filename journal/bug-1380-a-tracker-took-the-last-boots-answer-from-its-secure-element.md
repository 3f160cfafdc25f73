# Bug 1380: a tracker took the last boot's answer from its secure element

Status: fixed. Found by `firmware/check`, which failed once with "the tracker said panic 0". The same image then passed 28 road tests.

The first guesses were a panic in the library, which had just changed, and the stack, which has under 200 bytes to spare. But the example also said "panic 0" when `wrenfield_init` returned an error.

The road test resets the tracker just after it has pushed an urgent report behind a backlog. That report starts a handshake, whose hello asks the secure element for a secret. A reset does not stop the element. If it fell between the question and the answer, the next boot read that answer as the element's public key, and `wrenfield_init` rightly refused the credentials.

The one failure left no trace that could prove this. But with an element that takes 0.5 s and a reset that is 0.1 s late, the unchanged example failed at the same line with the same words in 2 runs of 2. It passed 2 of 2 with a prompt reset, and 3 of 3 with the late one once it was fixed.

The fault was in the example's driver, and the library is unchanged. A request now begins with a word, so that the element can find it behind one that was cut short. An answer repeats the key that was asked about, and the driver skips whatever comes before that. The example also says the status with which it failed to start. Its peak RAM is the same.

The test is `reset_during_a_hello` in `road_test.py`, which has all or part of an answer reach the next boot. With the old driver and its framing, it fails with "panic -5", which is `WRENFIELD_BAD_CREDENTIALS`. No test cuts a request short.
