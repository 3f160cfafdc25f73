//! The XDP program, which sees each frame before the kernel does anything else with it.
//!
//! ```text
//! not plain UDP to one of our addresses and our port  ->  the kernel, as if there were no program
//! of none of our shapes                               ->  counted, and dropped
//! its queue has no socket                             ->  the kernel
//! otherwise                                           ->  dated, and given to its queue's socket
//! ```
//!
//! It is assembled here, with the addresses and shapes as constants, so that building needs no compiler for BPF.
//! RFC 9669 has the instructions.

use std::{net::IpAddr, time::Duration};

use super::{
    Options,
    bpf::Map,
    frame::{self, ETHERNET_BYTES, IPV4_BYTES, IPV6_BYTES, UDP_BYTES},
};

/// Results are in the first, and a helper's arguments follow. Calls keep the last three.
const R0: u8 = 0;
const R1: u8 = 1;
const R2: u8 = 2;
const R3: u8 = 3;
const R4: u8 = 4;
const QUEUE: u8 = 6;
const FRAME: u8 = 7;
const FRAME_END: u8 = 8;
const STACK: u8 = 10;

const LOAD_8: u8 = 0x71;
const LOAD_16: u8 = 0x69;
const LOAD_32: u8 = 0x61;
const LOAD_64: u8 = 0x79;
const LOAD_WIDE: u8 = 0x18;
const STORE_16: u8 = 0x6b;
const STORE_32: u8 = 0x63;
const STORE_64: u8 = 0x7b;
const SET: u8 = 0xb7;
const COPY: u8 = 0xbf;
const ADD: u8 = 0x07;
const SHIFT_RIGHT: u8 = 0x77;
const BIG_ENDIAN: u8 = 0xdc;
const CALL: u8 = 0x85;
const EXIT: u8 = 0x95;
const JUMP: u8 = 0x05;
const IF_ABOVE_REGISTER: u8 = 0x2d;
const IF_NULL: u8 = 0x15;
/// These compare the low 32 bits.
const IF_UNEQUAL: u8 = 0x56;
const IF_ABOVE: u8 = 0x26;
const IF_BELOW: u8 = 0xa6;
const IF_ANY_BIT: u8 = 0x46;

const MAP_LOOKUP_ELEM: i32 = 1;
const REDIRECT_MAP: i32 = 51;
const KTIME_GET_BOOT_NS: i32 = 125;
const XDP_DROP: i32 = 1;
const XDP_PASS: i32 = 2;
const XDP_REDIRECT: i32 = 4;

/// A frame's stamp takes the place of its destination's Ethernet address. It counts in 1,024 ns, and wraps.
const STAMP_SHIFT: u32 = 10;
const STAMP_BITS: u32 = 48;

/// How long before `since_boot` a frame got its `stamp`. Zero if that was later.
pub fn waited(stamp: [u8; 6], since_boot: Duration) -> Duration {
    let [a, b, c, d, e, f] = stamp;
    let stamp =
        u64::from(u16::from_ne_bytes([e, f])) << 32 | u64::from(u32::from_ne_bytes([a, b, c, d]));
    let now = (since_boot.as_nanos() >> STAMP_SHIFT) as u64;
    let unused = u64::BITS - STAMP_BITS;
    let ticks = (now.wrapping_sub(stamp) << unused) as i64 >> unused;
    Duration::from_nanos((ticks.max(0) as u64) << STAMP_SHIFT)
}

pub fn assemble(options: &Options<'_>, sockets: &Map, junk: &Map) -> Vec<[u8; 8]> {
    let mut code = Assembler::default();
    let [pass, udp, take] = [(); 3].map(|()| code.label());
    // The fields of `struct xdp_md`.
    code.emit(LOAD_32, (FRAME, R1), 0, 0);
    code.emit(LOAD_32, (FRAME_END, R1), 4, 0);
    code.emit(LOAD_32, (QUEUE, R1), 16, 0);

    for address in options.addresses {
        let other = code.label();
        code.point_at_udp_to(address.to_canonical(), other);
        code.jump(JUMP, (0, 0), 0, udp);
        code.place(other);
    }
    code.place(pass);
    code.exit_with(XDP_PASS);

    code.place(udp);
    code.expect(R2, 2, &options.socket.port().to_be_bytes(), pass);
    code.emit(LOAD_16, (R3, R2), 4, 0);
    code.emit(BIG_ENDIAN, (R3, 0), 0, 16);
    code.emit(LOAD_8, (R4, R2), UDP_BYTES as i16, 0);
    for shape in options.shapes {
        let other = code.label();
        for (register, bounds) in [R3, R4].into_iter().zip(shape.bounds()) {
            let [least, most] = bounds.map(|it| it as i32);
            code.jump(IF_BELOW, (register, 0), least, other);
            code.jump(IF_ABOVE, (register, 0), most, other);
        }
        code.jump(JUMP, (0, 0), 0, take);
        code.place(other);
    }
    code.count_and_drop(junk);

    code.place(take);
    code.load_map(sockets);
    code.emit(COPY, (R2, QUEUE), 0, 0);
    code.emit(SET, (R3, 0), 0, XDP_PASS);
    code.emit(CALL, (0, 0), 0, REDIRECT_MAP);
    code.jump(IF_UNEQUAL, (R0, 0), XDP_REDIRECT, pass);
    // A server that was paused must know how long each report has waited.
    code.emit(CALL, (0, 0), 0, KTIME_GET_BOOT_NS);
    code.emit(SHIFT_RIGHT, (R0, 0), 0, STAMP_SHIFT as i32);
    code.emit(STORE_32, (FRAME, R0), 0, 0);
    code.emit(SHIFT_RIGHT, (R0, 0), 0, 32);
    code.emit(STORE_16, (FRAME, R0), 4, 0);
    code.exit_with(XDP_REDIRECT);
    code.finish()
}

#[derive(Clone, Copy)]
struct Label(usize);

#[derive(Default)]
struct Assembler {
    instructions: Vec<[u8; 8]>,
    /// By label.
    places: Vec<usize>,
    jumps: Vec<(usize, Label)>,
}

/// The program's steps.
impl Assembler {
    /// Leaves `R2` at the UDP header, which at least one byte follows. Fragments and IP options go `otherwise`.
    fn point_at_udp_to(&mut self, address: IpAddr, otherwise: Label) {
        const IP: usize = ETHERNET_BYTES;
        let udp = IP + [IPV4_BYTES, IPV6_BYTES][usize::from(address.is_ipv6())];
        self.emit(COPY, (R2, FRAME), 0, 0);
        self.emit(ADD, (R2, 0), 0, (udp + UDP_BYTES + 1) as i32);
        self.jump(IF_ABOVE_REGISTER, (R2, FRAME_END), 0, otherwise);
        match address {
            IpAddr::V4(address) => {
                self.expect(FRAME, IP - 2, &frame::IPV4, otherwise);
                self.expect(FRAME, IP, &[frame::PLAIN_IPV4], otherwise);
                self.expect(FRAME, IP + 9, &[frame::UDP], otherwise);
                self.expect(FRAME, IP + 16, &address.octets(), otherwise);
                self.emit(LOAD_16, (R3, FRAME), IP as i16 + 6, 0);
                let is_a_fragment = u16::from_ne_bytes([0x3f, 0xff]).into();
                self.jump(IF_ANY_BIT, (R3, 0), is_a_fragment, otherwise);
            }
            IpAddr::V6(address) => {
                self.expect(FRAME, IP - 2, &frame::IPV6, otherwise);
                self.expect(FRAME, IP + 6, &[frame::UDP], otherwise);
                self.expect(FRAME, IP + 24, &address.octets(), otherwise);
            }
        }
        self.emit(ADD, (R2, 0), 0, -(UDP_BYTES as i32 + 1));
    }

    /// Goes on only if these `bytes` are at `offset` from `base`.
    fn expect(&mut self, base: u8, offset: usize, bytes: &[u8], otherwise: Label) {
        for (at, word) in (offset..).step_by(4).zip(bytes.chunks(4)) {
            let (load, value) = match *word {
                [a] => (LOAD_8, a.into()),
                [a, b] => (LOAD_16, u16::from_ne_bytes([a, b]).into()),
                [a, b, c, d] => (LOAD_32, i32::from_ne_bytes([a, b, c, d])),
                _ => unreachable!("no field has three bytes"),
            };
            self.emit(load, (R3, base), at as i16, 0);
            self.jump(IF_UNEQUAL, (R3, 0), value, otherwise);
        }
    }

    /// One core at a time works a queue, so its counter needs no atomic addition.
    fn count_and_drop(&mut self, counters: &Map) {
        let counted = self.label();
        self.emit(STORE_32, (STACK, QUEUE), -4, 0);
        self.load_map(counters);
        self.emit(COPY, (R2, STACK), 0, 0);
        self.emit(ADD, (R2, 0), 0, -4);
        self.emit(CALL, (0, 0), 0, MAP_LOOKUP_ELEM);
        self.jump(IF_NULL, (R0, 0), 0, counted);
        self.emit(LOAD_64, (R1, R0), 0, 0);
        self.emit(ADD, (R1, 0), 0, 1);
        self.emit(STORE_64, (R0, R1), 0, 0);
        self.place(counted);
        self.exit_with(XDP_DROP);
    }

    /// Into `R1`. A source of 1 says that the constant is a map's descriptor.
    fn load_map(&mut self, map: &Map) {
        self.emit(LOAD_WIDE, (R1, 1), 0, map.fd());
        self.emit(0, (0, 0), 0, 0);
    }

    fn exit_with(&mut self, action: i32) {
        self.emit(SET, (R0, 0), 0, action);
        self.emit(EXIT, (0, 0), 0, 0);
    }
}

/// Encoding.
impl Assembler {
    fn emit(&mut self, operation: u8, (target, source): (u8, u8), offset: i16, constant: i32) {
        let registers = match cfg!(target_endian = "little") {
            true => source << 4 | target,
            false => target << 4 | source,
        };
        let ([a, b], [c, d, e, f]) = (offset.to_ne_bytes(), constant.to_ne_bytes());
        (self.instructions).push([operation, registers, a, b, c, d, e, f]);
    }

    fn label(&mut self) -> Label {
        self.places.push(0);
        Label(self.places.len() - 1)
    }

    fn place(&mut self, label: Label) {
        self.places[label.0] = self.instructions.len();
    }

    fn jump(&mut self, condition: u8, registers: (u8, u8), constant: i32, to: Label) {
        self.jumps.push((self.instructions.len(), to));
        self.emit(condition, registers, 0, constant);
    }

    fn finish(mut self) -> Vec<[u8; 8]> {
        for (at, label) in self.jumps {
            let offset = (self.places[label.0] as isize - (at as isize + 1)) as i16;
            self.instructions[at][2..4].copy_from_slice(&offset.to_ne_bytes());
        }
        self.instructions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_right_across_the_stamps_wrap_and_never_negative() {
        let ticks = |count: u64| Duration::from_nanos(count << STAMP_SHIFT);
        assert_eq!(waited([0xff; 6], ticks((1 << STAMP_BITS) + 9)), ticks(10));
        assert_eq!(waited([0; 6], ticks(1 << 40)), ticks(1 << 40));
        assert_eq!(waited([0; 6], ticks((1 << STAMP_BITS) - 1)), ticks(0));
    }
}
