/* The board has more of both. These are the library's budget, so exceeding one fails the build or the run. */
MEMORY {
    FLASH (rx) : ORIGIN = 0x00000000, LENGTH = 144K
    RAM (rw) : ORIGIN = 0x20000000, LENGTH = 24K
}
ENTRY(on_reset)

SECTIONS {
    .text : { KEEP(*(.vectors)) *(.text*) *(.rodata*) } > FLASH

    /* The stack comes first, so that overflowing it leaves RAM and spoils no data. */
    .stack (NOLOAD) : { ram_start = .; . += 13312; stack_top = .; } > RAM
    .data : { data_start = .; *(.data*) data_end = .; } > RAM AT > FLASH
    data_in_flash = LOADADDR(.data);
    .bss (NOLOAD) : { *(.bss*) *(COMMON) bss_end = .; } > RAM

    /DISCARD/ : { *(.ARM.exidx*) *(.ARM.extab*) }
}
