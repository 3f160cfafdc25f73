# `make linux` and `make cortex-m4` build the library and an example into target/. See README.md.

CFLAGS = -std=c11 -Os -g -Wall -Wextra -Wno-unused-parameter -Werror -Iinclude -Wl,--gc-sections
ARM = thumbv7em-none-eabi
# With rustup, `rustup target add thumbv7em-none-eabi` is all that this needs.
ARM_CARGO_BUILD ?= cargo build

.PHONY: linux cortex-m4

linux:
	cargo build --release --locked
	$(CC) $(CFLAGS) -o target/send examples/linux/send.c target/release/libwrenfield.a

cortex-m4:
	$(ARM_CARGO_BUILD) --release --locked --target $(ARM)
	arm-none-eabi-gcc $(CFLAGS) -mcpu=cortex-m4 -mthumb -nostartfiles --specs=nano.specs -Wl,-z,noexecstack \
		-T examples/cortex-m4/link.ld -o target/tracker.elf examples/cortex-m4/*.c target/$(ARM)/release/libwrenfield.a
	arm-none-eabi-size target/tracker.elf
