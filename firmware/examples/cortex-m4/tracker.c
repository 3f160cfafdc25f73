/* A tracker for a Cortex-M4 with no operating system. Each line that arrives on its console is a report,
 * and an urgent one if it starts with "!".
 * Datagrams go through a modem on a second serial port, framed as in SLIP (RFC 1055). The modem has
 * one socket. A frame to it begins with the name of a source port, and the wrenfield_address to send to. The modem
 * sends an empty frame when it has found coverage. It announces each command on its console, and the next line
 * that starts with '=' is that command's result. */

#include "board.h"
#include "wrenfield.h"

enum { SLIP_END = 0xc0, SLIP_ESC = 0xdb, SLIP_ESC_END = 0xdc, SLIP_ESC_ESC = 0xdd };

/* A fleet that pays for its data would hold reports for far longer. */
enum { HOLD_MS = 200 };

static wrenfield_vehicle vehicle;
static wrenfield_inbox inbox;
static wrenfield_addresses list;
static wrenfield_address addresses[1 + WRENFIELD_MAX_FURTHER_ADDRESSES];

void wrenfield_panic(void) {
    console_say("panic", 0);
    board_reset();
}

static void put_escaped(uint8_t byte) {
    if (byte == SLIP_END || byte == SLIP_ESC) {
        uart_put(MODEM, SLIP_ESC);
        byte = byte == SLIP_END ? SLIP_ESC_END : SLIP_ESC_ESC;
    }
    uart_put(MODEM, byte);
}

static void transmit(void) {
    uint8_t datagram[WRENFIELD_MAX_DATAGRAM_BYTES];
    wrenfield_path path;
    for (size_t length; (length = wrenfield_poll_transmit_on(&vehicle, board_now_ms(), datagram, &path));) {
        put_escaped(path.port);
        for (size_t at = 0; at < sizeof *addresses; at++) put_escaped(((uint8_t *)&addresses[path.address])[at]);
        for (size_t at = 0; at < length; at++) put_escaped(datagram[at]);
        uart_put(MODEM, SLIP_END);
    }
}

static void announce_command(void) {
    wrenfield_command command;
    if (wrenfield_next_command(&vehicle, &command)) console_say("command", command.payload_length);
}

static void on_datagram(const uint8_t *datagram, size_t length) {
    const bool had_a_command = wrenfield_next_command(&vehicle, &(wrenfield_command){0});
    wrenfield_status status = wrenfield_receive(&vehicle, board_now_ms(), datagram, length);
    if (!had_a_command) announce_command();
    if (status == WRENFIELD_CONNECTED) {
        console_say("connected", 0);
    } else if (status == WRENFIELD_ACKED) {
        console_say("ram", board_peak_ram_bytes());
        console_say("pending", wrenfield_pending(&vehicle));
    } else if (status != WRENFIELD_OK && status != WRENFIELD_BUSY) {
        console_say("warning", status);
    }
}

static void on_modem_byte(uint8_t byte) {
    /* Without an inbox, 256 bytes would do. */
    static uint8_t datagram[WRENFIELD_MAX_DATAGRAM_BYTES], last;
    static size_t length;
    if (byte == SLIP_END && length == 0) {
        wrenfield_link_is_back(&vehicle);
        console_say("due", wrenfield_next_deadline(&vehicle) <= board_now_ms());
        console_say("seconds", board_now_ms() / 1000);
    } else if (byte == SLIP_END) {
        on_datagram(datagram, length);
        length = 0;
    } else if (byte != SLIP_ESC && length < sizeof datagram) {
        datagram[length++] = last != SLIP_ESC ? byte : byte == SLIP_ESC_END ? SLIP_END : SLIP_ESC;
    }
    last = byte;
}

static void on_console_byte(uint8_t byte) {
    static uint8_t report[WRENFIELD_MAX_REPORT_BYTES];
    static size_t length;
    if (byte == '\n' && length && report[0] == '=') {
        wrenfield_status status = wrenfield_finish_command(&vehicle, report + 1, length - 1);
        console_say(status == WRENFIELD_OK ? "finished" : "warning", status);
        length = 0;
    } else if (byte == '\n') {
        /* A line that is too long is refused, as an empty one is. */
        wrenfield_status status = (report[0] == '!' ? wrenfield_push_urgent : wrenfield_push_at)(
            &vehicle, board_now_ms(), report, length > sizeof report ? 0 : length);
        console_say(status == WRENFIELD_OK ? "queued" : "warning", status);
        length = 0;
    } else if (length < sizeof report) {
        report[length++] = byte;
    } else {
        length = sizeof report + 1;
    }
}

/* Says why the library would not start. */
static void require(wrenfield_status status) {
    if (status == WRENFIELD_OK) return;
    console_say("panic", status);
    board_reset();
}

int main(void) {
    wrenfield_platform platform = board_platform();
    require(wrenfield_init(&vehicle, &board_provisions->credentials, &platform));
    platform = board_urgent_flash();
    require(wrenfield_init_urgent(&vehicle, &platform));
    platform = board_inbox_flash();
    require(wrenfield_init_inbox(&vehicle, &inbox, &platform));
    platform = board_list_flash();
    wrenfield_init_addresses(&vehicle, &list, &platform, board_provisions->list);
    addresses[0] = board_provisions->home;
    wrenfield_hold_for(&vehicle, HOLD_MS);
    console_say("booted", wrenfield_pending(&vehicle));
    announce_command();
    for (uint8_t byte;;) {
        if (wrenfield_addresses_have_changed(&vehicle)) {
            const uint8_t further = wrenfield_further_addresses(&vehicle, addresses, addresses + 1);
            wrenfield_set_paths(&vehicle, 1 + further, WRENFIELD_ONE_SOCKET);
        }
        if (board_now_ms() >= wrenfield_next_deadline(&vehicle)) transmit();
        if (uart_get(MODEM, &byte)) on_modem_byte(byte);
        if (uart_get(CONSOLE, &byte)) on_console_byte(byte);
    }
}
