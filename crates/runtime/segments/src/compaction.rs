//! Makes the pieces of a compacted segment out of the segments that it replaces.
//!
//! A holder of a part merges only that part. A holder of parity merges all three side by side, and codes their
//! bytes as they come, so no merged part is stored or sent. The same build merges the same inputs into the same bytes,
//! and a part's fingerprint depends on every one of them. So it can tell whether its parity fits the real parts.

use std::{
    io::{self, Write},
    ops::ControlFlow,
};

use directory::{Description, PARITY_FILE, PARTS, Piece, PieceId};
use wire::{SessionId, ShardId};

use crate::{
    Error, FIRST_KEY, NewFile, Pace, Part, Sink, WriteError, Writer, merge::Interleaved, parity,
    reed_solomon::solve,
};

/// Of each part, coded at a time.
const STEP_BYTES: usize = 16 * PARITY_FILE.block_bytes as usize;

/// Whether the report with this session and number stays. A purge leaves some out.
pub type Filter<'a> = &'a dyn Fn(SessionId, u64) -> bool;

/// Writes one part, a row group at a time.
pub struct Merge<'a, S: Sink> {
    id: PieceId,
    reports: Interleaved<'a>,
    belongs: Filter<'a>,
    writer: Writer<'a, S>,
}

impl<'a, S: Sink> Merge<'a, S> {
    /// `inputs` are oldest first.
    pub fn new(
        id: PieceId,
        inputs: &'a [Part<'a>],
        belongs: Filter<'a>,
        writer: Writer<'a, S>,
    ) -> Result<Self, Error> {
        Ok(Self {
            id,
            reports: Interleaved::new(inputs, FIRST_KEY)?,
            belongs,
            writer,
        })
    }

    /// Returns how many bytes it has written, or `None` once the writer has had every report.
    pub fn step(&mut self) -> Result<Option<u64>, Error> {
        let mut written = 0;
        let visited = self.reports.visit(|_, report| {
            if written > 0 {
                return Ok(ControlFlow::Break(written));
            } else if (self.belongs)(report.session, report.seq) {
                if !self.writer.can_take(&report) {
                    return Err(Error::Repeats(self.id));
                }
                written = self.writer.push(report)?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(visited.break_value().or((written > 0).then_some(written)))
    }

    /// Call once [`Self::step`] has given `None`.
    pub fn into_writer(self) -> Writer<'a, S> {
        self.writer
    }
}

/// Holds only those bytes of a part that have yet to be coded.
#[derive(Default)]
pub struct Uncoded {
    /// Where they begin in the part.
    offset: u64,
    bytes: Vec<u8>,
    /// The part's header, which is known last.
    start: Vec<u8>,
}

impl Uncoded {
    /// Past the part's end come zeros.
    fn take(&mut self, len: usize) -> Vec<u8> {
        let mut taken = Vec::from_iter(self.bytes.drain(..len.min(self.bytes.len())));
        taken.resize(len, 0);
        self.offset += len as u64;
        taken
    }
}

impl Write for Uncoded {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Sink for Uncoded {
    fn read_from(&mut self, offset: u64) -> io::Result<Vec<u8>> {
        // Only the footer is read, and nothing is taken while that is written.
        Ok(self.bytes[(offset - self.offset) as usize..].to_vec())
    }

    fn overwrite_start(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.start = bytes.to_vec();
        Ok(())
    }
}

/// A part on its way to being coded.
struct Stream<'a> {
    merge: Option<Merge<'a, Uncoded>>,
    /// Once the merge is over.
    ended: Option<(Uncoded, Description)>,
}

impl Stream<'_> {
    fn take(&mut self, shard: ShardId, len: usize) -> Result<Vec<u8>, Error> {
        while let Some(merge) = &mut self.merge {
            // With a byte to spare, a part that is as long as it should be has ended by its last step.
            if merge.writer.sink_mut().bytes.len() > len {
                return Ok(merge.writer.sink_mut().take(len));
            } else if merge.step()?.is_none() {
                let Merge { id, writer, .. } = self.merge.take().expect("it was there");
                self.ended = Some(writer.finish(shard, id)?);
            }
        }
        Ok(self.ended.as_mut().expect("it has ended").0.take(len))
    }
}

/// Writes the parity `id` over what the `merges` make, into an empty `file`. Returns whether they made just these
/// `parts`. If not, as when another build made those, the file is of no use.
pub fn write_parity_of(
    merges: [Merge<'_, Uncoded>; PARTS],
    (shard, id): (ShardId, PieceId),
    parts: &[Description; PARTS],
    file: &mut NewFile,
    pace: Pace<'_>,
) -> Result<bool, Error> {
    let description = id.piece.description(parts);
    let framed = |offset: u64, known: &[Vec<u8>]| {
        let known = Piece::PARTS.map(|it| (it, &known[it.index()][..]));
        let first_block = offset / PARITY_FILE.block_bytes;
        parity::frame(description, first_block, &solve(known, id.piece))
    };
    let mut streams = merges.map(|merge| Stream {
        merge: Some(merge),
        ended: None,
    });
    file.append(&parity::header(shard, id, description))?;
    let (end, mut first_blocks) = (parity::parity_bytes(description.bytes), Vec::new());
    for offset in (0..end).step_by(STEP_BYTES) {
        let len = (end - offset).min(STEP_BYTES as u64) as usize;
        let known = streams.iter_mut().map(|it| it.take(shard, len));
        let known = known.collect::<Result<Vec<_>, _>>()?;
        file.append(&framed(offset, &known))?;
        pace(len as u64)?;
        if offset == 0 {
            let len = len.min(PARITY_FILE.block_bytes as usize);
            first_blocks.extend(known.iter().map(|it| it[..len].to_vec()));
        }
    }
    for (nth, stream) in streams.iter().enumerate() {
        match &stream.ended {
            Some((Uncoded { start, .. }, made)) if *made == parts[nth] => {
                first_blocks[nth][..start.len()].copy_from_slice(start)
            }
            _ => return Ok(false),
        }
    }
    (file.file())
        .write_all_at(&framed(0, &first_blocks), PARITY_FILE.header_bytes)
        .map_err(WriteError::at(file.temporary_path()))?;
    Ok(true)
}
