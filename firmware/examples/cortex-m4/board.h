/* All that the tracker needs of its board. Porting it means writing board.c again. */

#include <stdbool.h>

#include "wrenfield.h"

enum uart { CONSOLE, MODEM, SECURE_ELEMENT };

/* What a factory writes to each device. */
struct provisions {
    wrenfield_credentials credentials;
    wrenfield_address home;
    uint8_t list[WRENFIELD_LIST_BYTES];
};

extern const struct provisions *const board_provisions;

wrenfield_platform board_platform(void);
wrenfield_platform board_urgent_flash(void);
wrenfield_platform board_inbox_flash(void);
wrenfield_platform board_list_flash(void);
uint64_t board_now_ms(void);
/* Static data, and the deepest that the stack has been. */
int board_peak_ram_bytes(void);
_Noreturn void board_reset(void);

/* False if no byte is waiting. */
bool uart_get(enum uart uart, uint8_t *byte);
void uart_put(enum uart uart, uint8_t byte);
/* One line: the word, and the number. */
void console_say(const char *word, int number);
