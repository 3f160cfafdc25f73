//! What the urgent outbox keeps in place of a position.
//!
//! ```text
//! waiting:  next = its end's, or 0   hash = its end's first 4 | flags 1 | earlier 2 | newer from 4 | ff x 5
//! released: next = its end's         hash = made 4 | overtaken 4 | flags 1 | 00 x 7
//! ```
//!
//! Only a note with the flag `CURRENT` lists every place that its report may have. Release 0.2.0 sent without a note,
//! and it could run after 0.3.0 had written one.

use wire::{Position, SignedHandshakeKey};

use crate::flash::reading::fill_with_pattern;

const CURRENT: u8 = 0x80;
/// A waiting note's flags count the reports that it was stored beside, up to this, above two bits for its `Earlier`.
const COUNTS: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Note {
    Waiting(Waiting),
    /// An ack has said that the front report took the session here.
    Saved(Position),
    Released(Released),
}

/// Of the front report. It is stored before that is sent anywhere that it does not name.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Waiting {
    /// Where it would have taken the session, as it was last sent.
    end: Option<(u64, [u8; 4])>,
    earlier: Earlier,
    /// The low bits of the number of the first ordinary report that was pushed after the last urgent one.
    pub newer_from: u32,
    /// How many urgent reports `newer_from` takes account of, if that is known.
    reports: Option<u8>,
}

/// Where else a packet that has yet to be fenced off may put it.
#[derive(Clone, Copy, PartialEq)]
enum Earlier {
    Nowhere,
    /// The low bits of that end's `next`.
    At(u16),
    /// Firmware that stored no ends may have sent it.
    Anywhere,
}

/// Of the last report to be erased.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Released {
    pub next: u64,
    pub made: u32,
    /// How many older reports follow it. Release 0.2.0 did not count them.
    pub overtaken: Option<u32>,
    /// If so, any report in the outbox was pushed since, and has not been sent.
    pub is_current: bool,
}

/// Of the last urgent report to be saved. It outlasts that report's notes, in the place of the urgent outbox's handshake key.
#[derive(Clone, Copy, Default)]
pub(super) struct Footnote {
    /// Where it took the session.
    pub end: Position,
    /// The first ordinary report that is newer than every urgent one.
    pub newer_from: u64,
    /// How many reports the ordinary outbox had [released](crate::Outbox::released) at `end`.
    pub released: Option<u64>,
}

impl From<Footnote> for SignedHandshakeKey {
    fn from(footnote: Footnote) -> Self {
        let mut it = Self::from_bytes(&[0; _]);
        fill_with_pattern(&mut it.signature, 0);
        let numbers = [
            footnote.end.next,
            footnote.newer_from,
            footnote.released.unwrap_or(u64::MAX),
        ];
        it.signature[..16].copy_from_slice(&footnote.end.hash);
        it.signature[16..40].copy_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
        it
    }
}

impl Footnote {
    /// `None` if it is a real key, from when the storage was an ordinary outbox.
    pub fn in_place_of(key: SignedHandshakeKey) -> Option<Self> {
        let number = |at: usize| Some(u64::from_le_bytes(*key.signature[at..].first_chunk()?));
        let it = Self {
            end: Position {
                next: number(16)?,
                hash: *key.signature.first_chunk()?,
            },
            newer_from: number(24)?,
            released: number(32).filter(|it| *it != u64::MAX),
        };
        (SignedHandshakeKey::from(it) == key).then_some(it)
    }
}

fn short(end: Position) -> Option<(u64, [u8; 4])> {
    Some((end.next, *end.hash.first_chunk()?))
}

impl Waiting {
    pub const UNKNOWN: Self = Self {
        end: None,
        earlier: Earlier::Anywhere,
        newer_from: 0,
        reports: None,
    };

    pub const UNSENT: Self = Self {
        earlier: Earlier::Nowhere,
        ..Self::UNKNOWN
    };

    pub fn followed_from(self, newer_from: u64) -> Self {
        Self {
            newer_from: newer_from as u32,
            ..self
        }
    }

    pub fn is_unsent(self) -> bool {
        self.end.is_none() && self.earlier == Earlier::Nowhere
    }

    pub fn beside(self, reports: usize) -> Self {
        Self {
            reports: Some((reports % COUNTS) as u8),
            ..self
        }
    }

    /// Whether the last of so many reports was pushed after it was stored.
    pub fn misses_the_last_of(self, reports: usize) -> bool {
        self.reports.map(|it| (usize::from(it) + 1) % COUNTS) == Some(reports % COUNTS)
    }

    /// An open ticket has fenced off every earlier end. An opening packet starts at the welcome's position, so it
    /// outdates the ends of earlier opening packets, but not one that is further on.
    pub fn sent_to(self, end: Position, is_opening: bool) -> Self {
        let earlier = match (self.earlier, self.end) {
            _ if !is_opening => Earlier::Nowhere,
            (Earlier::Nowhere, Some((last, _))) if last > end.next => Earlier::At(last as u16),
            (_, Some((last, _))) if last > end.next => Earlier::Anywhere,
            (earlier, _) => earlier,
        };
        Self {
            end: short(end),
            earlier,
            ..self
        }
    }

    pub fn next(self) -> Option<u64> {
        self.end.map(|it| it.0)
    }

    pub fn has_end(self, end: Position) -> bool {
        self.end == short(end)
    }

    /// Whether it is the last report of a session that is at `position`, for when no hash can be taken to tell.
    pub fn is_last_at(self, position: Position) -> Option<bool> {
        match self.earlier {
            // Whenever it had that number, the same reports came before it.
            _ if self.next() == Some(position.next) => Some(self.has_end(position)),
            Earlier::Nowhere => Some(false),
            Earlier::At(next) => Some(next == position.next as u16),
            Earlier::Anywhere => None,
        }
    }
}

impl From<Position> for Note {
    fn from(position @ Position { next, hash }: Position) -> Self {
        let number =
            |at: usize| u32::from_le_bytes(*hash[at..].first_chunk().expect("it is a field"));
        if hash[11..] == [0xff; 5] {
            let is_current = hash[4] & CURRENT != 0;
            Self::Waiting(Waiting {
                end: short(position).filter(|_| next > 0),
                earlier: match hash[4] & 3 {
                    0 if is_current => Earlier::Nowhere,
                    1 if is_current => Earlier::At(number(5) as u16),
                    _ => Earlier::Anywhere,
                },
                newer_from: number(7),
                reports: is_current.then_some((hash[4] & !CURRENT) >> 2),
            })
        } else if hash[8] & !CURRENT <= 1 && hash[9..] == [0; 7] {
            Self::Released(Released {
                next,
                made: number(0),
                overtaken: (hash[8] & 1 == 1).then_some(number(4)),
                is_current: hash[8] & CURRENT != 0,
            })
        } else {
            Self::Saved(position)
        }
    }
}

impl From<Note> for Position {
    fn from(note: Note) -> Self {
        let mut hash = [0; 16];
        let next = match note {
            Note::Saved(position) => return position,
            Note::Waiting(it) => {
                let (next, start) = it.end.unwrap_or_default();
                let (kind, earlier) = match it.earlier {
                    Earlier::Nowhere => (0, 0),
                    Earlier::At(next) => (1, next),
                    Earlier::Anywhere => (2, 0),
                };
                hash[..4].copy_from_slice(&start);
                hash[4] = CURRENT | it.reports.unwrap_or(0) << 2 | kind;
                hash[5..7].copy_from_slice(&earlier.to_le_bytes());
                hash[7..11].copy_from_slice(&it.newer_from.to_le_bytes());
                hash[11..].fill(0xff);
                next
            }
            Note::Released(it) => {
                hash[..4].copy_from_slice(&it.made.to_le_bytes());
                hash[4..8].copy_from_slice(&it.overtaken.unwrap_or(0).to_le_bytes());
                hash[8] = u8::from(it.overtaken.is_some()) | (CURRENT * u8::from(it.is_current));
                it.next
            }
        };
        Self { next, hash }
    }
}
