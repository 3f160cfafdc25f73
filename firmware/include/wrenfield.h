/* Wrenfield Ingest's vehicle library: gets each report saved and acknowledged.
 *
 * It has no heap, thread, clock or socket. You supply time, randomness, datagrams and flash. After each
 * wrenfield_push or wrenfield_receive, and at wrenfield_next_deadline, call wrenfield_poll_transmit until
 * it returns 0. Calls on one vehicle must not overlap. firmware/README.md has the sizes and an outline. */

#ifndef WRENFIELD_H
#define WRENFIELD_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define WRENFIELD_MAX_REPORT_BYTES 1024
#define WRENFIELD_MAX_DATAGRAM_BYTES 1200
#define WRENFIELD_MAX_EXTRAS_BYTES 217 /* in all, counting 2 more for each */
#define WRENFIELD_MAX_RESULT_BYTES 192
#define WRENFIELD_NEVER UINT64_MAX

/* All of one vehicle's memory. It holds keys, and must not be copied. */
typedef struct {
    uint64_t opaque[632];
} wrenfield_vehicle;

/* The fields of the file that `wrenfield enroll` writes. firmware/credentials.py converts it. */
typedef struct {
    uint8_t private_key[32]; /* not read if the platform has `agree` */
    uint8_t public_key[32];
    uint8_t session[8]; /* big-endian */
    uint8_t issuer[4];
    uint8_t signature[64];
    uint8_t handshake_key[166]; /* series 2, date 4, public key, root, successor, signature */
    uint8_t pass[8];
} wrenfield_credentials;

/* A typed field that rides in a packet or an ack, and is neither saved nor acknowledged. */
typedef struct {
    uint8_t type; /* 64 to 127 are the application's */
    uint8_t length;
    const uint8_t *value;
} wrenfield_extra;

/* No function but `agree` and `on_extra` may be null. Each is given `context`. */
typedef struct {
    void *context;
    /* Must be fit for keys: a hardware generator, or a DRBG that it seeds. */
    void (*random)(void *context, uint8_t *bytes, size_t length);

    /* NOR flash for the outbox alone, addressed from 0. Unless it misreads, nothing is written twice between
     * erasures. Every write is read back, so failures need not be reported. `bytes` may have any alignment. Give
     * zeros for what cannot be read. Erase it all before giving a device another vehicle's credentials. */
    void (*flash_read)(void *context, uint32_t address, uint8_t *bytes, size_t length);
    void (*flash_write)(void *context, uint32_t address, const uint8_t *bytes, size_t length);
    void (*flash_erase)(void *context, uint32_t sector_address);
    uint32_t sector_bytes; /* a power of two, from 2,048 */
    uint32_t sectors;      /* at least 4, of which two hold no reports; nor does a third from 5, or a fourth from 16 */
    uint32_t write_bytes;  /* the least that can be written: a power of two, up to 32 */

    /* For a private key that stays in a secure element; otherwise null. Writes the X25519 (RFC 7748) of that
     * key and `peer`. It is called by wrenfield_init, for each handshake's hello, and for each welcome that
     * arrives. If it returns false the handshake is tried again later, and reports are kept meanwhile. */
    bool (*agree)(void *context, const uint8_t peer[32], uint8_t shared[32]);

    /* Called by wrenfield_receive for each extra in an ack, which may come twice or never. The value lasts only
     * for the call, which must not call the library. */
    void (*on_extra)(void *context, const wrenfield_extra *extra);
} wrenfield_platform;

/* An integer, since compilers for small machines disagree about the size of an enum. */
typedef int32_t wrenfield_status;
enum {
    WRENFIELD_OK = 0,

    /* What a datagram meant. The library has already acted on it. */
    WRENFIELD_ACKED = 1,      /* some reports are saved, and have left the outbox */
    WRENFIELD_CONNECTED = 2,  /* a handshake succeeded */
    WRENFIELD_BUSY = 3,       /* the group asked for a pause, and the library will retry */
    WRENFIELD_OVER_QUOTA = 4, /* likewise, because this vehicle sends more than it may */
    WRENFIELD_REVOKED = 5,    /* revoked, or its key was replaced; it asks again every hour */
    /* Held reports may be saved twice. Unless wrenfield_group_was_behind, the flash was rolled back or another
     * device has these credentials. This is the only sign of a clone, so report it. */
    WRENFIELD_RENUMBERED = 6,
    /* Some reports decayed in flash before the group had them. The rest go on, and some may have been
     * acknowledged just now. wrenfield_flash_damage has the count. */
    WRENFIELD_REPORTS_LOST = 7,
    /* In place of WRENFIELD_ACKED, if a report has decayed and those around it were erased on the group's count
     * alone. They are saved, unless another device has used these credentials. */
    WRENFIELD_UNCHECKED = 8,

    WRENFIELD_BAD_GEOMETRY = -1,
    WRENFIELD_BAD_LENGTH = -2, /* a report is 1 to WRENFIELD_MAX_REPORT_BYTES */
    WRENFIELD_FULL = -3,       /* push it again once some have been acknowledged */
    WRENFIELD_FLASH_FAILED = -4, /* it misreads, or took no write; a report so refused may count as lost, or arrive */
    WRENFIELD_BAD_CREDENTIALS = -5, /* erased or zeroed, or the private key is not the one that was enrolled */
    WRENFIELD_FOREIGN_FLASH = -6,   /* another vehicle, or a later version of this library, wrote it */
    WRENFIELD_NO_COMMAND = -7,      /* there is none to finish */
};

/* Takes up whatever the flash holds. Give new flash erased: it must show that it reads before any of it is erased
 * here, and all zeros cannot. The same holds for the urgent outbox and the inbox.
 * Both arguments are copied. If it fails, make no other call. After WRENFIELD_FLASH_FAILED call it again, since the
 * chip may not have been awake. */
wrenfield_status wrenfield_init(wrenfield_vehicle *vehicle, const wrenfield_credentials *credentials,
                                const wrenfield_platform *platform);

/* On WRENFIELD_OK the report is in flash, and stays there until the group has proved that it has it. */
wrenfield_status wrenfield_push(wrenfield_vehicle *vehicle, const uint8_t *report, size_t length);

/* The same, and the group learns that the report was made at `now_ms`, however long it waits. Time while the
 * device is off counts only with wrenfield_set_steady_date. */
wrenfield_status wrenfield_push_at(wrenfield_vehicle *vehicle, uint64_t now_ms, const uint8_t *report, size_t length);

/* Urgent reports have a range of flash of their own, so that a full backlog cannot keep one out. Only the flash
 * and `context` of this platform are used. Once it has been used, call this straight after every wrenfield_init,
 * and again if it gives WRENFIELD_FLASH_FAILED, or some reports may be saved twice. */
wrenfield_status wrenfield_init_urgent(wrenfield_vehicle *vehicle, const wrenfield_platform *flash);

/* As wrenfield_push_at, but the report goes at once, and is saved ahead of any backlog. Several go in order, one in each
 * round trip. Without wrenfield_init_urgent it gives WRENFIELD_FULL. */
wrenfield_status wrenfield_push_urgent(wrenfield_vehicle *vehicle, uint64_t now_ms, const uint8_t *report,
                                       size_t length);

/* Lets each report wait in flash for up to `span_ms`, so that several share a packet and an ack, which saves data.
 * At first none waits. wrenfield_send_now ends the wait of those that are held, as before the power goes off. */
void wrenfield_hold_for(wrenfield_vehicle *vehicle, uint32_t span_ms);
void wrenfield_send_now(wrenfield_vehicle *vehicle);

/* Tells the group what the application supports, in bits whose meaning is the application's own. Call it after
 * wrenfield_init. A change later on costs a handshake. */
void wrenfield_declare(wrenfield_vehicle *vehicle, uint16_t supports);

/* Copies `extras`, and puts them in every packet that has room, until the next call. Gives WRENFIELD_BAD_LENGTH,
 * and changes nothing, if they are too long or a type is over 127. */
wrenfield_status wrenfield_set_extras(wrenfield_vehicle *vehicle, const wrenfield_extra *extras, size_t count);

/* Writes the next datagram for the group's UDP address, and returns its length, or 0 if none is due.
 * `now_ms` is any clock that never goes back within a boot, from any origin. It should run on during sleep. */
size_t wrenfield_poll_transmit(wrenfield_vehicle *vehicle, uint64_t now_ms,
                               uint8_t datagram[WRENFIELD_MAX_DATAGRAM_BYTES]);

/* Takes any datagram that arrived. One that means nothing gives WRENFIELD_OK. An ack counts at once only
 * within 10 seconds of its packet; a later one costs a handshake. */
wrenfield_status wrenfield_receive(wrenfield_vehicle *vehicle, uint64_t now_ms, const uint8_t *datagram,
                                   size_t length);

/* Other paths: with these three calls a vehicle steps round a dead server, site or NAT entry, and copies a packet whose
 * ack is late. Without them it sends to one address from one port, and waits for routes to move. */
typedef struct {
    uint8_t address; /* its place in your list of the group's addresses */
    /* Names a source port, and is not its number. Send from socket `port % WRENFIELD_SOCKETS`. If that socket last had
     * another name, first close it, and open it on a new port. */
    uint8_t port;
} wrenfield_path;

#define WRENFIELD_SOCKETS 4

enum {
    WRENFIELD_FIXED_PORT = 0,    /* `port` is always 0 */
    WRENFIELD_ONE_SOCKET = 1,    /* only socket 0 is named, and it has a new port after 20 s of silence or more */
    WRENFIELD_SEVERAL_SOCKETS = 2, /* you read them all, and may open each when it is first named */
};

/* Call it after wrenfield_init, and whenever your list changes. The first address is used whenever it works. */
void wrenfield_set_paths(wrenfield_vehicle *vehicle, uint8_t addresses, int32_t ports);

/* As wrenfield_poll_transmit, and says which way the datagram is to go. */
size_t wrenfield_poll_transmit_on(wrenfield_vehicle *vehicle, uint64_t now_ms,
                                  uint8_t datagram[WRENFIELD_MAX_DATAGRAM_BYTES], wrenfield_path *path);

/* As wrenfield_receive. `path` names the address that the datagram came from and the port that it came to. It is null
 * if the modem does not say, which can only cost a retry or two. */
wrenfield_status wrenfield_receive_on(wrenfield_vehicle *vehicle, uint64_t now_ms, const uint8_t *datagram,
                                      size_t length, const wrenfield_path *path);

/* The list of addresses: see docs/addresses.md. With these three calls a vehicle learns the group's further addresses,
 * and follows their changes. */
#define WRENFIELD_LIST_BYTES 212
#define WRENFIELD_MAX_FURTHER_ADDRESSES 7

typedef struct {
    uint8_t ip[16];  /* IPv6. An IPv4 address is 10 zeros, 0xff, 0xff and its own 4 bytes */
    uint8_t port[2]; /* big-endian */
} wrenfield_address;

typedef struct {
    uint64_t opaque[40];
} wrenfield_addresses;

/* Call it after each wrenfield_init. `memory` must then stay in place. `flash` is copied, and gives one sector of its
 * own. Whatever that holds is checked before use, and a list that it loses is fetched again. `enrolled` is the
 * addresses.bin that `wrenfield enroll` wrote, or null. */
void wrenfield_init_addresses(wrenfield_vehicle *vehicle, wrenfield_addresses *memory, const wrenfield_platform *flash,
                              const uint8_t enrolled[WRENFIELD_LIST_BYTES]);

/* True once after wrenfield_init_addresses, and once after each wrenfield_receive that has changed the list. Then call
 * wrenfield_further_addresses and wrenfield_set_paths. */
bool wrenfield_addresses_have_changed(wrenfield_vehicle *vehicle);

/* Writes the addresses that follow `home` in your list, and returns how many. `home` is where the device was told to
 * send. There are none unless the root's list names it, and all are of its family. */
uint8_t wrenfield_further_addresses(const wrenfield_vehicle *vehicle, const wrenfield_address *home,
                                    wrenfield_address further[WRENFIELD_MAX_FURTHER_ADDRESSES]);

/* Call this when the modem has coverage again, and then wrenfield_poll_transmit. Retries slow down while
 * nothing is heard: to one in 8 seconds after a minute, and one in 5 minutes after three quarters of an hour. */
void wrenfield_link_is_back(wrenfield_vehicle *vehicle);

/* When wrenfield_poll_transmit may next have something, or WRENFIELD_NEVER. The device may sleep until then. */
uint64_t wrenfield_next_deadline(const wrenfield_vehicle *vehicle);

/* How many reports are not yet acknowledged. */
size_t wrenfield_pending(const wrenfield_vehicle *vehicle);

/* Whether the last WRENFIELD_RENUMBERED since wrenfield_init was because the group had lost reports that it had
 * acknowledged. The device is then not at fault, and the library has told the group. */
bool wrenfield_group_was_behind(const wrenfield_vehicle *vehicle);

/* The signs that the flash is wearing out. Put them in a report when they rise. */
typedef struct {
    uint32_t lost_reports;    /* in the flash's whole life */
    uint32_t corrected_reads; /* since wrenfield_init; one wrong bit in a record costs nothing */
    uint32_t failed_writes;   /* and erasures, since wrenfield_init; another sector is then used */
    uint32_t renumberings;    /* in the flash's whole life; a power cut may take WRENFIELD_RENUMBERED */
    uint32_t unchecked_reports; /* in the flash's whole life; see WRENFIELD_UNCHECKED */
} wrenfield_damage;

wrenfield_damage wrenfield_flash_damage(const wrenfield_vehicle *vehicle);

/* 0, or the length of datagram that the oldest report needs, if the path drops those and passes short ones. */
size_t wrenfield_too_long_for_path(const wrenfield_vehicle *vehicle);

/* Commands: see docs/commands.md. A vehicle with no inbox takes none, and they wait on the servers. */
typedef struct {
    uint64_t opaque[416];
} wrenfield_inbox;

/* Its signatures have been checked. The pointers last until it is finished, and no text ends in a zero. */
typedef struct {
    uint8_t id[16];
    uint64_t issued_ms, expires_ms; /* since 1970, by the sender's clock */
    const uint8_t *payload;
    size_t payload_length;
    const char *setting; /* of length 0 unless it is a setting */
    size_t setting_length;
    const char *sender;
    size_t sender_length;
} wrenfield_command;

/* Call it after each wrenfield_init. `inbox` must then stay in place. `flash` is copied, and gives a range of flash
 * apart from the outbox's: at least three sectors and 12 KiB, and better four and 16 KiB. Two and 8 KiB give
 * WRENFIELD_BAD_GEOMETRY, unless they already hold an inbox's record.
 * Replies to the inbox are up to WRENFIELD_MAX_DATAGRAM_BYTES. */
wrenfield_status wrenfield_init_inbox(wrenfield_vehicle *vehicle, wrenfield_inbox *inbox, const wrenfield_platform *flash);

/* Look after wrenfield_init_inbox and after each wrenfield_receive. It gives the same command, through any resets,
 * until wrenfield_finish_command has returned WRENFIELD_OK, and never after. */
bool wrenfield_next_command(const wrenfield_vehicle *vehicle, wrenfield_command *command);

/* Stores a result of up to WRENFIELD_MAX_RESULT_BYTES, for the group to save. Then call wrenfield_poll_transmit. */
wrenfield_status wrenfield_finish_command(wrenfield_vehicle *vehicle, const uint8_t *result, size_t length);

/* The same, but the command's sender is told that it failed. It is not given again. */
wrenfield_status wrenfield_fail_command(wrenfield_vehicle *vehicle, const uint8_t *result, size_t length);

/* Asks whether a command waits, for 86 bytes. A vehicle that is reporting need not, since its acks say so. */
void wrenfield_check_for_commands(wrenfield_vehicle *vehicle);

/* Whether the inbox has nothing to send or to wait for. */
bool wrenfield_inbox_is_idle(const wrenfield_vehicle *vehicle);

/* Gives the true date, as from GNSS. The inbox then rejects a command that has expired, whatever a server says.
 * Call this one if the clock may have been set since the last date, in this boot or an earlier one. Its jump then
 * ages no report, so those from before a spell off are dated late by that spell. */
void wrenfield_set_date(wrenfield_vehicle *vehicle, uint64_t now_ms, uint64_t ms_since_1970);

/* The same, if the clock has not been set since the last date, or both dates are true. Its jump is then time spent
 * off, and counts. Call it early in each boot. With no inbox, any clock that runs while the device is off will do. */
void wrenfield_set_steady_date(wrenfield_vehicle *vehicle, uint64_t now_ms, uint64_t ms_since_1970);

/* You define this. It is called only on a bug in the library, and must not return: reset the device. */
void wrenfield_panic(void);

#ifdef __cplusplus
}
#endif
#endif
