//! What a shard knows of the gateway's processes that write for a session.
//!
//! A repeat of a part is told from another process's equal report only by its position. So it is called saved only if
//! no second process may have been given that position. See journal/the-group-issues-writers-numbers.md.

use serde::{Deserialize, Serialize};
use types::GatewayPart;
use wire::Generation;

use super::session::Session;

/// How a session came by its writer. A gateway makes no handshakes, so the low byte of their count holds this.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Tenure {
    /// The gateway chose the number. Before version 4 there is no other.
    Chosen = 0xff,
    /// The group gave the number to one process.
    Claimed = 0xfe,
}

/// The sequence numbers at which two processes may each have begun a part.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shared {
    first: u64,
    last: u64,
    /// The writer that alone has its number, and so may repeat its own parts, or 0.
    but_for: u32,
}

impl Shared {
    pub fn at(seq: u64, but_for: u32) -> Self {
        Self {
            first: seq,
            last: seq,
            but_for,
        }
    }

    /// All that lie before `seq`.
    pub fn before(seq: u64) -> Option<Self> {
        let last = seq.checked_sub(1)?;
        Some(Self {
            first: 0,
            ..Self::at(last, 0)
        })
    }

    /// Exempts a writer that has just been given the last of them, and has yet to save anything.
    pub fn but_for(self, but_for: u32) -> Self {
        Self { but_for, ..self }
    }

    /// Adds `earlier`, unless no part can reach from there to the session's `next`.
    pub fn and(self, earlier: Option<Self>, next: u64) -> Self {
        let earlier = earlier.filter(|it| it.last + GatewayPart::MAX_REPORTS as u64 >= next);
        earlier.map_or(self, |it| Self {
            first: it.first.min(self.first),
            last: it.last.max(self.last),
            but_for: if it.but_for == self.but_for {
                it.but_for
            } else {
                0
            },
        })
    }

    pub fn ends_before(self, seq: u64) -> bool {
        self.last < seq
    }

    /// Whether a part from `seq` may be another's. It may follow the start of its `writer`'s tenure, or not.
    pub fn covers(self, writer: u32, seq: u64, is_within_tenure: bool) -> bool {
        let is_its_own = writer == self.but_for && (is_within_tenure || seq == self.last);
        !is_its_own && (self.first..=self.last).contains(&seq)
    }
}

impl Session {
    /// The last of a gateway's writers that it has seen since it got its key, or 0.
    pub fn writer(&self) -> u32 {
        self.generation.get().0 as u32
    }

    pub fn generation_for(&self, writer: u32, tenure: Tenure) -> Generation {
        Generation(self.generation.get().0 >> 40 << 40 | (tenure as u64) << 32 | u64::from(writer))
    }

    /// `None` unless a gateway is known to have written, or asked for its position, since it got its key.
    pub fn tenure(&self) -> Option<Tenure> {
        let is_its = |it: &Tenure| self.is_on(self.generation_for(self.writer(), *it));
        let tenure = [Tenure::Chosen, Tenure::Claimed].into_iter().find(is_its);
        tenure.filter(|_| self.writer() != 0)
    }

    /// Where it stood when it was last opened, or a later place if that was 65,536 reports ago.
    pub fn opened_at_or_before(&self) -> u64 {
        (self.position.next).saturating_sub(self.saved_since_opening())
    }

    /// How many reports it has saved since it was last opened, modulo 65,536.
    pub fn saved_since_opening(&self) -> u64 {
        u64::from((self.position.next as u16).wrapping_sub(self.opened_at))
    }
}
