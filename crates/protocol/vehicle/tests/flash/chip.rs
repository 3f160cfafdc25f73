//! A flash chip, and the ways in which it fails.

use std::{cell::RefCell, ops::Range, rc::Rc, sync::LazyLock, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wrenfield_vehicle::{Flash, FlashOutbox, Geometry, VehicleCertificate};

use crate::group::Group;

pub static OWNER: LazyLock<VehicleCertificate> = LazyLock::new(|| {
    Group::new(1, Duration::from_secs(3600))
        .enroll()
        .certificate
});

/// NOR flash that allows each unit one write between erasures, as flash with ECC does.
#[derive(Clone)]
pub struct Chip {
    geometry: Geometry,
    pub bytes: Vec<u8>,
    is_written: Vec<bool>,
    /// How many more bytes it changes. The last is left half changed, and then the power is gone.
    pub power: usize,
    /// The address of a byte, and the bits of it that never change.
    pub stuck: Vec<(usize, u8)>,
    pub misread: Option<Misread>,
    /// It ignores writes and erasures.
    pub is_locked: bool,
    /// It ignores writes, but erases.
    pub refuses_writes: bool,
    /// The outbox then puts reports in the middle sector, as earlier releases did.
    pub is_trusted: bool,
    /// How many reads there have been since it booted.
    pub reads: usize,
}

/// A fault that passes, and leaves the cells as they were.
#[derive(Clone, Debug)]
pub enum Misread {
    /// The next read of this byte has a wrong bit.
    Bit(usize),
    /// These reads, counted from the boot, give this for every byte.
    Spell(Range<usize>, u8),
    /// Every read gives erased bytes, but for those of a survey, which are of pages and come before any erasure.
    /// It is as if a spell had fallen on either side of each.
    AroundSurveys,
    /// Every read gives erased bytes, but for these, which lie between two spells.
    Lull(Range<usize>),
    /// These bytes read as erased.
    Blank(Range<usize>),
    /// Each byte comes one place late, as after a wrong count of dummy cycles.
    Late,
    /// On a bus of so many bytes, these lines of one lane are stuck at their values in `byte`.
    Lines {
        width: usize,
        lane: usize,
        lines: u8,
        byte: u8,
    },
    /// Each read's first byte is erased.
    First,
    /// Each read's first byte has this bit set.
    FirstBit(u8),
    /// One byte in so many has a wrong bit, and never the same for long.
    Noise(usize),
}

impl Misread {
    /// Two spells, with a short or a long time between them, anywhere in a boot's first reads.
    pub fn lulls() -> impl Iterator<Item = Self> {
        let starts = (0..1000).step_by(13);
        starts.flat_map(|at| [9, 48, 150].map(|reads| Self::Lull(at..at + reads)))
    }

    /// Faults that leave most of each read right.
    pub fn partial() -> impl Iterator<Item = Self> {
        let lanes = [1, 2, 4]
            .into_iter()
            .flat_map(|width| (0..width).map(move |it| (width, it)));
        let lines = lanes.flat_map(|(width, lane)| {
            let lines = (0..8).map(|it| 1 << it).chain([0xff]);
            lines.flat_map(move |lines| {
                [0, 0xff].map(|byte| Self::Lines {
                    width,
                    lane,
                    lines,
                    byte,
                })
            })
        });
        let others = [Self::First, Self::Late, Self::Noise(5), Self::Noise(300)];
        lines.chain(others).chain((0..8).map(Self::FirstBit))
    }
}

#[derive(Clone)]
pub struct Shared(pub Rc<RefCell<Chip>>);

impl Chip {
    /// It holds junk, as if it had been used for something else.
    pub fn new(sectors: u32, write_bytes: u32) -> Self {
        let (geometry, size) = (
            Geometry {
                sector_bytes: 2048,
                sectors,
                write_bytes,
            },
            sectors as usize * 2048,
        );
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        Self {
            geometry,
            bytes: Vec::from_iter((0..size).map(|_| rng.random())),
            is_written: vec![true; size],
            power: usize::MAX,
            stuck: Vec::new(),
            misread: None,
            is_locked: false,
            refuses_writes: false,
            is_trusted: false,
            reads: 0,
        }
    }

    /// A copy of it, with the power on.
    pub fn powered(&self) -> Shared {
        Shared(Rc::new(RefCell::new(Self {
            power: usize::MAX,
            reads: 0,
            ..self.clone()
        })))
    }

    pub fn boot(&self) -> (FlashOutbox<Shared>, Shared) {
        let shared = self.powered();
        (FlashOutbox::open(shared.clone(), &OWNER).unwrap(), shared)
    }

    /// Where the last report with these bytes is.
    pub fn find(&self, report: &[u8]) -> usize {
        self.bytes
            .windows(report.len())
            .rposition(|bytes| bytes == report)
            .unwrap()
    }

    /// Gives every checkpoint the version that earlier releases wrote.
    pub fn date_back(&mut self) {
        let crc = crc::Crc::<u64>::new(&crc::CRC_64_XZ);
        for sector in (0..self.bytes.len()).step_by(2048) {
            let mut at = sector;
            while at < sector + 2048 && self.bytes[at] == 4 {
                let header = u64::from_be_bytes(*self.bytes[at..].first_chunk().unwrap());
                let body = at + 12..at + 12 + usize::from((header >> 40) as u16);
                self.bytes[body.start] = 6;
                let salt = (header << 32 | body.start as u64).to_le_bytes();
                let sum = crc.checksum(&[&salt, &self.bytes[body.clone()]].concat());
                self.bytes[body.end..][..8].copy_from_slice(&sum.to_le_bytes());
                at = (body.end + 8).next_multiple_of(self.geometry.write_bytes as usize);
            }
        }
    }

    /// With 0xff, it is as if they had never been written.
    pub fn wipe(&mut self, range: Range<usize>, byte: u8) {
        self.bytes[range.clone()].fill(byte);
        self.is_written[range].fill(byte != 0xff);
    }

    fn movable_bits(&self, at: usize) -> u8 {
        self.stuck
            .iter()
            .filter(|(stuck, _)| *stuck == at)
            .fold(0xff, |bits, (_, stuck)| bits & !stuck)
    }

    /// Which bits of the next byte still change.
    fn draw_power(&mut self) -> u8 {
        if self.is_locked {
            return 0;
        }
        self.power = self.power.saturating_sub(1);
        [0, 0b0110_1001].get(self.power).copied().unwrap_or(0xff)
    }
}

impl Flash for Shared {
    fn geometry(&self) -> Geometry {
        self.0.borrow().geometry
    }

    fn can_misread(&self) -> bool {
        !self.0.borrow().is_trusted
    }

    fn read(&self, address: u32, bytes: &mut [u8]) {
        let (chip, range) = (
            &mut *self.0.borrow_mut(),
            address as usize..address as usize + bytes.len(),
        );
        bytes.copy_from_slice(&chip.bytes[range.clone()]);
        match &chip.misread {
            Some(Misread::Bit(at)) if range.contains(at) => {
                bytes[at - range.start] ^= 1 << (at % 8);
                chip.misread = None;
            }
            Some(Misread::Spell(reads, byte)) if reads.contains(&chip.reads) => bytes.fill(*byte),
            Some(Misread::Lull(reads)) if !reads.contains(&chip.reads) => bytes.fill(0xff),
            Some(Misread::Blank(blank)) if blank.contains(&range.start) => bytes.fill(0xff),
            Some(Misread::AroundSurveys) if ![1, 255, 256].contains(&bytes.len()) => {
                bytes.fill(0xff)
            }
            Some(Misread::Late) => bytes.rotate_right(1),
            Some(Misread::Lines {
                width,
                lane,
                lines,
                byte,
            }) => {
                let in_lane = range.zip(bytes).filter(|(at, _)| at % width == *lane);
                in_lane.for_each(|(_, it)| *it = *it & !lines | byte & lines);
            }
            Some(Misread::First) => bytes[0] = 0xff,
            Some(Misread::FirstBit(bit)) => bytes[0] |= 1 << bit,
            Some(Misread::Noise(one_in)) => {
                let mut rng = ChaCha8Rng::seed_from_u64(chip.reads as u64);
                for byte in bytes {
                    *byte ^= u8::from(rng.random_range(0..*one_in) == 0) << (chip.reads % 8);
                }
            }
            _ => {}
        }
        chip.reads += 1;
    }

    fn write(&mut self, address: u32, bytes: &[u8]) {
        let (chip, address) = (&mut *self.0.borrow_mut(), address as usize);
        let unit = chip.geometry.write_bytes as usize;
        assert!(address.is_multiple_of(unit) && bytes.len().is_multiple_of(unit));
        assert_eq!(address / 2048, (address + bytes.len() - 1) / 2048);
        if chip.refuses_writes {
            return;
        }
        // A sector that reads as erased may be probed, though that is a misread or a torn erasure.
        let is_probe = (chip.misread.is_some() || chip.bytes.iter().all(|it| *it == 0xff))
            && address.is_multiple_of(2048)
            && bytes.iter().filter(|it| **it != 0xff).count() == 1;
        for (at, byte) in (address..).zip(bytes) {
            let mask = chip.draw_power();
            assert!(
                mask == 0 || is_probe || !chip.is_written[at],
                "byte {at} was written twice"
            );
            chip.bytes[at] &= byte | !(mask & chip.movable_bits(at));
            chip.is_written[at] |= mask == 0xff || chip.bytes[at] != 0xff;
        }
    }

    /// From the end, which is the worse order: the old records at the start stay readable the longest.
    fn erase(&mut self, address: u32) {
        let chip = &mut *self.0.borrow_mut();
        if let Some(it @ Misread::AroundSurveys) = &mut chip.misread {
            *it = Misread::Spell(0..usize::MAX, 0xff);
        }
        for at in (address as usize..address as usize + 2048).rev() {
            let mask = chip.draw_power();
            chip.bytes[at] |= mask & chip.movable_bits(at);
            chip.is_written[at] &= mask != 0xff;
        }
    }
}

impl Shared {
    /// The chip as it is now, with no misread to come.
    pub fn copy(&self) -> Chip {
        Chip {
            misread: None,
            is_locked: false,
            refuses_writes: false,
            ..self.0.borrow().clone()
        }
    }
}
