/* Sends each line of standard input as a report, and exits once all are acknowledged. It fails if damage has lost any.
 * A file stands where a tracker has flash, so what is unacknowledged is sent by the next run.
 *
 * Usage: send CREDENTIALS.BIN OUTBOX HOST PORT [HOST PORT]...
 * It sends to the first address whenever that works. The group's list adds others, and is kept in OUTBOX.addresses.
 * To start with one, append addresses.bin to CREDENTIALS.BIN. */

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

enum { SECTOR_BYTES = 4096, SECTORS = 64, MAX_ADDRESSES = 8, SOCKETS = 2 * WRENFIELD_SOCKETS };

static wrenfield_vehicle vehicle;
static wrenfield_addresses list;
static int outbox, list_file, has_lost;
static struct sockaddr_storage addresses[MAX_ADDRESSES + WRENFIELD_MAX_FURTHER_ADDRESSES];
static uint8_t address_count, told_count;
/* IPv4's, and then IPv6's. Each is opened when it is first needed. */
static struct pollfd sockets[SOCKETS];
static wrenfield_path last_paths[SOCKETS];

void wrenfield_panic(void) { abort(); }

static void random_bytes(void *context, uint8_t *bytes, size_t length) {
    if (getrandom(bytes, length, 0) != (ssize_t)length) err(1, "getrandom");
}

/* The context is the file. */
static void flash_read(void *context, uint32_t address, uint8_t *bytes, size_t length) {
    if (pread(*(int *)context, bytes, length, address) != (ssize_t)length) err(1, "reading the outbox");
}

static void flash_write(void *context, uint32_t address, const uint8_t *bytes, size_t length) {
    if (pwrite(*(int *)context, bytes, length, address) != (ssize_t)length) err(1, "writing the outbox");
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

static void look_up(const char *host, const char *port) {
    struct addrinfo *found;
    if (getaddrinfo(host, port, &(struct addrinfo){.ai_socktype = SOCK_DGRAM}, &found)) errx(1, "no such address");
    for (struct addrinfo *it = found; it && address_count < MAX_ADDRESSES; it = it->ai_next) {
        memcpy(&addresses[address_count++], it->ai_addr, it->ai_addrlen);
    }
    freeaddrinfo(found);
}

/* The list's addresses follow those that it was told. */
static void follow_the_list(void) {
    if (!wrenfield_addresses_have_changed(&vehicle)) return;
    const bool is_ipv4 = addresses[0].ss_family == AF_INET;
    const size_t ip_at = is_ipv4 ? offsetof(struct sockaddr_in, sin_addr) : offsetof(struct sockaddr_in6, sin6_addr);
    const size_t port_at = offsetof(struct sockaddr_in, sin_port), ip_bytes = is_ipv4 ? 4 : 16;

    wrenfield_address home = {.ip = {[10] = 0xff, 0xff}}, further[WRENFIELD_MAX_FURTHER_ADDRESSES];
    memcpy(home.ip + 16 - ip_bytes, (uint8_t *)addresses + ip_at, ip_bytes);
    memcpy(home.port, (uint8_t *)addresses + port_at, 2);
    address_count = told_count;
    for (uint8_t nth = 0, count = wrenfield_further_addresses(&vehicle, &home, further); nth < count; nth++) {
        uint8_t *next = memcpy(&addresses[address_count++], addresses, sizeof *addresses);
        memcpy(next + ip_at, further[nth].ip + 16 - ip_bytes, ip_bytes);
        memcpy(next + port_at, further[nth].port, 2);
    }
    wrenfield_set_paths(&vehicle, address_count, WRENFIELD_SEVERAL_SOCKETS);
}

static void transmit(const uint8_t *datagram, size_t length, wrenfield_path path) {
    const struct sockaddr_storage *to = &addresses[path.address];
    int nth = (to->ss_family == AF_INET6) * WRENFIELD_SOCKETS + path.port % WRENFIELD_SOCKETS;
    if (sockets[nth].fd < 0 || last_paths[nth].port != path.port) {
        if (sockets[nth].fd >= 0) close(sockets[nth].fd);
        sockets[nth].fd = socket(to->ss_family, SOCK_DGRAM, 0);
    }
    last_paths[nth] = path;
    /* A failure to send is what being out of coverage looks like, and is retried like any loss. */
    sendto(sockets[nth].fd, datagram, length, 0, (const struct sockaddr *)to, sizeof *to);
}

static void receive(int nth) {
    uint8_t datagram[WRENFIELD_MAX_DATAGRAM_BYTES];
    struct sockaddr_storage from = {0};
    ssize_t length = recvfrom(sockets[nth].fd, datagram, sizeof datagram, MSG_DONTWAIT, (struct sockaddr *)&from,
                              &(socklen_t){sizeof from});
    if (length < 0) return;
    wrenfield_path path = last_paths[nth];
    for (uint8_t at = 0; at < address_count; at++) {
        if (!memcmp(&addresses[at], &from, sizeof from)) path.address = at;
    }

    switch (wrenfield_receive_on(&vehicle, now_ms(), datagram, (size_t)length, &path)) {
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

/* Sends what is due, then waits for datagrams or for the next deadline. */
static void step(void) {
    uint8_t datagram[WRENFIELD_MAX_DATAGRAM_BYTES];
    wrenfield_path path;
    follow_the_list();
    for (size_t length; (length = wrenfield_poll_transmit_on(&vehicle, now_ms(), datagram, &path));) {
        transmit(datagram, length, path);
    }

    uint64_t now = now_ms(), deadline = wrenfield_next_deadline(&vehicle);
    uint64_t wait_ms = deadline > now ? deadline - now : 0;
    if (poll(sockets, SOCKETS, wait_ms < 1000 ? (int)wait_ms : 1000) < 1) return;
    for (int nth = 0; nth < SOCKETS; nth++) {
        if (sockets[nth].revents) receive(nth);
    }
}

int main(int argc, char **argv) {
    if (argc < 5 || argc % 2 == 0) errx(2, "usage: send CREDENTIALS.BIN OUTBOX HOST PORT [HOST PORT]...");
    wrenfield_credentials credentials;
    FILE *file = fopen(argv[1], "rb");
    if (!file || fread(&credentials, sizeof credentials, 1, file) != 1) errx(1, "cannot read %s", argv[1]);
    uint8_t enrolled[WRENFIELD_LIST_BYTES];
    const bool has_a_list = fread(enrolled, sizeof enrolled, 1, file) == 1;
    fclose(file);

    outbox = open(argv[2], O_RDWR | O_CREAT | O_DSYNC, 0600);
    if (outbox >= 0 && flock(outbox, LOCK_EX | LOCK_NB)) err(1, "cannot lock %s; is another run using it?", argv[2]);
    if (outbox < 0) err(1, "%s", argv[2]);
    /* New flash comes erased. */
    for (uint32_t sector = lseek(outbox, 0, SEEK_END) / SECTOR_BYTES; sector < SECTORS; sector++)
        flash_erase(&outbox, sector * SECTOR_BYTES);
    for (int at = 3; at < argc; at += 2) look_up(argv[at], argv[at + 1]);
    told_count = address_count;
    for (int nth = 0; nth < SOCKETS; nth++) sockets[nth] = (struct pollfd){.fd = -1, .events = POLLIN};

    wrenfield_platform platform = {
        .context = &outbox,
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

    char *name;
    if (asprintf(&name, "%s.addresses", argv[2]) < 0) err(1, "asprintf");
    list_file = open(name, O_RDWR | O_CREAT, 0644);
    if (list_file < 0 || ftruncate(list_file, SECTOR_BYTES)) err(1, "%s", name);
    free(name);
    platform.context = &list_file;
    wrenfield_init_addresses(&vehicle, &list, &platform, has_a_list ? enrolled : NULL);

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
