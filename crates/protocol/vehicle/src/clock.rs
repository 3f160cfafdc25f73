//! What a vehicle must remember of its clock, so that no report that outlives a boot is dated before it was made.
//!
//! Reports are stamped by the vehicle's own clock, which only counts time that has passed. At a steady date it jumps
//! forward by the time spent off. Two things would make that jump too great for some reports, so both are stored.

/// Boots that stamp reports before they have a date are told apart up to this many. Then the oldest two are merged,
/// which dates some reports late.
const GUESSES: usize = 3;
const OPEN: u32 = u32::MAX;

/// For an [`Outbox`](crate::Outbox) to keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clock {
    /// How far the date has gone forward by jumps that may have been settings.
    pub(crate) lead_ms: u64,
    /// The newest is last.
    guesses: [Guess; GUESSES],
}

/// The stamps that were given with no date, by a clock that went on from its last report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Guess {
    first: u32,
    /// `OPEN` until a date has come.
    last: u32,
    /// How far that date put the clock forward.
    behind_ms: u64,
}

impl Guess {
    fn behind_ms(&self, stamp: u32) -> u64 {
        self.behind_ms * u64::from((self.first..=self.last).contains(&stamp))
    }
}

impl Clock {
    /// The length of [`Self::to_bytes`].
    pub const BYTES: usize = 8 + 16 * GUESSES;

    /// The most that the clock can have been behind when it gave `stamp`.
    pub(crate) fn behind_ms(&self, stamp: u32) -> u64 {
        (self.guesses.iter().map(|it| it.behind_ms(stamp)).max()).unwrap_or(0)
    }

    /// The least that the clock can say, given its last stamp.
    pub(crate) fn at_least_ms(&self, stamp: u32) -> u64 {
        1000 * u64::from(stamp) + self.guesses[GUESSES - 1].behind_ms(stamp)
    }

    /// It is about to give `stamp` with no date.
    pub(crate) fn guess(&mut self, stamp: u32) {
        let [oldest, next, .., newest] = &mut self.guesses;
        if newest.last == OPEN {
            newest.first = newest.first.min(stamp);
            return;
        }
        if oldest.last > 0 {
            *next = Guess {
                first: oldest.first.min(next.first),
                last: oldest.last.max(next.last),
                behind_ms: oldest.behind_ms.max(next.behind_ms),
            };
        }
        *oldest = Guess {
            first: stamp,
            last: OPEN,
            behind_ms: 0,
        };
        self.guesses.rotate_left(1);
    }

    /// A boot's first date has put it forward. `stamp` is the last that it gave.
    pub(crate) fn on_date(&mut self, stamp: u32, jump_ms: u64) {
        if let [.., newest @ Guess { last: OPEN, .. }] = &mut self.guesses {
            (newest.last, newest.behind_ms) = (stamp, jump_ms);
        }
    }

    /// For storage.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut words = [self.lead_ms; Self::BYTES / 8];
        for (pair, it) in words[1..].chunks_mut(2).zip(self.guesses) {
            pair.copy_from_slice(&[u64::from(it.last) << 32 | u64::from(it.first), it.behind_ms]);
        }
        core::array::from_fn(|at| words[at / 8].to_le_bytes()[at % 8])
    }

    /// The reverse.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let word = |nth: usize| u64::from_le_bytes(bytes.as_chunks().0[nth]);
        Self {
            lead_ms: word(0),
            guesses: core::array::from_fn(|nth| Guess {
                first: word(1 + 2 * nth) as u32,
                last: (word(1 + 2 * nth) >> 32) as u32,
                behind_ms: word(2 + 2 * nth),
            }),
        }
    }
}
