//! [`wire::Position::after`] in sixteen lanes: SHA-256 (FIPS 180-4) of a hash and a report, cut to 16 bytes.
//!
//! Each vector holds one word of every lane. The libraries that we use hash only one message at a time.

use std::arch::x86_64::*;

use super::{Chain, Hash};

const LANES: usize = 16;
/// With fewer, the processor's own instructions for one message are as quick.
const MIN_BUSY_LANES: usize = 8;
const BLOCK_BYTES: usize = 64;
const HASH_BYTES: usize = size_of::<Hash>();
/// The padding's first byte, and the length that ends it.
const MIN_PADDING_BYTES: usize = 1 + 8;

const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// Hashes most of the reports, and leaves each chain at the first of its own that remains. No chain may be empty.
#[allow(unsafe_code)]
pub fn advance_if_able(chains: &mut [Chain], reports: &[&[u8]]) {
    if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw") {
        // SAFETY: the processor has the features that the function is compiled for.
        unsafe { advance(chains, reports) }
    }
}

/// The default is idle.
#[derive(Clone, Copy, Default)]
struct Lane<'a> {
    chain: Option<usize>,
    report: &'a [u8],
    /// How much of the padded message has been hashed.
    done_bytes: usize,
}

#[target_feature(enable = "avx512f,avx512bw")]
fn advance(chains: &mut [Chain], reports: &[&[u8]]) {
    let mut lanes = [Lane::default(); LANES];
    let mut state = [splat(0); 8];
    // Each lane's hash before its report, by word.
    let mut before = [[0_u32; LANES]; HASH_BYTES / 4];
    let (mut unbegun, mut unfinished) = (0..chains.len(), chains.len());
    // A bit for each lane that is between two reports.
    let mut between = u16::MAX;
    while unfinished >= MIN_BUSY_LANES {
        for nth in ones_in(between) {
            let chain = lanes[nth]
                .chain
                .filter(|&it| !chains[it].reports.is_empty());
            lanes[nth] = Lane::default();
            if let Some(chain) = chain.or_else(|| unbegun.next()) {
                lanes[nth].chain = Some(chain);
                lanes[nth].report = reports[chains[chain].reports.start];
                for (word, bytes) in before.iter_mut().zip(chains[chain].hash.as_chunks().0) {
                    word[nth] = u32::from_be_bytes(*bytes);
                }
            }
        }

        let (mut blocks, mut bits, mut ending) = ([splat(0); LANES], [0; LANES], 0);
        for (nth, lane) in lanes.iter_mut().enumerate() {
            let bytes = HASH_BYTES + lane.report.len();
            (blocks[nth], bits[nth]) = (next_block(lane), 8 * bytes as u32);
            lane.done_bytes += BLOCK_BYTES;
            ending |= u16::from(lane.done_bytes >= bytes + MIN_PADDING_BYTES) << nth;
        }
        let mut words = transpose(blocks);
        for (word, before) in words.iter_mut().zip(before) {
            *word = _mm512_mask_mov_epi32(*word, between, to_vector(before));
        }
        // A report is part of an entry, so its length in bits needs only the last word.
        words[15] = _mm512_mask_mov_epi32(words[15], ending, to_vector(bits));
        for (word, initial) in state.iter_mut().zip(INITIAL_STATE) {
            *word = _mm512_mask_mov_epi32(*word, between, splat(initial));
        }
        compress(&mut state, words);

        let after = [state[0], state[1], state[2], state[3]].map(to_lanes);
        for nth in ones_in(ending) {
            if let Some(chain) = lanes[nth].chain {
                let Chain { hash, reports, .. } = &mut chains[chain];
                for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(&after) {
                    *bytes = word[nth].to_be_bytes();
                }
                reports.start += 1;
                unfinished -= usize::from(reports.start == reports.end);
            }
        }
        between = ending;
    }
}

fn ones_in(mut bits: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = bits.trailing_zeros() as usize;
        bits &= bits.checked_sub(1)?;
        Some(lowest)
    })
}

/// As big-endian words, with zeros where the hash before and the length belong.
#[target_feature(enable = "avx512f,avx512bw")]
#[allow(unsafe_code)]
#[inline]
fn next_block(
    &Lane {
        report, done_bytes, ..
    }: &Lane<'_>,
) -> __m512i {
    // A bit for each byte of the block that lies before this place in the message.
    let before = |place: usize| {
        !u64::MAX.unbounded_shl(place.saturating_sub(done_bytes).min(BLOCK_BYTES) as u32)
    };
    let end = HASH_BYTES + report.len();
    let start = report
        .as_ptr()
        .wrapping_add(done_bytes)
        .wrapping_sub(HASH_BYTES);
    // SAFETY: only the bytes that the mask names are read, and those lie within `report`.
    let block = unsafe { _mm512_maskz_loadu_epi8(before(end) & !before(HASH_BYTES), start.cast()) };
    let block = _mm512_mask_set1_epi8(block, before(end + 1) & !before(end), 0x80_u8.cast_signed());
    _mm512_shuffle_epi8(
        block,
        _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203),
    )
}

/// Four perfect shuffles of the 256 words swap their rows and columns.
#[target_feature(enable = "avx512f")]
#[inline]
fn transpose(mut rows: [__m512i; LANES]) -> [__m512i; LANES] {
    let low = to_vector([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
    let high = _mm512_add_epi32(low, splat(8));
    for _ in 0..4 {
        let old = rows;
        for nth in 0..LANES / 2 {
            let (upper, lower) = (old[nth], old[nth + LANES / 2]);
            rows[2 * nth] = _mm512_permutex2var_epi32(upper, low, lower);
            rows[2 * nth + 1] = _mm512_permutex2var_epi32(upper, high, lower);
        }
    }
    rows
}

/// The standard's four sigmas. Their third term is a rotation or a shift.
macro_rules! sigma {
    ($word:expr, $first:literal, $second:literal, $last_by:ident $third:literal) => {
        _mm512_ternarylogic_epi32::<0x96>(
            _mm512_ror_epi32::<$first>($word),
            _mm512_ror_epi32::<$second>($word),
            $last_by::<$third>($word),
        )
    };
}

#[target_feature(enable = "avx512f")]
#[inline]
fn compress(state: &mut [__m512i; 8], words: [__m512i; 16]) {
    use {_mm512_add_epi32 as add, _mm512_ror_epi32 as rotate, _mm512_srli_epi32 as shift};

    let (mut schedule, mut working) = (words, *state);
    // Written out, so that every word stays in a register.
    macro_rules! sixteen_times {
        ($nth:ident $body:block) => {
            sixteen_times!($nth $body 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
        };
        ($nth:ident $body:block $($value:literal)+) => {
            $({ let $nth: usize = $value; $body })+
        };
    }
    for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        if pass > 0 {
            sixteen_times!(nth {
                let (early, late) = (schedule[(nth + 1) % 16], schedule[(nth + 14) % 16]);
                let sigmas = add(sigma!(early, 7, 18, shift 3), sigma!(late, 17, 19, shift 10));
                schedule[nth] = add(add(schedule[nth], schedule[(nth + 9) % 16]), sigmas);
            });
        }
        sixteen_times!(nth {
            let [a, b, c, d, e, f, g, h] = working;
            let choice = _mm512_ternarylogic_epi32::<0xca>(e, f, g);
            let majority = _mm512_ternarylogic_epi32::<0xe8>(a, b, c);
            let known = add(h, add(splat(constants[nth]), schedule[nth]));
            let first = add(add(known, choice), sigma!(e, 6, 11, rotate 25));
            let second = add(majority, sigma!(a, 2, 13, rotate 22));
            working = [add(first, second), a, b, c, add(d, first), e, f, g];
        });
    }
    for (word, worked) in state.iter_mut().zip(working) {
        *word = add(*word, worked);
    }
}

#[inline(always)]
fn splat(word: u32) -> __m512i {
    to_vector([word; LANES])
}

#[allow(unsafe_code)]
#[inline(always)]
fn to_vector(lanes: [u32; LANES]) -> __m512i {
    // SAFETY: both are 64 bytes, of which any value is valid.
    unsafe { std::mem::transmute(lanes) }
}

#[allow(unsafe_code)]
#[inline(always)]
fn to_lanes(vector: __m512i) -> [u32; LANES] {
    // SAFETY: both are 64 bytes, of which any value is valid.
    unsafe { std::mem::transmute(vector) }
}
