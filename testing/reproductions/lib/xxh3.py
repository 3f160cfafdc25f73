"""XXH3, 64 bits, for inputs of over 240 bytes: the checksum of backups."""

import struct

SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
    "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
    "eac5ac8334d3ebc3c581a0fffa1363eb170ddd51b7f0da49d316552629d4689e2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)
MASK, words = 2**64 - 1, lambda data, at: struct.unpack_from("<8Q", data, at)


def xxh3(data):
    sums = [
        0xC2B2AE3D,
        0x9E3779B185EBCA87,
        0xC2B2AE3D27D4EB4F,
        0x165667B19E3779F9,
        0x85EBCA77C2B2AE63,
        0x85EBCA77,
        0x27D4EB2F165667C5,
        0x9E3779B1,
    ]

    def add(at, secret_at):
        for lane, (value, key) in enumerate(zip(words(data, at), words(SECRET, secret_at))):
            sums[lane ^ 1] = sums[lane ^ 1] + value & MASK
            sums[lane] = sums[lane] + ((value ^ key) & 0xFFFFFFFF) * ((value ^ key) >> 32) & MASK

    for stripe in range((len(data) - 1) // 64):
        add(64 * stripe, 8 * (stripe % 16))
        if stripe % 16 == 15:
            sums[:] = [(it ^ it >> 47 ^ key) * 0x9E3779B1 & MASK for it, key in zip(sums, words(SECRET, 128))]
    add(len(data) - 64, 121)
    mixed = [it ^ key for it, key in zip(sums, words(SECRET, 11))]
    hash = (
        len(data) * 0x9E3779B185EBCA87
        + sum((a * b & MASK) ^ (a * b >> 64) for a, b in zip(mixed[::2], mixed[1::2]))
        & MASK
    )
    hash = (hash ^ hash >> 37) * 0x165667919E3779F9 & MASK
    return hash ^ hash >> 32
