//! A segment of history, damaged or with indexes that are wrong under true checksums.

use std::{ops::ControlFlow, sync::LazyLock};

use directory::{Piece, PieceId, SegmentId};
use segments::{FIRST_KEY, Folder, Part, Report, Writer, interleave};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use super::{Target, scratch, write_in};
use crate::group::{SESSION, SHARD};

pub const PIECE: PieceId = PieceId {
    segment: SegmentId {
        first: 0,
        last: 0,
        term: 1,
        purged: 0,
    },
    piece: Piece::PARTS[0],
};
const REPORTS: u64 = 3;
const HEADER_FIELDS: std::ops::Range<usize> = 8..152;

pub static VALID: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let folder = scratch();
    let mut writer = Writer::new(Vec::new(), folder.path()).unwrap();
    (0..REPORTS).for_each(|seq| _ = writer.push(report(seq)).unwrap());
    writer.finish(SHARD, PIECE).unwrap().0
});

fn report(seq: u64) -> Report<&'static [u8]> {
    Report {
        making: Default::default(),
        session: SESSION,
        seq,
        position_ms: seq,
        received_ms: seq,
        payload: b"north",
    }
}

pub const DAMAGED_SEGMENT: Target = Target {
    name: "damaged-segment",
    // Damage gives an error or the right answer, and a scrub finds any that there is.
    run: |input| {
        let (reports, is_sound) = read(input);
        assert!(
            reports
                .iter()
                .all(|(seq, payload)| payload == report(*seq).payload)
        );
        assert_eq!(is_sound, input == *VALID);
    },
    seeds: || vec![VALID.clone()],
};

pub const SEGMENT_INDEX: Target = Target {
    name: "segment-index",
    run: |input| {
        let mut file = input.to_vec();
        mend_checksums(&mut file);
        read(&file);
    },
    seeds: || {
        let mut mended = VALID.clone();
        assert!(
            mend_checksums(&mut mended).is_some() && mended == *VALID,
            "the format has changed"
        );
        vec![mended]
    },
};

/// What can be read of `file`, and whether it passes a scrub.
fn read(file: &[u8]) -> (Vec<(u64, Vec<u8>)>, bool) {
    let (path, mut reports) = (scratch(), Vec::new());
    write_in(&path, &segments::file_name(PIECE), file);
    let Ok(folder) = Folder::open(path.path(), SHARD, Box::new(drop)) else {
        return (reports, false);
    };
    let open = || Part::open(folder.source(PIECE)?, SHARD, PIECE);
    for part in [open(), open().map(|it| it.for_reading(REPORTS))]
        .into_iter()
        .flatten()
    {
        part.seqs_of(SESSION).ok();
        let visited = interleave(&[part], FIRST_KEY, |report| {
            reports.push((report.seq, report.payload.to_vec()));
            Ok(ControlFlow::<()>::Continue(()))
        });
        visited.ok();
    }
    (
        reports,
        folder
            .checked(PIECE)
            .and_then(|piece| piece.verify(&mut |_| Ok(())))
            .is_ok(),
    )
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent(u64, u32, [u8; 8]);
type Key = (u64, u64);

/// Makes the header's and the indexes' checksums true. Pages keep theirs: what is inside one is for
/// the `parquet` crate to read, and it is only ever shown pages that we wrote.
fn mend_checksums(file: &mut [u8]) -> Option<()> {
    let header = Extent(
        HEADER_FIELDS.start as u64,
        HEADER_FIELDS.len() as u32,
        [0; 8],
    );
    rewrite(
        file,
        header,
        |file, (_, _, root, _, sessions): &mut (u16, PieceId, Extent, Extent, Extent)| {
            *sessions = rewrite(file, *sessions, |file, blocks: &mut Vec<(u64, Extent)>| {
                for (_, block) in blocks {
                    *block = rewrite(file, *block, |_, (): &mut ()| Some(()))?;
                }
                Some(())
            })?;
            *root = rewrite(file, *root, |file, row_groups: &mut Vec<(Key, Extent)>| {
                for (_, index) in row_groups {
                    *index = rewrite(file, *index, |_, (): &mut ()| Some(()))?;
                }
                Some(())
            })?;
            Some(())
        },
    )?;
    let checksum = xxh3_64(&file[..HEADER_FIELDS.end]).to_le_bytes();
    *file[HEADER_FIELDS.end..].first_chunk_mut()? = checksum;
    Some(())
}

/// Changes the value at `extent` in place, and returns the extent with its new checksum.
fn rewrite<T: Serialize + DeserializeOwned>(
    file: &mut [u8],
    Extent(offset, len, _): Extent,
    change: impl FnOnce(&mut [u8], &mut T) -> Option<()>,
) -> Option<Extent> {
    let range = offset as usize..(offset as usize).checked_add(len as usize)?;
    let mut value = postcard::from_bytes(file.get(range.clone())?).ok()?;
    change(file, &mut value)?;
    postcard::to_slice(&value, &mut file[range.clone()]).ok()?;
    Some(Extent(offset, len, xxh3_64(&file[range]).to_le_bytes()))
}
