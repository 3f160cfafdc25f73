//! Frames on a stream: a big-endian `u32` length, then that many bytes. The format's version is in
//! the ALPN name.

use std::{io, mem};

use bytes::Bytes;

/// Far above what a turn produces. It bounds what one peer can make us allocate.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

pub const PREFIX_BYTES: usize = 4;

pub fn prefix(frame: &[u8]) -> [u8; PREFIX_BYTES] {
    u32::try_from(frame.len())
        .expect("longer frames are never queued")
        .to_be_bytes()
}

/// Gives each frame an allocation of exactly its size. Log entries live on as slices of their frame,
/// and would pin the whole of a shared buffer.
#[derive(Default)]
pub struct Deframer {
    prefix: [u8; PREFIX_BYTES],
    prefix_filled: usize,
    frame: Vec<u8>,
}

impl Deframer {
    pub fn push(&mut self, mut bytes: &[u8], deliver: &mut impl FnMut(Bytes)) -> io::Result<()> {
        while !bytes.is_empty() {
            let more = take(&mut bytes, PREFIX_BYTES - self.prefix_filled);
            self.prefix[self.prefix_filled..][..more.len()].copy_from_slice(more);
            self.prefix_filled += more.len();
            if self.prefix_filled < PREFIX_BYTES {
                break;
            }

            let length = u32::from_be_bytes(self.prefix) as usize;
            if length > MAX_FRAME_BYTES {
                return Err(io::Error::other(format!(
                    "a frame of {length} bytes is over the limit"
                )));
            }
            let missing = length - self.frame.len();
            self.frame.reserve_exact(missing);
            self.frame.extend_from_slice(take(&mut bytes, missing));
            if self.frame.len() == length {
                self.prefix_filled = 0;
                deliver(mem::take(&mut self.frame).into());
            }
        }
        Ok(())
    }

    pub fn is_mid_frame(&self) -> bool {
        !self.frame.is_empty()
    }
}

fn take<'a>(bytes: &mut &'a [u8], most: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(most.min(bytes.len()));
    *bytes = rest;
    taken
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_any_split_of_the_stream() {
        let frames = [vec![1; 300], vec![], vec![2], vec![3; 7], vec![]];
        let stream: Vec<u8> = frames
            .iter()
            .flat_map(|frame| [&prefix(frame)[..], frame].concat())
            .collect();
        for piece_bytes in 1..=stream.len() {
            let (mut deframer, mut delivered) = (Deframer::default(), Vec::new());
            for piece in stream.chunks(piece_bytes) {
                deframer
                    .push(piece, &mut |frame| delivered.push(frame))
                    .unwrap();
            }
            assert_eq!(delivered, frames, "pieces of {piece_bytes}");
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_length_alone() {
        assert!(
            Deframer::default()
                .push(&[0xff; PREFIX_BYTES], &mut drop)
                .is_err()
        );
    }
}
