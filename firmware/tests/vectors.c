/* Plays the test vectors in docs/protocol.md through the C interface. No server sends extras yet, so this is
 * also where an ack's reach an application. Usage: vectors PROTOCOL.MD */

#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "wrenfield.h"

#define SECTOR_BYTES 4096

static char document[1 << 17], heard[64];
static uint8_t flash[8 * SECTOR_BYTES], row[WRENFIELD_MAX_DATAGRAM_BYTES];
static wrenfield_vehicle vehicle;
static uint64_t now_ms;

/* Puts the vector of this name in `row`, and returns its length. Its later lines are indented. */
static size_t look_up(const char *name) {
    char start[20];
    snprintf(start, sizeof start, "\n%-18s", name);
    const char *hex = strstr(document, start);
    assert(hex);
    size_t length = 0;
    for (hex += 19; *hex != '\n' || hex[1] == ' '; hex += 2) {
        hex += strspn(hex, "\n ");
        sscanf(hex, "%2hhx", &row[length++]);
    }
    return length;
}

static void sends(const char *name) {
    uint8_t sent[WRENFIELD_MAX_DATAGRAM_BYTES];
    size_t length;
    while (!(length = wrenfield_poll_transmit(&vehicle, now_ms, sent))) {
        now_ms = wrenfield_next_deadline(&vehicle);
        assert(now_ms != WRENFIELD_NEVER);
    }
    if (length != look_up(name) || memcmp(sent, row, length)) {
        fprintf(stderr, "the library's %s is not the document's\n", name);
        exit(1);
    }
}

static wrenfield_status receives(const char *name) { return wrenfield_receive(&vehicle, now_ms, row, look_up(name)); }
static void push(const char *text) { assert(wrenfield_push(&vehicle, (const uint8_t *)text, strlen(text)) == 0); }

static void not_random(void *_, uint8_t *bytes, size_t length) { memset(bytes, 6, length); }
static void flash_read(void *_, uint32_t at, uint8_t *bytes, size_t length) { memcpy(bytes, flash + at, length); }
static void flash_write(void *_, uint32_t at, const uint8_t *bytes, size_t length) { memcpy(flash + at, bytes, length); }
static void flash_erase(void *_, uint32_t at) { memset(flash + at, 0xff, SECTOR_BYTES); }
static void on_extra(void *_, const wrenfield_extra *extra) {
    sprintf(heard + strlen(heard), "%d=%.*s;", extra->type, extra->length, (const char *)extra->value);
}
void wrenfield_panic(void) { abort(); }

int main(int argc, char **argv) {
    FILE *file = argc == 2 ? fopen(argv[1], "r") : NULL;
    assert(file && fread(document, 1, sizeof document - 1, file));
    memset(flash, 0xff, sizeof flash);

    wrenfield_credentials credentials;
    memset(credentials.private_key, 5, 32);
    memcpy(credentials.public_key, row, look_up("vehicle public"));
    memcpy(credentials.session, row, look_up("session"));
    memcpy(credentials.signature, row, look_up("certificate"));
    look_up("root public key");
    memcpy(credentials.issuer, row, 4);
    memcpy(credentials.handshake_key, row, look_up("handshake key"));
    memcpy(credentials.pass, row, look_up("pass"));
    wrenfield_platform platform = {.random = not_random, .flash_read = flash_read, .flash_write = flash_write,
                                   .flash_erase = flash_erase, .sector_bytes = SECTOR_BYTES, .sectors = 8,
                                   .write_bytes = 4, .on_extra = on_extra};
    assert(wrenfield_init(&vehicle, &credentials, &platform) == WRENFIELD_OK);

    wrenfield_declare(&vehicle, 5);
    push("north");
    sends("hello");
    receives("cookie");
    sends("second hello");
    assert(receives("welcome") == WRENFIELD_CONNECTED);
    sends("packet 0");
    receives("ack 0");
    sends("packet 1");
    sends("packet 2");
    assert(receives("ack 2") == WRENFIELD_ACKED);
    push("east");
    push("south");
    sends("packet 3");
    sends("packet 4");
    assert(receives("ack 3") == WRENFIELD_ACKED);
    push("west");
    sends("packet 5");
    assert(receives("ack 5") == WRENFIELD_ACKED && !*heard);

    wrenfield_extra ready = {64, 19, (const uint8_t *)"ready for a command"}, bad = {128, 0, NULL};
    assert(wrenfield_set_extras(&vehicle, &ready, 1) == WRENFIELD_OK);
    assert(wrenfield_set_extras(&vehicle, &bad, 1) == WRENFIELD_BAD_LENGTH);
    push("home");
    sends("packet 6");
    assert(receives("ack 6") == WRENFIELD_ACKED && !strcmp(heard, "65=honk;66=;"));
    assert(wrenfield_pending(&vehicle) == 0);
    puts("the C library sends the document's vectors, and hands over an ack's extras");
}
