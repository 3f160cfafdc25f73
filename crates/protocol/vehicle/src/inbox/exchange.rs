//! An inbox's packets that await an answer, and the envelope that they are fetching.
//!
//! It works in *rounds*. A round asks at once for all that is missing, so a command takes one round trip however long it is.

use core::{mem, ops::Range, time::Duration};

use rand::Rng;
use wire::{Header, MAX_DATAGRAM_BYTES, MAX_ENVELOPE_BYTES, PIECE_OVERHEAD_BYTES, Piece, Waiting};

use crate::{
    Path,
    paths::Steering,
    timing::{Backoff, RoundTrip, up_to},
    vehicle::Doubt,
};

/// An envelope is fetched in whole blocks, and one fits the narrowest path.
const BLOCK_BYTES: usize = 192;
const BLOCKS: usize = MAX_ENVELOPE_BYTES.div_ceil(BLOCK_BYTES);
const BLOCKS_A_WIDE_PACKET: usize = (MAX_DATAGRAM_BYTES - PIECE_OVERHEAD_BYTES) / BLOCK_BYTES;
/// After this many rounds in vain, it takes the path for a narrow one until the envelope is whole.
const ROUNDS_UNTIL_NARROW: u8 = 2;
/// As for any ack: see `flight`.
const ACK_KEY_LIFE: Duration = Duration::from_secs(10);
/// The longest that it waits on while the vehicle's reports are being answered.
const MAX_WAIT_IN_COVERAGE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub header: Header,
    /// The end of its tag, which a hint repeats.
    pub echo: u64,
    pub sent_at: Duration,
    pub path: Path,
    /// It is of this round. An earlier round's answer still counts.
    is_awaited: bool,
}

impl Asked {
    /// An answer that comes now may be forged with a key that has been replaced.
    pub fn is_late(&self, now: Duration) -> bool {
        now > self.sent_at + ACK_KEY_LIFE
    }
}

/// What a reply has said, beside the bytes of its piece.
#[derive(Clone, Copy)]
pub(super) struct Said {
    pub waiting: Waiting,
    /// If a piece was taken, whether it completed the envelope.
    pub is_whole: Option<bool>,
}

pub(super) struct Exchange {
    /// The last of some late replies. Nothing is done on their word, or asked, until a welcome bears them out.
    pub late: Option<(Doubt, Said)>,
    /// Newest first.
    asked: [Option<Asked>; BLOCKS],
    /// When the next round begins, unless this one is answered first.
    next_round: Duration,
    round_began: Duration,
    /// The way that this round goes.
    pub path: Path,
    /// The end of a pause that a server asked for.
    pub retry_at: Duration,
    silence: Backoff,
    rounds_in_vain: u8,
    is_narrow: bool,
    /// The label and length of the envelope that is being fetched.
    envelope: Option<(u64, usize)>,
    /// Bits for the blocks that have come, and for those that this round has yet to ask for.
    have: u8,
    unasked: u8,
}

const _: () = assert!(BLOCKS <= u8::BITS as usize);

fn bits(blocks: Range<usize>) -> u8 {
    blocks.fold(0, |bits, block| bits | 1 << block)
}

impl Exchange {
    pub fn new(retry_at: Duration) -> Self {
        Self {
            late: None,
            asked: [None; _],
            next_round: Duration::ZERO,
            round_began: Duration::ZERO,
            path: Path::HOME,
            retry_at,
            silence: Backoff::NONE,
            rounds_in_vain: 0,
            is_narrow: false,
            envelope: None,
            have: 0,
            unasked: 0,
        }
    }

    pub fn due_at(&self, is_link_back: bool) -> Duration {
        match self.unasked {
            _ if is_link_back && self.silence != Backoff::NONE => self.retry_at,
            0 => self.next_round.max(self.retry_at),
            _ => self.retry_at,
        }
    }

    /// Call when it is due. Returns which bytes of an envelope of about `length` to ask for next, or none if that is 0.
    pub fn next_range(
        &mut self,
        length: usize,
        round_trip: RoundTrip,
        steering: &mut Steering,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Range<usize> {
        let length = match self.envelope {
            Some((_, total)) if length > 0 => total,
            _ => length.min(MAX_ENVELOPE_BYTES),
        };
        if self.unasked == 0 {
            (self.asked.iter_mut().flatten()).for_each(|it| it.is_awaited = false);
            let is_probing = self.rounds_in_vain >= ROUNDS_UNTIL_NARROW;
            self.is_narrow |= is_probing;
            self.rounds_in_vain = self.rounds_in_vain.saturating_add(1);
            self.round_began = now;
            let wait = self.silence.wait_in_silence(round_trip.timeout(), rng);
            let wait = wait.max(round_trip.least_wait(rng));
            self.next_round = now + wait.max(round_trip.slow() * 5 / 4);
            self.path = steering.packet_path(self.silence.count(), now, rng);
            self.silence.fail();
            self.unasked = bits(0..length.div_ceil(BLOCK_BYTES)) & !self.have;
            // One short packet a round, so that on a slow path each is still remembered when its answer comes.
            if is_probing {
                self.unasked &= self.unasked.wrapping_neg();
            }
        }
        let most = if self.is_narrow {
            1
        } else {
            BLOCKS_A_WIDE_PACKET
        };
        let first = self.unasked.trailing_zeros() as usize % BLOCKS;
        let count = most.min((self.unasked >> first).trailing_ones() as usize);
        self.unasked &= !bits(first..first + count);
        first * BLOCK_BYTES..length.min((first + count) * BLOCK_BYTES)
    }

    pub fn sent(&mut self, header: Header, echo: u64, sent_at: Duration) {
        self.asked.rotate_right(1);
        self.asked[0] = Some(Asked {
            header,
            echo,
            sent_at,
            path: self.path,
            is_awaited: true,
        });
    }

    pub fn asked(&self) -> impl Iterator<Item = Asked> {
        self.asked.iter().flatten().copied()
    }

    /// Forgets all that late replies may have had a part in.
    pub fn drop_late(&mut self) {
        if self.late.take().is_some() {
            (self.envelope, self.have) = (None, 0);
            self.go_again();
        }
    }

    /// No second answer to that packet counts.
    pub fn forget(&mut self, packet: &Header) {
        (self.asked.iter_mut()).for_each(|it| _ = it.take_if(|it| it.header == *packet));
    }

    pub fn go_again(&mut self) {
        (self.next_round, self.unasked) = (Duration::ZERO, 0);
    }

    /// Whatever silence has earned is forgotten.
    pub fn hurry(&mut self) {
        if mem::take(&mut self.silence) != Backoff::NONE {
            self.rounds_in_vain = 0;
            self.go_again();
        }
    }

    pub fn pause(&mut self, retry_ms: u16, now: Duration, rng: &mut impl Rng) {
        let asked = Duration::from_millis(retry_ms.into());
        self.retry_at = self.retry_at.max(now + asked + up_to(asked / 2, rng));
        // Its length was not what stopped it.
        self.rounds_in_vain = 0;
    }

    pub fn on_coverage(&mut self) {
        self.next_round = self.next_round.min(self.round_began + MAX_WAIT_IN_COVERAGE);
    }

    /// Copies the piece's whole blocks to `envelope`, which has its total length. Returns whether that is now complete.
    pub fn take(&mut self, piece: &Piece<'_>, envelope: &mut [u8]) -> bool {
        let (start, total) = (usize::from(piece.offset), envelope.len());
        if self.envelope.replace((piece.label, total)) != Some((piece.label, total)) {
            (self.have, self.unasked) = (0, 0);
        }
        let end = start + piece.bytes.len();
        if let Some(room) = envelope.get_mut(start..end) {
            room.copy_from_slice(piece.bytes);
            let blocks_end = match end == total {
                true => end.div_ceil(BLOCK_BYTES),
                false => end / BLOCK_BYTES,
            };
            self.have |= bits(start.div_ceil(BLOCK_BYTES)..blocks_end);
        }
        (self.silence, self.rounds_in_vain) = (Backoff::NONE, 0);
        if !self.asked.iter().flatten().any(|it| it.is_awaited) {
            self.next_round = Duration::ZERO;
        }
        self.have == bits(0..total.div_ceil(BLOCK_BYTES))
    }
}
