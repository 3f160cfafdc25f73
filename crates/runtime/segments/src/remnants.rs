//! The last resort for a piece: files that cannot vouch for their own bytes, having lost a header, an index or an end.
//!
//! The manifest's fingerprint vouches for a part's header, and that for all the rest. So each extent of a part is
//! guessed, from its own files and from each three others, until a guess has the right checksum. No guess is trusted.

use std::ops::Range;

use bytes::Bytes;
use directory::{Description, PARITY_FILE, PARTS, Piece, PieceId};
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use crate::{CheckedPiece, Error, ReadAt, Source, derive, parity};

/// If no guess is right throughout, they are mixed in runs of these lengths. Where neighbouring runs are joined, a
/// long stretch of damage counts as one.
const RUNS: [(usize, bool); 5] = [
    (usize::MAX, false),
    (16 << 10, false),
    (512, false),
    (64, true),
    (1, false),
];
const MAX_MIXTURES: usize = 4096;
/// The code's symbols have two bytes, which lie this far apart.
const HALVES_APART: usize = 32;

/// The checked bytes of a piece. `files` are any of the segment's, unchecked, each as long as it ought to be.
pub fn from_remnants<'a>(
    shard: ShardId,
    id: PieceId,
    parts: &[Description; PARTS],
    files: &'a [(Piece, Source<'a>)],
) -> Result<Source<'a>, Error> {
    let part = |piece: Piece| -> Result<Source<'a>, Error> {
        let (id, parts) = (PieceId { piece, ..id }, *parts);
        if piece.description(&parts).bytes == 0 {
            return Ok(Box::new(Bytes::new()));
        }
        let guessed = Box::new(Guessed { id, parts, files });
        Ok(Box::new(CheckedPiece::open(guessed, shard, id)?))
    };
    if id.piece.is_part() {
        return part(id.piece);
    }
    // Parity that was worked out from a wrong guess would get a checksum to match, so it comes from checked parts.
    let [first, second, third] = Piece::PARTS.map(|piece| part(piece).map(|it| (piece, it)));
    Ok(derive(shard, id, parts, [first?, second?, third?], false))
}

struct Guessed<'a> {
    id: PieceId,
    parts: [Description; PARTS],
    files: &'a [(Piece, Source<'a>)],
}

impl Guessed<'_> {
    /// After a [`vote`], and as they were.
    fn guesses(&self, offset: u64, len: usize) -> [Vec<Bytes>; 2] {
        let unit = PARITY_FILE.unit_bytes;
        let range = offset / unit * unit..(offset + len as u64).next_multiple_of(unit);
        let nothing = Bytes::new();
        let lost = (Piece::PARTS.into_iter())
            .filter(|part| part.description(&self.parts).bytes == 0)
            .map(|part| (part, &nothing as &dyn ReadAt));
        let files = self.files.iter().map(|(piece, file)| (*piece, &**file));
        let (own, others): (Vec<_>, Vec<_>) = (files.chain(lost))
            .filter_map(|(piece, file)| {
                let bytes = parity::read_unchecked(piece, file, range.clone()).ok()?;
                Some((piece, bytes))
            })
            .partition(|(piece, _)| *piece == self.id.piece);
        let mut guesses = Vec::from_iter(own.into_iter().map(|(_, bytes)| bytes));
        let after = |it: &(Piece, Bytes)| {
            let index = it.0.index();
            others.iter().filter(move |other| other.0.index() > index)
        };
        for first in &others {
            for second in after(first) {
                guesses.extend(after(second).map(|third| {
                    let known = [first, second, third].map(|(piece, bytes)| (*piece, &bytes[..]));
                    crate::reed_solomon::solve(known, self.id.piece)
                }));
            }
        }
        let skipped = (offset - range.start) as usize;
        [vote(&guesses), guesses]
            .map(|all| Vec::from_iter(all.iter().map(|it| it.slice(skipped..skipped + len))))
    }
}

/// Gives every guess the value that most have for each symbol, if any two agree. Where only one of five pieces is wrong, at
/// least two guesses are right, and no two wrong ones are equal. So only the symbols that several pieces have lost are left to [`mix`].
fn vote(guesses: &[Bytes]) -> Vec<Bytes> {
    let mut voted = Vec::from_iter(guesses.iter().map(|it| it.to_vec()));
    let bytes = guesses.first().map_or(0, Bytes::len);
    for low in (0..bytes).filter(|it| it % (2 * HALVES_APART) < HALVES_APART) {
        let symbols = guesses.iter().map(|it| [it[low], it[low + HALVES_APART]]);
        let count = |symbol| (symbols.clone().filter(|it| *it == symbol).count(), symbol);
        if let Some((2.., winner)) = symbols.clone().map(count).max() {
            for guess in &mut voted {
                [guess[low], guess[low + HALVES_APART]] = winner;
            }
        }
    }
    voted.into_iter().map(Bytes::from).collect()
}

/// Tries every choice of a guess for each run in which they differ, unless there are too many.
fn mix(guesses: &[Bytes], (run_bytes, joins): (usize, bool), checksum: u64) -> Option<Bytes> {
    let mut mixture = guesses.first()?.to_vec();
    let (mut disputes, mut mixtures) = (Vec::<(Range<usize>, Vec<usize>)>::new(), 1);
    for start in (0..mixture.len()).step_by(run_bytes) {
        let run = start..mixture.len().min(start.saturating_add(run_bytes));
        let of = |nth: usize| &guesses[nth][run.clone()];
        let is_new = |nth: &usize| (0..*nth).all(|earlier| of(earlier) != of(*nth));
        let choices = Vec::from_iter((0..guesses.len()).filter(is_new));
        match disputes.last_mut() {
            Some((last, same)) if joins && last.end == start && *same == choices => {
                last.end = run.end
            }
            _ if choices.len() == 1 => {}
            _ => {
                mixtures = Some(mixtures * choices.len()).filter(|it| *it <= MAX_MIXTURES)?;
                disputes.push((run, choices));
            }
        }
    }
    for mut number in 0..mixtures {
        for (run, choices) in &disputes {
            mixture[run.clone()]
                .copy_from_slice(&guesses[choices[number % choices.len()]][run.clone()]);
            number /= choices.len();
        }
        if xxh3_64(&mixture) == checksum {
            return Some(mixture.into());
        }
    }
    None
}

impl ReadAt for Guessed<'_> {
    fn bytes(&self) -> u64 {
        self.id.piece.description(&self.parts).bytes
    }

    /// A part's reader comes with a checksum for all but the header, whose checksum is the fingerprint.
    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let fingerprint = self.id.piece.description(&self.parts).fingerprint;
        self.read_expecting(offset, len, fingerprint)
    }

    fn read_expecting(&self, offset: u64, len: usize, checksum: u64) -> Result<Bytes, Error> {
        // Most of its own file is usually sound, and then the others need not be read.
        let own = self.files.iter().filter(|it| it.0 == self.id.piece);
        own.filter_map(|(_, file)| file.read_at(offset, len).ok())
            .find(|bytes| xxh3_64(bytes) == checksum)
            .or_else(|| {
                let tries = |guesses: Vec<Bytes>| {
                    RUNS.into_iter()
                        .find_map(|runs| mix(&guesses, runs, checksum))
                };
                self.guesses(offset, len).into_iter().find_map(tries)
            })
            .ok_or(Error::Unavailable(self.id))
    }
}
