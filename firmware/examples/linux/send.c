/* Sends each line of standard input as a report, and exits once all are acknowledged. It fails if damage has lost any.
 * A file stands where a tracker has flash, so what is unacknowledged is sent by the next run.
 *
 * Usage: send CREDENTIALS.BIN OUTBOX HOST PORT */

#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <netdb.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#include "wrenfield.h"

enum { SECTOR_BYTES = 4096, SECTORS = 64, MAX_PATIENCE_MS = 16000 };

static wrenfield_vehicle vehicle;
static int outbox, group = -1, is_connected, has_lost;
static struct addrinfo *addresses, *address;
/* When to give up on the address in use, or 0 if it has answered since the last datagram. */
static uint64_t move_at_ms, patience_ms = 1000;

void wrenfield_panic(void) { abort(); }

static void random_bytes(void *context, uint8_t *bytes, size_t length) {
    if (getrandom(bytes, length, 0) != (ssize_t)length) err(1, "getrandom");
}

static void flash_read(void *context, uint32_t address, uint8_t *bytes, size_t length) {
    if (pread(outbox, bytes, length, address) != (ssize_t)length) err(1, "reading the outbox");
}

static void flash_write(void *context, uint32_t address, const uint8_t *bytes, size_t length) {
    if (pwrite(outbox, bytes, length, address) != (ssize_t)length) err(1, "writing the outbox");
}

static void flash_erase(void *context, uint32_t address) {
    uint8_t erased[SECTOR_BYTES];
    memset(erased, 0xff, sizeof erased);
    flash_write(context, address, erased, sizeof erased);
}

static uint64_t now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return (uint64_t)now.tv_sec * 1000 + (uint64_t)now.tv_nsec / 1000000;
}

static void connect_to_next_address(void) {
    address = address && address->ai_next ? address->ai_next : addresses;
    if (group >= 0) close(group);
    group = socket(address->ai_family, SOCK_DGRAM, 0);
    is_connected = !connect(group, address->ai_addr, address->ai_addrlen);
}

static void transmit(const uint8_t *datagram, size_t length) {
    if (move_at_ms && now_ms() >= move_at_ms && (addresses->ai_next || !is_connected)) {
        connect_to_next_address();
        move_at_ms = 0;
        if (patience_ms < MAX_PATIENCE_MS) patience_ms *= 2;
    }
    if (!move_at_ms) move_at_ms = now_ms() + patience_ms;
    /* A failure to send is what being out of coverage looks like, and is retried like any loss. */
    send(group, datagram, length, 0);
}

/* Sends what is due, then waits for one datagram or for the next deadline. */
static void step(void) {
    uint8_t datagram[WRENFIELD_MAX_DATAGRAM_BYTES];
    size_t length;
    while ((length = wrenfield_poll_transmit(&vehicle, now_ms(), datagram))) transmit(datagram, length);

    uint64_t now = now_ms(), deadline = wrenfield_next_deadline(&vehicle);
    uint64_t wait_ms = deadline > now ? deadline - now : 0;
    if (poll(&(struct pollfd){.fd = group, .events = POLLIN}, 1, wait_ms < 1000 ? (int)wait_ms : 1000) < 1) return;
    ssize_t received = recv(group, datagram, sizeof datagram, MSG_DONTWAIT);
    if (received < 0) return;
    move_at_ms = 0;

    switch (wrenfield_receive(&vehicle, now_ms(), datagram, (size_t)received)) {
    case WRENFIELD_RENUMBERED:
        warnx("the session was renumbered: %s", wrenfield_group_was_behind(&vehicle)
                                                    ? "the group lacks reports that it had acknowledged"
                                                    : "is another device using these credentials?");
        break;
    case WRENFIELD_REPORTS_LOST:
        warnx("reports lost so far: %u", wrenfield_flash_damage(&vehicle).lost_reports);
        has_lost = 1;
        break;
    case WRENFIELD_UNCHECKED: warnx("some reports around a destroyed one were erased unchecked"); break;
    case WRENFIELD_REVOKED: errx(1, "this vehicle has been revoked");
    case WRENFIELD_FLASH_FAILED: errx(1, "the outbox failed");
    }
    if (wrenfield_too_long_for_path(&vehicle)) errx(1, "the path is too narrow for the oldest report");
}

int main(int argc, char **argv) {
    if (argc != 5) errx(2, "usage: send CREDENTIALS.BIN OUTBOX HOST PORT");
    wrenfield_credentials credentials;
    FILE *file = fopen(argv[1], "rb");
    if (!file || fread(&credentials, sizeof credentials, 1, file) != 1) errx(1, "cannot read %s", argv[1]);
    fclose(file);

    outbox = open(argv[2], O_RDWR | O_CREAT | O_DSYNC, 0600);
    if (outbox >= 0 && flock(outbox, LOCK_EX | LOCK_NB)) err(1, "cannot lock %s; is another run using it?", argv[2]);
    if (outbox < 0) err(1, "%s", argv[2]);
    /* New flash comes erased. */
    for (uint32_t sector = lseek(outbox, 0, SEEK_END) / SECTOR_BYTES; sector < SECTORS; sector++)
        flash_erase(NULL, sector * SECTOR_BYTES);
    if (getaddrinfo(argv[3], argv[4], &(struct addrinfo){.ai_socktype = SOCK_DGRAM}, &addresses)) errx(1, "no such address");
    connect_to_next_address();

    wrenfield_platform platform = {
        .random = random_bytes,
        .flash_read = flash_read,
        .flash_write = flash_write,
        .flash_erase = flash_erase,
        .sector_bytes = SECTOR_BYTES,
        .sectors = SECTORS,
        .write_bytes = 1,
    };
    switch (wrenfield_init(&vehicle, &credentials, &platform)) {
    case WRENFIELD_OK: break;
    case WRENFIELD_BAD_CREDENTIALS: errx(1, "the credentials are blank, or have the wrong private key");
    case WRENFIELD_FOREIGN_FLASH: errx(1, "the outbox is another vehicle's, or another version's");
    default: errx(1, "the outbox cannot be used");
    }

    char *line = NULL;
    ssize_t length;
    for (size_t capacity = 0; (length = getline(&line, &capacity, stdin)) > 0;) {
        if (line[length - 1] == '\n') length--;
        wrenfield_status status;
        while ((status = wrenfield_push(&vehicle, (uint8_t *)line, (size_t)length)) == WRENFIELD_FULL) step();
        if (status != WRENFIELD_OK) errx(1, "a report was not taken: status %d", status);
    }
    if (ferror(stdin)) err(1, "reading standard input");
    free(line);
    while (wrenfield_pending(&vehicle)) step();
    if (wrenfield_flash_damage(&vehicle).corrected_reads) warnx("a wrong bit in the outbox was corrected");
    return has_lost;
}
