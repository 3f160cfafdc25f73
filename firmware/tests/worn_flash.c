/* Linked into the Linux example with --wrap, this gives its flash the faults that the environment names.
 *
 * MISREAD_AT=ADDRESS          The first read of that byte has a wrong bit.
 * MISREAD_AFTER_WRITE=NUMBER  The three reads after that write give all ones.
 * STUCK_AT=ADDRESS            The top bit of that byte always reads as 0. */

#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t __real_pread(int file, void *bytes, size_t length, off_t address);
ssize_t __real_pwrite(int file, const void *bytes, size_t length, off_t address);

static int blank_reads;

static long setting(const char *name) { return getenv(name) ? atol(getenv(name)) : -1; }

ssize_t __wrap_pread(int file, uint8_t *bytes, size_t length, off_t address) {
    ssize_t read = __real_pread(file, bytes, length, address);
    long misread = setting("MISREAD_AT") - address, stuck = setting("STUCK_AT") - address;
    if (misread >= 0 && misread < read) {
        bytes[misread] ^= 1;
        unsetenv("MISREAD_AT");
    }
    if (stuck >= 0 && stuck < read) bytes[stuck] &= 0x7f;
    if (blank_reads) {
        blank_reads--;
        memset(bytes, 0xff, length);
    }
    return read;
}

ssize_t __wrap_pwrite(int file, const void *bytes, size_t length, off_t address) {
    static long writes;
    if (++writes == setting("MISREAD_AFTER_WRITE")) blank_reads = 3;
    return __real_pwrite(file, bytes, length, address);
}
