//! What the urgent outbox keeps in place of a position. Earlier releases pass over any that they do not know.
//!
//! ```text
//! waiting:  next = its end's, or 0   hash = its end's first 4, or its anchor | earlier 3 | newer from 4 | ff x 5
//! released: next = its end's         hash = made 4 | overtaken 4 | 1 if those were counted | 00 x 7
//! ```

use wire::{Position, SignedHandshakeKey};

use crate::flash::reading::fill_with_pattern;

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
    /// Until it has an end: the start of a hash that the ordinary reports lead to by themselves, or zeros.
    anchor: [u8; 4],
    earlier: Earlier,
    /// The low bits of the number of the first ordinary report that was pushed after the last urgent one.
    pub newer_from: u32,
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
}

/// A [`Note::Saved`] has no room to say which ordinary reports are newer. So that is kept in place of the urgent outbox's
/// handshake key, which no release reads. `newer_from` counts the urgent report, which ends at `end`.
pub(super) fn footnote(end: Position, newer_from: u64) -> SignedHandshakeKey {
    let mut it = SignedHandshakeKey::from_bytes(&[0; _]);
    fill_with_pattern(&mut it.signature, 0);
    it.signature[..16].copy_from_slice(&end.hash);
    it.signature[16..24].copy_from_slice(&newer_from.to_le_bytes());
    it
}

/// `None` if it is some other note's.
pub(super) fn newer_from_in(footnote: SignedHandshakeKey, end: Position) -> Option<u64> {
    let rest = footnote.signature.strip_prefix(&end.hash)?;
    rest.first_chunk().copied().map(u64::from_le_bytes)
}

fn short(end: Position) -> Option<(u64, [u8; 4])> {
    Some((end.next, *end.hash.first_chunk()?))
}

impl Waiting {
    pub const UNKNOWN: Self = Self {
        end: None,
        anchor: [0; _],
        earlier: Earlier::Anywhere,
        newer_from: 0,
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

    pub fn unsent(anchor: Option<Position>) -> Self {
        Self {
            anchor: anchor.and_then(short).unwrap_or_default().1,
            ..Self::UNSENT
        }
    }

    pub fn has_anchor(self, position: Position) -> bool {
        self.anchor != [0; 4] && position.hash.starts_with(&self.anchor)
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
            anchor: [0; _],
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
            _ if self.next() == Some(position.next) => self.has_end(position).then_some(true),
            Earlier::Nowhere => Some(false),
            Earlier::At(next) => Some(next == position.next as u16),
            Earlier::Anywhere => None,
        }
    }
}

impl From<Position> for Note {
    fn from(position @ Position { next, hash }: Position) -> Self {
        match hash {
            [
                a,
                b,
                c,
                d,
                kind,
                e,
                f,
                g,
                h,
                i,
                j,
                0xff,
                0xff,
                0xff,
                0xff,
                0xff,
            ] => Self::Waiting(Waiting {
                end: (next > 0).then_some((next, [a, b, c, d])),
                anchor: if next > 0 { [0; _] } else { [a, b, c, d] },
                earlier: match kind {
                    0 => Earlier::Nowhere,
                    1 => Earlier::At(u16::from_le_bytes([e, f])),
                    _ => Earlier::Anywhere,
                },
                newer_from: u32::from_le_bytes([g, h, i, j]),
            }),
            [
                a,
                b,
                c,
                d,
                e,
                f,
                g,
                h,
                is_counted @ ..=1,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
            ] => Self::Released(Released {
                next,
                made: u32::from_le_bytes([a, b, c, d]),
                overtaken: (is_counted == 1).then_some(u32::from_le_bytes([e, f, g, h])),
            }),
            _ => Self::Saved(position),
        }
    }
}

impl From<Note> for Position {
    fn from(note: Note) -> Self {
        let mut hash = [0; 16];
        let next = match note {
            Note::Saved(position) => return position,
            Note::Waiting(it) => {
                let (next, start) = it.end.unwrap_or((0, it.anchor));
                let (kind, earlier) = match it.earlier {
                    Earlier::Nowhere => (0, 0),
                    Earlier::At(next) => (1, next),
                    Earlier::Anywhere => (2, 0),
                };
                hash[..4].copy_from_slice(&start);
                hash[4] = kind;
                hash[5..7].copy_from_slice(&earlier.to_le_bytes());
                hash[7..11].copy_from_slice(&it.newer_from.to_le_bytes());
                hash[11..].fill(0xff);
                next
            }
            Note::Released(it) => {
                hash[..4].copy_from_slice(&it.made.to_le_bytes());
                hash[4..8].copy_from_slice(&it.overtaken.unwrap_or(0).to_le_bytes());
                hash[8] = it.overtaken.is_some().into();
                it.next
            }
        };
        Self { next, hash }
    }
}
