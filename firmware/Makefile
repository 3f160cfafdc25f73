# Each target builds the library and an example into target/. See README.md.

CFLAGS = -std=c11 -Os -g -Wall -Wextra -Wno-unused-parameter -Werror -Iinclude -Wl,--gc-sections
# With rustup, `rustup target add thumbv7em-none-eabi thumbv7em-none-eabihf` is all that this needs.
ARM_CARGO_BUILD ?= cargo build

.PHONY: linux anycast-send worn-flash cortex-m4 cortex-m4f

linux:
	cargo build --release --locked
	$(CC) $(CFLAGS) -o target/send examples/linux/send.c target/release/libwrenfield.a
	$(CC) $(CFLAGS) -o target/vectors tests/vectors.c target/release/libwrenfield.a

# A copy for testing/anycast, which may run while `check` builds the first again.
anycast-send:
	cargo build --release --locked
	$(CC) $(CFLAGS) -o target/$@ examples/linux/send.c target/release/libwrenfield.a

worn-flash: linux
	$(CC) $(CFLAGS) -D_GNU_SOURCE= -U_FORTIFY_SOURCE -Wl,--wrap=pread,--wrap=pwrite -o target/$@ \
		examples/linux/send.c tests/worn_flash.c target/release/libwrenfield.a

# The library passes no floats, but a linker refuses to mix the two conventions for passing them.
cortex-m4: ARM = thumbv7em-none-eabi
cortex-m4: FLOAT = -mfloat-abi=soft
cortex-m4f: ARM = thumbv7em-none-eabihf
cortex-m4f: FLOAT = -mfloat-abi=hard -mfpu=fpv4-sp-d16

cortex-m4 cortex-m4f:
	$(ARM_CARGO_BUILD) --release --locked --target $(ARM)
	arm-none-eabi-gcc $(CFLAGS) -mcpu=cortex-m4 -mthumb $(FLOAT) -nostartfiles --specs=nano.specs -Wl,-z,noexecstack \
		-T examples/cortex-m4/link.ld -o target/$@.elf examples/cortex-m4/*.c target/$(ARM)/release/libwrenfield.a
	arm-none-eabi-size target/$@.elf
