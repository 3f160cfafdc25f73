/* Preloaded into a server, to make it slow, its disk hang or fail, and its wall clock wrong. See shim.py.
 *
 * Each fault is a symbolic link in the folder AUDIT_DIALS, since one call reads a link and none sees half of it.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static char *in_dials(const char *name, char *path) {
    snprintf(path, PATH_MAX, "%s/%s", getenv("AUDIT_DIALS"), name);
    return path;
}

static int read_link(const char *link, char *text) {
    int before = errno;
    ssize_t length = readlink(link, text, PATH_MAX - 1);
    text[length > 0 ? length : 0] = 0;
    errno = before;
    return length > 0;
}

/* Whether that dial holds a part of this file's path. If so, leaves a mark to show that the fault was real. */
static int strikes(const char *dial, int fd) {
    char link[PATH_MAX], part[PATH_MAX], path[PATH_MAX];
    if (!read_link(in_dials(dial, link), part)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!read_link(link, path) || !strstr(path, part)) return 0;
    mkdir(in_dials("struck", link), 0700);
    return 1;
}

static int fails(const char *hang, const char *fail, int fd) {
    while (strikes(hang, fd)) usleep(50000);
    if (!strikes(fail, fd)) return 0;
    errno = EUCLEAN; /* as for a corrupt extent tree: not the EIO that everyone expects */
    return 1;
}

/* Takes as many microseconds as that dial says, so many times. It sleeps, so that a slow server costs others nothing. */
static void lag(const char *dial, long times) {
    char link[PATH_MAX], us[PATH_MAX];
    if (times > 0 && read_link(in_dials(dial, link), us)) usleep(times * atol(us));
}

static void lag_if_in(const char *dial, const char *part, int fd) {
    char link[PATH_MAX], path[PATH_MAX];
    if (!read_link(in_dials(dial, link), path)) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (read_link(link, path) && strstr(path, part)) lag(dial, 1);
}

static int sync_by(long call, int fd) {
    lag("syncs lag", 1);
    lag_if_in("flushes lag", "/shards/", fd);
    return fails("syncs hang", "syncs fail", fd) ? -1 : syscall(call, fd);
}

int fsync(int fd) { return sync_by(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }

ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    lag_if_in("reads lag", "/shards/", fd);
    lag_if_in("archive lag", "/lake/", fd);
    return fails("reads hang", "reads fail", fd) ? -1 : syscall(SYS_pread64, fd, to, length, at);
}

ssize_t read(int fd, void *to, size_t length) {
    lag_if_in("archive lag", "/lake/", fd);
    return syscall(SYS_read, fd, to, length);
}

int recvmmsg(int fd, struct mmsghdr *messages, unsigned most, int flags, struct timespec *timeout) {
    int count = syscall(SYS_recvmmsg, fd, messages, most, flags, timeout);
    lag("datagrams lag", count);
    return count;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    char link[PATH_MAX], ahead_s[PATH_MAX];
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME && read_link(in_dials("clock", link), ahead_s)) time->tv_sec += atoll(ahead_s);
    return result;
}
