//! Any three of a segment's five pieces give the other two.

use bytes::Bytes;
use directory::{Description, Piece, PieceId, Pieces, SegmentId};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use wire::{SessionId, ShardId};
use wrenfield_segments::{CheckedPiece, Error, Report, Source, Writer, derive, from_remnants};
use xxhash_rust::xxh3::xxh3_64;

const SHARD: ShardId = ShardId(3);

fn id(piece: Piece) -> PieceId {
    PieceId {
        segment: SegmentId {
            first: 4,
            last: 9,
            term: 2,
            purged: 0,
        },
        piece,
    }
}

struct Stripe {
    parts: [Description; 3],
    files: Vec<Bytes>,
}

impl Stripe {
    fn of(parts: [Vec<u8>; 3]) -> Self {
        let describe = |part: &Vec<u8>| Description {
            bytes: part.len() as u64,
            fingerprint: xxh3_64(part),
        };
        let mut stripe = Self {
            parts: parts.each_ref().map(describe),
            files: parts.map(Bytes::from).into(),
        };
        for piece in (Pieces::ALL - Pieces::PARTS).iter() {
            let file = stripe.derive(piece, Piece::PARTS);
            stripe
                .files
                .push(file.read_at(0, file.bytes() as usize).unwrap());
        }
        stripe
    }

    fn random(lengths: [usize; 3]) -> Self {
        let mut rng = SmallRng::seed_from_u64(1);
        Self::of(lengths.map(|len| {
            let mut part = vec![0; len];
            rng.fill_bytes(&mut part);
            part
        }))
    }

    fn derive(&self, piece: Piece, from: [Piece; 3]) -> Source<'static> {
        let known =
            from.map(|piece| (piece, Box::new(self.files[piece.index()].clone()) as Source));
        derive(SHARD, id(piece), &self.parts, known, false)
    }
}

#[test]
fn any_range_of_any_piece_follows_from_any_three_others() {
    let mut rng = SmallRng::seed_from_u64(2);
    for lengths in [
        [1, 1, 1],
        [200_000, 0, 131_073],
        [16_384, 16_383, 64],
        [5, 32_768, 70_001],
    ] {
        let stripe = Stripe::random(lengths);
        for (wanted, unused) in Pieces::ALL
            .iter()
            .flat_map(|a| Pieces::ALL.iter().map(move |b| (a, b)))
        {
            let from = Vec::from_iter((Pieces::ALL - wanted.into() - unused.into()).iter());
            let Ok(from) = from.try_into() else { continue };
            let (derived, file) = (stripe.derive(wanted, from), &stripe.files[wanted.index()]);
            assert_eq!(derived.bytes(), wanted.description(&stripe.parts).bytes);
            assert!(derived.read_at(0, file.len()).unwrap() == file);
            for _ in 0..10 {
                let start = rng.random_range(0..=file.len());
                let end = rng.random_range(start..=file.len());
                assert!(derived.read_at(start as u64, end - start).unwrap() == file[start..end]);
            }
        }
    }
}

/// Parity that is on disks must stay readable, whatever becomes of the library.
#[test]
fn parity_is_what_it_has_always_been() {
    let stripe = Stripe::of([1u8, 7, 31].map(|step| {
        (0..40_000u32)
            .map(|at| (at as u8).wrapping_mul(step) ^ (at >> 8) as u8)
            .collect()
    }));
    assert_eq!(
        [3, 4].map(|piece| xxh3_64(&stripe.files[piece])),
        [1305263172551879784, 972319068579102702]
    );
}

#[test]
fn a_flipped_bit_anywhere_in_parity_is_found_and_never_decoded() {
    let mut stripe = Stripe::random([17_000, 300, 9]);
    let ([first, second, third], parity) = (Piece::PARTS, Piece::try_from(3).unwrap());
    let intact = stripe.files[3].clone();
    let verify = |file: &Bytes| {
        CheckedPiece::open(Box::new(file.clone()), SHARD, id(parity))?.verify(&mut |_| Ok(()))
    };
    verify(&intact).unwrap();
    assert!(verify(&stripe.files[4]).is_err() && verify(&intact.slice(..16_520)).is_err());
    for byte in (0..200)
        .chain((200..intact.len()).step_by(97))
        .chain(intact.len() - 9..intact.len())
    {
        let mut damaged = intact.to_vec();
        damaged[byte] ^= 1 << (byte % 8);
        stripe.files[3] = damaged.into();
        assert!(verify(&stripe.files[3]).is_err(), "byte {byte}");
        let decoded = stripe
            .derive(first, [second, third, parity])
            .read_at(0, 17_000);
        assert!(
            decoded
                .ok()
                .is_none_or(|decoded| decoded == stripe.files[0]),
            "byte {byte}"
        );
    }
}

#[test]
fn remnants_give_every_piece_wherever_three_are_damaged_and_never_a_wrong_byte() {
    let (mut rng, folder) = (SmallRng::seed_from_u64(3), tempfile::tempdir().unwrap());
    let written = Piece::PARTS.map(|piece| {
        let mut writer = Writer::create(folder.path())
            .unwrap()
            .with_row_group_rows(100);
        for seq in 0..250 + 30 * piece.index() as u64 {
            let payload: [u8; 64] = rng.random();
            let report = Report {
                making: Default::default(),
                session: SessionId(1),
                seq,
                position_ms: seq,
                received_ms: seq,
                payload: &payload[..],
            };
            writer.push(report).unwrap();
        }
        let (file, description) = writer.finish_file(SHARD, id(piece)).unwrap();
        let file = file.source(id(piece)).unwrap();
        (description, file.read_at(0, file.bytes() as usize).unwrap())
    });
    let mut stripe = Stripe {
        parts: written.each_ref().map(|it| it.0),
        files: written.map(|it| it.1).into(),
    };
    for piece in (Pieces::ALL - Pieces::PARTS).iter() {
        let file = stripe.derive(piece, Piece::PARTS);
        stripe
            .files
            .push(file.read_at(0, file.bytes() as usize).unwrap());
    }
    let give = |files: &[Vec<u8>], piece| {
        let files = files
            .iter()
            .map(|it| Box::new(Bytes::from(it.clone())) as Source);
        let files = Vec::from_iter(Pieces::ALL.iter().zip(files));
        let file = from_remnants(SHARD, id(piece), &stripe.parts, &files)?;
        file.read_at(0, file.bytes() as usize)
    };
    let sound = || Vec::from_iter(stripe.files.iter().map(|it| it.to_vec()));

    for _ in 0..200 {
        let mut files = sound();
        for (nth, number) in rand::seq::index::sample(&mut rng, 5, 3).iter().enumerate() {
            // The header, the indexes and footer, or anywhere. Two bytes 32 apart make one symbol of the code.
            let len = files[number].len();
            let among = [0..150, len - 3000..len - 8, 0..len - 8][rng.random_range(0..3)].clone();
            files[number][rng.random_range(among) / 4 * 4 + nth] ^= 1;
        }
        for piece in Pieces::ALL.iter() {
            assert!(give(&files, piece).unwrap() == stripe.files[piece.index()]);
        }
    }

    // Each of three pieces is damaged in twenty places of one page.
    for damaged in [[0, 1, 2], [0, 3, 4], [1, 2, 3]] {
        let mut files = sound();
        for nth in 0..60 {
            files[damaged[nth % 3]][1000 + 67 * nth] ^= 0x55;
        }
        for piece in Pieces::ALL.iter() {
            assert!(give(&files, piece).unwrap() == stripe.files[piece.index()]);
        }
    }

    // Long stretches of damage to three pieces, all in one page.
    let mut files = sound();
    files[0][4000..].fill(0);
    files[1][1000..3500].fill(0);
    files[3][1200..3500].fill(0);
    for piece in Pieces::ALL.iter() {
        assert!(give(&files, piece).unwrap() == stripe.files[piece.index()]);
    }

    let mut files = sound();
    files[..3].iter_mut().for_each(|it| it[1000..2000].fill(0));
    for piece in Pieces::ALL.iter() {
        assert!(matches!(give(&files, piece), Err(Error::Unavailable(_))));
    }
}
