//! What the kernel can check of a datagram before this process spends anything on it.

use std::ops::RangeInclusive;

use socket2::SockFilter;

const UDP_HEADER_BYTES: usize = 8;

/// A datagram has this shape if both its first byte and its length are within these.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shape {
    pub first_byte: RangeInclusive<u8>,
    pub bytes: RangeInclusive<usize>,
}

impl Shape {
    pub fn fits(&self, datagram: &[u8]) -> bool {
        self.bytes.contains(&datagram.len())
            && (datagram.first()).is_some_and(|it| self.first_byte.contains(it))
    }

    /// The least and the most for its length with the UDP header, and then for its first byte.
    pub(crate) fn bounds(&self) -> [[u32; 2]; 2] {
        [
            [self.bytes.start(), self.bytes.end()].map(|it| (it + UDP_HEADER_BYTES) as u32),
            [self.first_byte.start(), self.first_byte.end()].map(|&it| it.into()),
        ]
    }
}

/// In classic BPF, which needs no privilege. It sees a datagram from its UDP header on.
pub(crate) fn socket_filter(shapes: &[Shape]) -> Vec<SockFilter> {
    use libc::{BPF_ABS, BPF_B, BPF_JGE, BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN, BPF_RET};

    // A jump says how many steps to skip if its condition holds, and how many if not.
    let step = |code: u32, [yes, no]: [u8; 2], k| SockFilter::new(code as u16, yes, no, k);
    let keep_if_it_fits = |shape: &Shape| {
        let [[shortest, longest], [lowest, highest]] = shape.bounds();
        [
            step(BPF_LD | BPF_LEN, [0, 0], 0),
            step(BPF_JMP | BPF_JGE, [0, 5], shortest),
            step(BPF_JMP | BPF_JGT, [4, 0], longest),
            step(BPF_LD | BPF_B | BPF_ABS, [0, 0], UDP_HEADER_BYTES as u32),
            step(BPF_JMP | BPF_JGE, [0, 2], lowest),
            step(BPF_JMP | BPF_JGT, [1, 0], highest),
            step(BPF_RET, [0, 0], u32::MAX),
        ]
    };
    let steps = shapes.iter().flat_map(keep_if_it_fits);
    steps.chain([step(BPF_RET, [0, 0], 0)]).collect()
}
