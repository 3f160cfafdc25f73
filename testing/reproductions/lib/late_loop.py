"""Adds the dial `late` to rig.py. While it holds some milliseconds, each turn of a server's loop spends that long,
so a few vehicles can overload it."""

import rig

# Over the 100 ms at which a loop refuses packets, and under the 200 ms that count as a lull between refusals.
LATE_MS = 110

READING = "int done = real(id, t);"
assert READING in rig.SHIM
rig.SHIM = "static void be_late(int);" + rig.SHIM.replace(READING, f"be_late(id); {READING}")
rig.SHIM += r"""
#include <sys/socket.h>
#include <sys/epoll.h>
static __thread int is_the_loop, has_woken, is_reading;
int epoll_wait(int fd, struct epoll_event *events, int most, int timeout) {
    static int (*real)(int, struct epoll_event *, int, int); if (!real) real = dlsym(RTLD_NEXT, "epoll_wait");
    has_woken = 1; return real(fd, events, most, timeout);
}
int recvmmsg(int fd, struct mmsghdr *messages, unsigned most, int flags, struct timespec *timeout) {
    static int (*real)(int, struct mmsghdr *, unsigned, int, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "recvmmsg");
    is_the_loop = is_reading = 1; return real(fd, messages, most, flags, timeout);
}
static long long now_ms(void) {
    struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000LL + t.tv_nsec / 1000000;
}
static void be_late(int clock) {  /* The loop reads the wall clock in every turn. */
    char text[100];
    if (clock != CLOCK_REALTIME || !is_the_loop || !has_woken) return;
    /* Late at that point, it would doze through its next turn, which would count as a lull. */
    if (is_reading) { is_reading = 0; return; }
    has_woken = 0;
    if (dial("late", text)) for (long long ends = now_ms() + atoi(text); now_ms() < ends;) {}
}
"""
