/* Preloaded into a server by the drill, so that its disk can be slowed and its wall clock stepped
 * from outside. The server has no such switches of its own. See preload.rs for the other half. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define NS_PER_S 1000000000

enum { WORKS, HANGS, FAILS };

/* The layout of `Shared` in preload.rs. */
struct shared {
    _Atomic int64_t sync_delay_ns;
    _Atomic int64_t clock_offset_ns;
    _Atomic int64_t syncs_seen;
    /* What becomes of the syncs of files whose paths contain `broken_path`. */
    _Atomic int64_t breakage;
    char broken_path[64];
};

static struct shared *shared;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

/* Another library's constructor may read the clock before ours has run, so every entry point calls
 * this. The process has one thread until `main`, by when the constructor has. */
__attribute__((constructor)) static void attach(void) {
    if (shared) return;
    const char *path = getenv("WRENFIELD_DRILL_DIALS");
    int fd = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
    void *mapped = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    /* Running on without the fault would make the drill softer than it claims to be. */
    if (mapped == MAP_FAILED) abort();
    close(fd);
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    shared = mapped;
}

static int breakage_of(int fd) {
    int breakage = shared->breakage;
    if (breakage == WORKS) return WORKS;
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, shared->broken_path) ? breakage : WORKS;
}

/* The delay comes first, so that a power loss during it finds the data still unsynced. */
static int sync_slowly(const char *name, int fd) {
    attach();
    shared->syncs_seen++;
    int64_t delay_ns = shared->sync_delay_ns;
    struct timespec left = {delay_ns / NS_PER_S, delay_ns % NS_PER_S};
    while (delay_ns > 0 && nanosleep(&left, &left) == -1 && errno == EINTR) {}
    while (breakage_of(fd) == HANGS) usleep(10000);
    if (breakage_of(fd) == FAILS) {
        errno = EIO;
        return -1;
    }
    int (*real)(int) = dlsym(RTLD_NEXT, name);
    return real(fd);
}

int fsync(int fd) { return sync_slowly("fsync", fd); }
int fdatasync(int fd) { return sync_slowly("fdatasync", fd); }
int syncfs(int fd) { return sync_slowly("syncfs", fd); }

int clock_gettime(clockid_t clock, struct timespec *now) {
    attach();
    int failed = real_clock_gettime(clock, now);
    if (failed || (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE)) return failed;
    int64_t offset_ns = shared->clock_offset_ns;
    /* One second is borrowed so that the remainder is never negative. */
    int64_t ns = now->tv_nsec + offset_ns % NS_PER_S + NS_PER_S;
    now->tv_sec += offset_ns / NS_PER_S + ns / NS_PER_S - 1;
    now->tv_nsec = ns % NS_PER_S;
    return 0;
}

int gettimeofday(struct timeval *restrict out, void *restrict zone) {
    (void)zone;
    struct timespec now;
    if (clock_gettime(CLOCK_REALTIME, &now)) return -1;
    *out = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *out) {
    struct timespec now;
    if (clock_gettime(CLOCK_REALTIME, &now)) return -1;
    if (out) *out = now.tv_sec;
    return now.tv_sec;
}
