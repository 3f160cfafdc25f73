//! What the log does not say, kept in two sectors that take turns. The one that holds the latest
//! checkpoint is never the one that is erased.

use wire::{Position, PublicKey, SignedHandshakeKey};

use super::{
    Flash, FlashError, Place,
    record::{self, Kind, POSITION_BYTES, Sector},
};

pub const SECTORS: u32 = 2;
/// `serial 4 | front's sector 4 | its offset 4 | has a position 1 | position | has a key 1 | key 97`
const BYTES: usize = 12 + 1 + POSITION_BYTES + 1 + 97;

#[derive(Clone, Copy, Default)]
pub struct Checkpoint {
    /// Where the oldest report is, or the next will be.
    pub front: Place,
    pub position: Option<Position>,
    pub handshake_key: Option<SignedHandshakeKey>,
}

#[derive(Default)]
pub struct Checkpoints {
    pub latest: Checkpoint,
    /// The latest's, or 0 if none has been saved.
    serial: u32,
    sector: u32,
    /// Where the next may go in that sector, unless a torn write is in the way.
    free_from: Option<u32>,
}

impl Checkpoints {
    pub fn load(flash: &impl Flash) -> Self {
        let (mut loaded, buffer) = (Self::default(), &mut [0; _]);
        for index in 0..SECTORS {
            let (sector, mut offset) = (sector(index, flash), 0);
            while let Some(found) = sector.read(offset, flash, buffer) {
                offset = found.end;
                if let Some((serial, latest)) =
                    decode(&buffer[found.body]).filter(|(serial, _)| *serial > loaded.serial)
                {
                    loaded = Self { latest, serial, sector: index, free_from: Some(offset) };
                }
            }
        }
        loaded.free_from.take_if(|offset| !sector(loaded.sector, flash).is_erased_from(*offset, flash));
        loaded
    }

    pub fn save(&mut self, latest: Checkpoint, flash: &mut impl Flash) -> Result<(), FlashError> {
        let (index, offset) = match self.free_from.take() {
            Some(offset) if sector(self.sector, flash).has_room(offset, BYTES) => (self.sector, offset),
            _ => ((self.sector + 1) % SECTORS, 0),
        };
        let serial = self.serial + 1;
        let end = sector(index, flash).write(offset, Kind::Position, &encode(serial, &latest), flash)?;
        *self = Self { latest, serial, sector: index, free_from: Some(end) };
        Ok(())
    }
}

fn sector(index: u32, flash: &impl Flash) -> Sector {
    Sector::new(flash.geometry(), index, 0)
}

fn encode(serial: u32, Checkpoint { front, position, handshake_key }: &Checkpoint) -> [u8; BYTES] {
    let (mut bytes, mut filled) = ([0; BYTES], 0);
    let mut put = |field: &[u8]| {
        bytes[filled..][..field.len()].copy_from_slice(field);
        filled += field.len();
    };
    [serial, front.sector, front.offset].iter().for_each(|word| put(&word.to_le_bytes()));
    put(&[position.is_some().into()]);
    put(&record::position_bytes(position.unwrap_or_default()));
    if let Some(key) = handshake_key {
        [&[1, key.series][..], &key.public.0, &key.signature].into_iter().for_each(put);
    }
    bytes
}

fn decode(mut bytes: &[u8]) -> Option<(u32, Checkpoint)> {
    fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
        bytes.split_off(..N)?.try_into().ok()
    }

    let mut word = || take(&mut bytes).map(u32::from_le_bytes);
    let (serial, front) = (word()?, Place { sector: word()?, offset: word()? });
    let ([has_position], position) = (take(&mut bytes)?, take::<POSITION_BYTES>(&mut bytes)?);
    let [has_key, series] = take(&mut bytes)?;
    let key =
        SignedHandshakeKey { series, public: PublicKey(take(&mut bytes)?), signature: take(&mut bytes)? };
    let position = record::position_in(&position).filter(|_| has_position == 1);
    Some((serial, Checkpoint { front, position, handshake_key: (has_key == 1).then_some(key) }))
}
