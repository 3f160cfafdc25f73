//! [`wire::Position::after`] in sixteen lanes: SHA-256 (FIPS 180-4) of a hash and a report, cut to 16 bytes.
//!
//! Each vector holds one word of every lane. The libraries that we use hash only one message at a time.

use std::arch::x86_64::*;

use super::{Chain, Hash};
use crate::prefetch::prefetch_report;

const LANES: usize = 16;
/// With fewer, the processor's own instructions for one message are as quick.
const MIN_BUSY_LANES: usize = 8;
const REPORTS_AHEAD: usize = 4 * LANES;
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
    if is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("bmi2")
    {
        // SAFETY: the processor has the features that the function is compiled for.
        unsafe { advance(chains, reports) }
    }
}

/// The default is idle.
#[derive(Clone, Copy, Default)]
struct Lane<'a> {
    chain: Option<usize>,
    /// What has yet to be hashed of its report.
    rest: &'a [u8],
    /// The hash before that report.
    hash: Hash,
}

#[target_feature(enable = "avx512f,avx512bw,bmi2")]
fn advance(chains: &mut [Chain], reports: &[&[u8]]) {
    let mut lanes = [Lane::default(); LANES];
    let mut state = [splat(0); 8];
    // Each message's length, and how far its end lies past the start of the next block. That may be negative.
    let (mut bytes, mut left) = (splat(0), splat(0));
    let (mut unbegun, mut unfinished) = (0..chains.len(), chains.len());
    let mut unfetched = reports.iter();
    (unfetched.by_ref().take(REPORTS_AHEAD)).for_each(|it| prefetch_report(it));
    // A bit for each lane that is between two reports.
    let mut between = u16::MAX;
    while unfinished >= MIN_BUSY_LANES {
        for nth in ones_in(between) {
            // Reports are taken nearly in order, and encoding has pushed them out of the nearest cache.
            unfetched.next().inspect(|it| prefetch_report(it));
            let chain = (lanes[nth].chain)
                .filter(|&it| !chains[it].reports.is_empty())
                .or_else(|| unbegun.next());
            lanes[nth] = chain.map_or_else(Lane::default, |it| Lane {
                chain,
                rest: reports[chains[it].reports.start],
                hash: chains[it].hash,
            });
            let own = HASH_BYTES + lanes[nth].rest.len();
            bytes = _mm512_mask_set1_epi32(bytes, 1 << nth, own as i32);
        }
        left = _mm512_mask_mov_epi32(left, between, bytes);

        let mut blocks = [splat(0); LANES];
        for (nth, lane) in lanes.iter_mut().enumerate() {
            blocks[nth] = take_block(lane, between >> nth & 1);
        }
        let mut words = transpose(blocks);
        let ending = pad(&mut words, bytes, left);
        for (word, initial) in state.iter_mut().zip(INITIAL_STATE) {
            *word = _mm512_mask_mov_epi32(*word, between, splat(initial));
        }
        compress(&mut state, words);
        left = _mm512_sub_epi32(left, splat(BLOCK_BYTES as u32));

        let mut after = [[0; LANES]; HASH_BYTES / 4];
        for (lanes, word) in after.iter_mut().zip(state) {
            *lanes = to_lanes(swap_bytes(word));
        }
        for nth in ones_in(ending) {
            if let Some(chain) = lanes[nth].chain {
                let Chain { hash, reports, .. } = &mut chains[chain];
                let words = after.iter().map(|word| u128::from(word[nth]));
                *hash = words.rfold(0, |all, word| all << 32 | word).to_le_bytes();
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

/// The next block of the lane's message, as big-endian words, with zeros for padding. `is_first` is 0 or 1, since a
/// branch on it could not be predicted.
#[target_feature(enable = "avx512f,avx512bw,bmi2")]
#[allow(unsafe_code)]
#[inline]
fn take_block(lane: &mut Lane<'_>, is_first: u16) -> __m512i {
    let of_hash = HASH_BYTES * usize::from(is_first);
    let taken;
    (taken, lane.rest) = (lane.rest).split_at(lane.rest.len().min(BLOCK_BYTES - of_hash));
    let lowest = |count: usize| _bzhi_u64(u64::MAX, count as u32);
    let start = taken.as_ptr().wrapping_sub(of_hash);
    // SAFETY: only the bytes that the masks name are read, and those lie within `lane.hash` and `taken`.
    swap_bytes(unsafe {
        let hash = _mm512_maskz_loadu_epi8(lowest(of_hash), lane.hash.as_ptr().cast());
        _mm512_mask_loadu_epi8(hash, lowest(taken.len()) << of_hash, start.cast())
    })
}

/// Pads every lane at once. Returns a bit for each whose last block this is.
#[target_feature(enable = "avx512f")]
#[inline]
fn pad(words: &mut [__m512i; 16], bytes: __m512i, left: __m512i) -> u16 {
    let place = _mm512_srai_epi32::<2>(left);
    // A rotation is modulo 32.
    let first_bit = _mm512_rorv_epi32(splat(1 << 31), _mm512_slli_epi32::<3>(left));
    for (word, nth) in words.iter_mut().zip(0..) {
        let is_here = _mm512_cmpeq_epi32_mask(place, splat(nth));
        *word = _mm512_mask_or_epi32(*word, is_here, *word, first_bit);
    }
    let ending = _mm512_cmple_epi32_mask(left, splat((BLOCK_BYTES - MIN_PADDING_BYTES) as u32));
    // A report is part of an entry, so its length in bits needs only the last word.
    words[15] = _mm512_mask_slli_epi32::<3>(words[15], ending, bytes);
    ending
}

#[target_feature(enable = "avx512f,avx512bw")]
#[inline]
fn swap_bytes(words: __m512i) -> __m512i {
    let order = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
    _mm512_shuffle_epi8(words, order)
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
