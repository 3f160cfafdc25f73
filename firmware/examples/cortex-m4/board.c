/* Arm's MPS2 board with the AN386 image, as QEMU emulates it.
 *
 * It has neither data flash nor a random generator. Its PSRAM, which a reset leaves alone, is driven as
 * if it were NOR flash, and randomness comes from the host through semihosting. A secure element may be
 * fitted to its third serial port. */

#include "board.h"

#include <string.h>

#define REGISTER(address) (*(volatile uint32_t *)(address))
#define UART(uart, offset) REGISTER(0x40004000 + 0x1000 * (uart) + (offset))
enum { UART_DATA = 0, UART_STATE = 4, UART_CONTROL = 8, UART_DIVIDER = 16 };
enum { TX_FULL = 1, RX_FULL = 2, TX_AND_RX_ON = 3 };
#define CLOCK_100_HZ REGISTER(0x40028014)
#define COPROCESSOR_ACCESS REGISTER(0xe000ed88)
#define FPU_ON (0xf << 20)
#define RESET_CONTROL REGISTER(0xe000ed0c)
#define RESET_REQUEST 0x05fa0004

#define PSRAM ((uint8_t *)0x21000000)
#define OUTBOX (PSRAM + SECTOR_BYTES)
#define URGENT_OUTBOX (PSRAM + 64 * SECTOR_BYTES)
#define LIST (PSRAM + 63 * SECTOR_BYTES)
#define INBOX (OUTBOX + SECTORS * SECTOR_BYTES)
enum { SECTOR_BYTES = 4096, SECTORS = 16, INBOX_SECTORS = 4 };
enum { UNUSED_STACK = 0xa5 };

/* From link.ld. */
extern uint8_t ram_start[], stack_top[], data_start[], data_end[], data_in_flash[], bss_end[];
int main(void);

static int semihost(int call, const void *arguments) {
    register int result __asm__("r0") = call;
    register const void *block __asm__("r1") = arguments;
    __asm__ volatile("bkpt 0xab" : "+r"(result) : "r"(block) : "memory");
    return result;
}

static void random_bytes(void *context, uint8_t *bytes, size_t length) {
    enum { OPEN = 1, READ = 6, READ_BINARY = 1 };
    static const char path[] = "/dev/urandom";
    static int file;
    if (!file) file = semihost(OPEN, (uintptr_t[]){(uintptr_t)path, READ_BINARY, sizeof path - 1});
    if (semihost(READ, (uintptr_t[]){file, (uintptr_t)bytes, length})) wrenfield_panic();
}

/* The context is where the range of flash starts. Every bit is stored inverted, so that new PSRAM reads as erased. */
static void flash_read(void *context, uint32_t address, uint8_t *bytes, size_t length) {
    for (size_t at = 0; at < length; at++) bytes[at] = ~((uint8_t *)context)[address + at];
}

static void flash_write(void *context, uint32_t address, const uint8_t *bytes, size_t length) {
    for (size_t at = 0; at < length; at++) ((uint8_t *)context)[address + at] |= ~bytes[at];
}

static void flash_erase(void *context, uint32_t address) { memset((uint8_t *)context + address, 0, SECTOR_BYTES); }

static uint8_t element_byte(void) {
    uint8_t byte;
    while (!uart_get(SECURE_ELEMENT, &byte)) {}
    return byte;
}

/* The element takes "agree" and a public key. It repeats that key, then answers 1 and the shared secret, or 0 alone.
 * A reset of the board does not stop it, so all or part of an answer to the last boot may come first. */
static bool agree(void *context, const uint8_t peer[32], uint8_t shared[32]) {
    for (const char *word = "agree"; *word; word++) uart_put(SECURE_ELEMENT, *word);
    for (int at = 0; at < 32; at++) uart_put(SECURE_ELEMENT, peer[at]);
    uint8_t echo[32];
    for (int at = 0; at < 32; at++) echo[at] = element_byte();
    while (memcmp(echo, peer, 32)) {
        memmove(echo, echo + 1, 31);
        echo[31] = element_byte();
    }
    if (!element_byte()) return false;
    for (int at = 0; at < 32; at++) shared[at] = element_byte();
    return true;
}

const struct provisions *const board_provisions = (const struct provisions *)PSRAM;

wrenfield_platform board_platform(void) {
    static const uint8_t no_key[32];
    return (wrenfield_platform){
        .context = OUTBOX,
        .random = random_bytes,
        .flash_read = flash_read,
        .flash_write = flash_write,
        .flash_erase = flash_erase,
        .sector_bytes = SECTOR_BYTES,
        .sectors = SECTORS,
        .write_bytes = 8,
        .agree = memcmp(board_provisions->credentials.private_key, no_key, sizeof no_key) ? NULL : agree,
    };
}

wrenfield_platform board_urgent_flash(void) {
    wrenfield_platform flash = board_platform();
    flash.context = URGENT_OUTBOX;
    flash.sectors = 5;
    return flash;
}

wrenfield_platform board_inbox_flash(void) {
    wrenfield_platform flash = board_platform();
    flash.context = INBOX;
    flash.sectors = INBOX_SECTORS;
    return flash;
}

wrenfield_platform board_list_flash(void) {
    wrenfield_platform flash = board_platform();
    flash.context = LIST;
    return flash;
}

/* The counter wraps after 497 days, and the library's clock must never go back. */
uint64_t board_now_ms(void) {
    static uint32_t half_laps;
    const uint32_t ticks = CLOCK_100_HZ;
    half_laps += (ticks >> 31) != (half_laps & 1);
    return ((uint64_t)(half_laps / 2) << 32 | ticks) * 10;
}

int board_peak_ram_bytes(void) {
    const uint8_t *deepest = ram_start;
    while (*deepest == UNUSED_STACK) deepest++;
    return (stack_top - deepest) + (bss_end - data_start);
}

void board_reset(void) {
    for (;;) RESET_CONTROL = RESET_REQUEST;
}

bool uart_get(enum uart uart, uint8_t *byte) {
    if (!(UART(uart, UART_STATE) & RX_FULL)) return false;
    *byte = UART(uart, UART_DATA);
    return true;
}

void uart_put(enum uart uart, uint8_t byte) {
    while (UART(uart, UART_STATE) & TX_FULL) {}
    UART(uart, UART_DATA) = byte;
}

static void say_digits(unsigned number) {
    if (number >= 10) say_digits(number / 10);
    uart_put(CONSOLE, '0' + number % 10);
}

void console_say(const char *word, int number) {
    while (*word) uart_put(CONSOLE, *word++);
    uart_put(CONSOLE, ' ');
    if (number < 0) uart_put(CONSOLE, '-');
    say_digits(number < 0 ? -number : number);
    uart_put(CONSOLE, '\n');
}

void on_reset(void) {
    COPROCESSOR_ACCESS |= FPU_ON;
    __asm__ volatile("dsb; isb");
    memcpy(data_start, data_in_flash, data_end - data_start);
    memset(data_end, 0, bss_end - data_end);
    /* All but the top, where this function's own frame is. */
    for (volatile uint8_t *unused = ram_start; unused + 128 < stack_top; unused++) *unused = UNUSED_STACK;
    for (enum uart uart = CONSOLE; uart <= SECURE_ELEMENT; uart++) {
        UART(uart, UART_DIVIDER) = 217; /* 115,200 baud */
        UART(uart, UART_CONTROL) = TX_AND_RX_ON;
    }
    /* It wraps three seconds after each boot, so that a mistake in widening it shows at once. */
    CLOCK_100_HZ = -300;
    main();
}

/* The first stack pointer, then the handlers of reset, NMI and hard fault. */
__attribute__((section(".vectors"), used)) static const void *const vectors[] = {
    stack_top, on_reset, wrenfield_panic, wrenfield_panic};
