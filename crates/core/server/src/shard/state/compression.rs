//! Compresses a log entry once, at its leader, which spares four connections and five disks.
//!
//! One report is too short to compress, but an entry holds many vehicles' reports, and those are alike.
//! A compressed entry is simply a Zstandard frame, which no plain entry can be mistaken for.

use std::{
    cell::RefCell,
    io::{self, Read, Write},
};

use bytes::Bytes;
use keys::GroupTime;
use zstd::{
    stream,
    zstd_safe::{self, CCtx, CParameter, DCtx, ResetDirective},
};

use super::entry::{HEADER_BYTES, Records};

/// Higher levels gain nothing on telemetry, and lower ones leave a fifth more.
const LEVEL: i32 = 1;
/// A frame's fixed costs, about 5 µs to make and 3 to read, outweigh what a shorter entry could save.
const MIN_BYTES: usize = 1024;
/// An entry that shrinks by less than this share is not worth five replicas' work to decompress.
const MIN_SAVING_DIVISOR: usize = 8;
/// After such an entry this many go untried, so that encrypted or random payloads cost almost nothing.
const SKIP_AFTER_FAILURE: u32 = 63;
/// Replication bounds its queues by the bytes that it is given, so a frame is padded if need be, or a
/// follower that is catching up could be handed fifty times what those bounds were meant to allow.
const MAX_RATIO: usize = 6;
/// Above anything that a leader has room to draft. It bounds what a frame can make us allocate.
const MAX_BYTES: usize = 16 << 20;
/// A frame's header, and a block that holds only the entry's.
const FIRST_BLOCK_BYTES: usize = 18 + 3 + HEADER_BYTES;

thread_local! {
    /// Scratch memory alone: nothing of one entry is carried to the next.
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

#[derive(Default)]
pub(crate) struct Compression {
    skip: u32,
}

impl Compression {
    /// The entry as it is to be replicated: compressed if that pays, and otherwise as it is.
    pub fn apply(&mut self, entry: Bytes) -> Bytes {
        if !(MIN_BYTES..=MAX_BYTES).contains(&entry.len()) {
            return entry;
        }
        if let Some(left) = self.skip.checked_sub(1) {
            self.skip = left;
            return entry;
        }
        match COMPRESSOR.with_borrow_mut(|context| compress(&entry, context)) {
            // Copied, since the log keeps it in memory and it has the capacity of the whole.
            Ok(mut frame) if frame.len() <= entry.len() - entry.len() / MIN_SAVING_DIVISOR => {
                frame.resize(frame.len().max(entry.len() / MAX_RATIO), 0);
                Bytes::copy_from_slice(&frame)
            }
            _ => {
                self.skip = SKIP_AFTER_FAILURE;
                entry
            }
        }
    }
}

/// The entry's header gets a block of its own, so that [`position_of`] need not decompress the rest.
fn compress(entry: &[u8], context: &mut CCtx<'static>) -> io::Result<Vec<u8>> {
    context
        .reset(ResetDirective::SessionOnly)
        .expect("a session can always be reset");
    let mut encoder =
        stream::write::Encoder::with_context(Vec::with_capacity(entry.len()), context);
    encoder.set_parameter(CParameter::CompressionLevel(LEVEL))?;
    encoder.set_pledged_src_size(Some(entry.len() as u64))?;
    let (header, records) = entry.split_at(HEADER_BYTES);
    encoder.write_all(header)?;
    encoder.flush()?;
    encoder.write_all(records)?;
    encoder.finish()
}

/// A replicated entry as its leader drafted it. `None` if it is a damaged frame.
pub fn decompress(entry: &Bytes) -> Option<Bytes> {
    if !entry.starts_with(&zstd_safe::MAGICNUMBER.to_le_bytes()) {
        return Some(entry.clone());
    }
    let mut plain = Vec::with_capacity(plain_bytes(entry)?);
    let frame = entry.get(..zstd_safe::find_frame_compressed_size(entry).ok()?)?;
    DECOMPRESSOR
        .with_borrow_mut(|context| context.decompress(&mut plain, frame))
        .ok()?;
    Some(plain.into())
}

/// The position of a replicated entry's reports. `None` if its header is unreadable.
pub(crate) fn position_of(entry: &Bytes) -> Option<GroupTime> {
    // A thief's frame may have its header in any block.
    match first_block(entry) {
        Some(header) => Some(Records::of(&header)?.time),
        None => Some(Records::of(&decompress(entry)?)?.time),
    }
}

/// The header of an entry, if that is in a frame's first block and alone there.
fn first_block(frame: &[u8]) -> Option<[u8; HEADER_BYTES]> {
    plain_bytes(frame)?;
    let (start, mut header) = (frame.get(..FIRST_BLOCK_BYTES)?, [0; HEADER_BYTES]);
    DECOMPRESSOR.with_borrow_mut(|context| {
        context.reset(ResetDirective::SessionOnly).ok()?;
        stream::read::Decoder::with_context(start, context)
            .read_exact(&mut header)
            .ok()
    })?;
    Some(header)
}

/// What a frame says that it holds, unless that is too much.
fn plain_bytes(frame: &[u8]) -> Option<usize> {
    let bytes = usize::try_from(zstd_safe::get_frame_content_size(frame).ok()??).ok();
    bytes.filter(|bytes| *bytes <= MAX_BYTES)
}

#[cfg(test)]
mod tests {
    use directory::ServerId;
    use keys::ClockOffset;
    use rand::{Rng, SeedableRng};
    use wire::SessionId;
    use zstd::bulk;

    use super::{
        super::{
            Run,
            entry::{Draft, Record},
        },
        *,
    };

    #[test]
    fn a_position_is_read_from_our_frames_first_block_and_from_anywhere_in_another() {
        let (mut draft, mut run) = (Draft::after(GroupTime(76), ClockOffset(0)), Vec::new());
        draft.push(&Record::Reports {
            session: SessionId(1),
            first_seq: 0,
            via: ServerId(1),
            reports: Run::append([&b"parked at the depot"[..]; 200].into_iter(), &mut run),
        });
        let plain = draft.finish();
        let ours = Compression::default().apply(plain.clone());
        let other = Bytes::from(bulk::compress(&plain, LEVEL).unwrap());

        assert!(first_block(&ours).is_some() && first_block(&other).is_none());
        for entry in [&ours, &other, &plain, &ours] {
            assert_eq!(position_of(entry), Some(GroupTime(77)));
            assert_eq!(decompress(entry).as_ref(), Some(&plain));
        }
    }

    #[test]
    fn random_entries_are_left_alone_and_compression_resumes_when_they_end() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let random = Bytes::from_iter((0..5000).map(|_| rng.random::<u8>()));
        let text = Bytes::from(String::from_iter(
            (0..200).map(|n| format!(r#"{{"kmh":{n},"fuel":50}}"#)),
        ));
        let mut compression = Compression::default();
        let mut replicated_bytes = |entry: &Bytes| {
            let replicated = compression.apply(entry.clone());
            assert_eq!(decompress(&replicated).as_ref(), Some(entry));
            replicated.len()
        };

        assert!(replicated_bytes(&text) < text.len() / 2);
        assert_eq!(
            replicated_bytes(&vec![0; 60_000].into()),
            60_000 / MAX_RATIO
        );
        assert_eq!(replicated_bytes(&random), random.len());
        (0..SKIP_AFTER_FAILURE).for_each(|_| assert_eq!(replicated_bytes(&text), text.len()));
        assert!(replicated_bytes(&text) < text.len() / 2);
    }

    #[test]
    fn a_frame_that_is_cut_short_or_too_long_is_refused() {
        let frame = |bytes| Bytes::from(bulk::compress(&vec![7; bytes], LEVEL).unwrap());
        assert!(decompress(&frame(MAX_BYTES)).is_some());
        assert_eq!(decompress(&frame(MAX_BYTES + 1)), None);
        assert_eq!(decompress(&frame(5000).slice(..12)), None);
    }
}
