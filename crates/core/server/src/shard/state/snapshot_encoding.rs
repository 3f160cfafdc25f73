//! How a session snapshot is written to disk and sent to peers: transposed, and then compressed.
//!
//! A row is mostly high bytes that every session shares, between hashes that cannot be compressed. Putting
//! all the rows' first bytes together, then all their second bytes and so on, parts the one from the other.
//! It is the shuffle filter of HDF5 and Blosc, and needs to know nothing of the fields.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, de::Error};

use super::session_snapshot::Row;

const ROW_BYTES: usize = size_of::<Row>();
/// So that a block and its transpose stay in the processor's cache.
const ROWS_IN_A_BLOCK: usize = 4000;
/// The most that a block unpacks to.
pub(super) const BLOCK_BYTES: usize = ROWS_IN_A_BLOCK * ROW_BYTES;
/// Most of the gain is from columns that hold one value.
const LEVEL: i32 = 1;

pub(super) fn blocks<'a>(mut rows: impl Iterator<Item = &'a Row>) -> Vec<Bytes> {
    let mut compressor = zstd::bulk::Compressor::new(LEVEL).expect("the level is valid");
    let (mut block, mut columns, mut blocks) = (Vec::<Row>::new(), Vec::new(), Vec::new());
    loop {
        block.clear();
        block.extend(rows.by_ref().take(ROWS_IN_A_BLOCK));
        if block.is_empty() {
            return blocks;
        }
        transpose(&block, &mut columns);
        let compressed = compressor.compress(&columns);
        blocks.push(
            compressed
                .expect("its buffer has room for the worst case")
                .into(),
        );
    }
}

/// Eight rows at a time, so that each is read once, and each write is a whole word.
fn transpose(rows: &[Row], columns: &mut Vec<u8>) {
    columns.resize(size_of_val(rows), 0);
    let (eights, rest) = rows.as_chunks::<8>();
    for (eight, first) in eights.iter().zip((0..).step_by(8)) {
        for (nth, column) in (0..ROW_BYTES).zip(columns.chunks_exact_mut(rows.len())) {
            let word = (eight.iter()).rfold(0, |word, row| word << 8 | u64::from(row[nth]));
            column[first..first + 8].copy_from_slice(&word.to_le_bytes());
        }
    }
    for (row, place) in rest.iter().zip(8 * eights.len()..) {
        for (byte, column) in row.iter().zip(columns.chunks_exact_mut(rows.len())) {
            column[place] = *byte;
        }
    }
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let mut snapshot = Vec::<Row>::new();
    for block in Vec::<Bytes>::deserialize(deserializer)? {
        let columns = zstd::bulk::decompress(&block, BLOCK_BYTES).map_err(D::Error::custom)?;
        if !columns.len().is_multiple_of(ROW_BYTES) {
            return Err(D::Error::custom("a snapshot ends in part of a row"));
        }
        let count = columns.len() / ROW_BYTES;
        snapshot.extend(
            (0..count).map(|row| std::array::from_fn(|column| columns[column * count + row])),
        );
    }
    snapshot.shrink_to_fit();
    Ok(snapshot.into_flattened().into())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Snapshot(#[serde(with = "super")] Bytes);

    #[test]
    fn a_snapshot_of_any_size_is_read_back_and_costs_little_more_than_its_random_bytes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for count in [0, 1, ROWS_IN_A_BLOCK, 2 * ROWS_IN_A_BLOCK + 1] {
            let row = |_| -> Row {
                std::array::from_fn(|column| if column % 3 == 0 { rng.random() } else { 7 })
            };
            let snapshot = Snapshot(Bytes::from_iter((0..count).flat_map(row)));
            let encoded = postcard::to_stdvec(&blocks(snapshot.0.as_chunks().0.iter())).unwrap();

            assert!(encoded.len() <= 100 + count * (ROW_BYTES.div_ceil(3) + 1));
            assert!(postcard::from_bytes::<Snapshot>(&encoded).unwrap() == snapshot);
        }
    }
}
