//! Works out a range of one piece from the same range of three others.
//!
//! The code is linear, so the answer is a sum of the three, each times a constant. The library's decoder takes two
//! transforms of 65,536 numbers to find those, however short the range. So it is asked once, and they are kept.

use std::{array, sync::OnceLock};

use bytes::Bytes;
use directory::{PARITY, PARTS, Piece};
use reed_solomon_simd::engine::{DefaultEngine, Engine, GfElement, tables, utils};

const PIECES: usize = PARTS + PARITY;
/// The low bytes of 32 numbers, and then their high bytes.
const UNIT_BYTES: usize = directory::PARITY_FILE.unit_bytes as usize;
/// Coded at a time, so that the work stays in the processor's cache.
const STEP_UNITS: usize = 64;

/// The pieces must differ, and their ranges must be the same whole number of units.
pub fn solve(known: [(Piece, &[u8]); PARTS], wanted: Piece) -> Bytes {
    let (engine, logarithms) = (DefaultEngine::new(), &tables::get_exp_log().log);
    let factors = factors(known.map(|(piece, _)| piece.index()))[wanted.index()];
    let mut solved = vec![[0; UNIT_BYTES]; known[0].1.len() / UNIT_BYTES];
    let mut term = [[0; UNIT_BYTES]; STEP_UNITS];
    for (step, sum) in solved.chunks_mut(STEP_UNITS).enumerate() {
        for ((_, bytes), factor) in known.iter().zip(factors).filter(|(_, it)| *it != 0) {
            let term = &mut term[..sum.len()];
            term.copy_from_slice(&bytes.as_chunks().0[step * STEP_UNITS..][..sum.len()]);
            engine.mul(term, logarithms[usize::from(factor)]);
            utils::xor(sum, term);
        }
    }
    solved.into_flattened().into()
}

/// For each piece, what to multiply the known ones by.
type Factors = [[GfElement; PARTS]; PIECES];

fn factors(known: [usize; PARTS]) -> &'static Factors {
    static ALL: [OnceLock<Factors>; PIECES.pow(PARTS as u32)] = [const { OnceLock::new() }; _];
    ALL[known.iter().fold(0, |place, it| place * PIECES + it)].get_or_init(|| {
        // The nth number of the nth known piece is 1, and all others are 0. So each piece begins with its factors.
        let unit = |nth| Vec::from_iter((0..UNIT_BYTES).map(|at| u8::from(at == nth)));
        let pieces = all_pieces(array::from_fn(|nth| (known[nth], unit(nth))));
        pieces
            .map(|it| array::from_fn(|nth| u16::from_le_bytes([it[nth], it[UNIT_BYTES / 2 + nth]])))
    })
}

/// As the library has them.
fn all_pieces(known: [(usize, Vec<u8>); PARTS]) -> [Vec<u8>; PIECES] {
    let (known_parts, parity): (Vec<_>, Vec<_>) = known.into_iter().partition(|it| it.0 < PARTS);
    let parity = parity.into_iter().map(|(index, it)| (index - PARTS, it));
    let mut parts = reed_solomon_simd::decode(PARTS, PARITY, known_parts.clone(), parity)
        .expect("three pieces give every part");
    parts.extend(known_parts);
    let parity = reed_solomon_simd::encode(PARTS, PARITY, parts.values());
    let all = parts
        .into_values()
        .chain(parity.expect("the parts are of one length"));
    Vec::from_iter(all).try_into().expect("there are five")
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Release 0.1.0 wrote its parity with the library's own encoder.
    #[test]
    fn any_three_pieces_in_any_order_give_each_piece_as_the_library_does() {
        let mut rng = StdRng::seed_from_u64(0);
        let mut random =
            || Vec::from_iter((0..(STEP_UNITS + 3) * UNIT_BYTES).map(|_| rng.random()));
        let pieces = all_pieces(array::from_fn(|index| (index, random())));
        let piece = |index: usize| Piece::try_from(index as u8).unwrap();
        let trios = (0..125).map(|it| [it / 25, it / 5 % 5, it % 5]);

        for trio in trios.filter(|[a, b, c]| a != b && b != c && a != c) {
            let known = trio.map(|index| (piece(index), &pieces[index][..]));
            for (wanted, bytes) in pieces.iter().enumerate() {
                assert!(
                    solve(known, piece(wanted)) == bytes,
                    "{wanted} from {trio:?}"
                );
            }
        }
    }
}
