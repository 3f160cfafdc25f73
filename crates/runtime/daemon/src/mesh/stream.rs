//! One ordered stream of frames, cut into pieces that may arrive in any order, twice, or very late.
//!
//! A *piece* is `stream | offset | bytes`. A *receipt* goes the other way, and is the offset up to which all has
//! arrived, and then the start and end of each gap that is to be sent again. Each number is a big-endian `u64`.

use std::{collections::BTreeMap, io, time::Duration};

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::framing::{self, Deframer};

pub const HEADER_BYTES: usize = 16;
pub const RECEIPT_FOR_NOTHING: [u8; 8] = [0; 8];
/// How far a sender may be ahead of its receipts, and so what a receiver holds behind a gap.
const MAX_AHEAD_BYTES: u64 = 32 << 20;
/// A gap is sent again in pieces this short, so that a second loss leaves little of it.
const ONE_PACKET_BYTES: usize = 1400;

pub struct Sender {
    id: u64,
    /// Everything from `received` on.
    kept: BytesMut,
    received: u64,
    sent: u64,
    /// The ends of the gaps that have been asked for, by their starts.
    wanted: BTreeMap<u64, u64>,
    /// Since when it has kept something, and no receipt has taken any of it.
    pub waiting_since: Option<Duration>,
}

impl Sender {
    pub fn new(id: u64) -> Self {
        Self {
            id,
            kept: BytesMut::new(),
            received: 0,
            sent: 0,
            wanted: BTreeMap::new(),
            waiting_since: None,
        }
    }

    pub fn push(&mut self, frame: &[u8], now: Duration) {
        self.kept.extend_from_slice(&framing::prefix(frame));
        self.kept.extend_from_slice(frame);
        self.waiting_since.get_or_insert(now);
    }

    pub fn unsent_bytes(&self) -> usize {
        self.kept.len() - (self.sent - self.received) as usize
    }

    fn may_send_to(&self) -> u64 {
        self.received + MAX_AHEAD_BYTES.min(self.kept.len() as u64)
    }

    pub fn has_gap(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn has_piece(&self) -> bool {
        self.has_gap() || self.sent < self.may_send_to()
    }

    /// Gaps go first, since all else waits for them. `most` leaves out the header.
    pub fn next_piece(&mut self, most: usize) -> Vec<u8> {
        let gap = self.wanted.pop_first();
        let (start, limit) = gap.unwrap_or((self.sent, self.may_send_to()));
        let most = gap.map_or(most, |_| most.min(ONE_PACKET_BYTES));
        let end = limit.min(start + most as u64);
        if gap.is_some() && end < limit {
            self.wanted.insert(end, limit);
        }
        self.sent = self.sent.max(end);
        let bytes = &self.kept[(start - self.received) as usize..(end - self.received) as usize];
        [&self.id.to_be_bytes(), &start.to_be_bytes(), bytes].concat()
    }

    pub fn on_receipt(&mut self, mut receipt: Bytes, now: Duration) -> io::Result<()> {
        let received = receipt.try_get_u64()?;
        if received > self.sent {
            return Err(io::Error::other("a receipt is for more than was sent"));
        }
        if received > self.received {
            self.kept.advance((received - self.received) as usize);
            self.received = received;
            self.waiting_since = (!self.kept.is_empty()).then_some(now);
        }
        while !receipt.is_empty() {
            let (start, end) = (receipt.try_get_u64()?, receipt.try_get_u64()?);
            self.wanted.insert(start, end.min(self.sent));
        }
        // What is left of a gap that has shrunk is asked for again.
        (self.wanted).retain(|start, end| (self.received..*end).contains(start));
        Ok(())
    }
}

#[derive(Default)]
pub struct Receiver {
    deframer: Deframer,
    received: u64,
    /// What the last receipt said.
    told: u64,
    /// The pieces behind a gap by their offsets, each with when to ask for any gap before it.
    held: BTreeMap<u64, (Bytes, Duration)>,
    held_bytes: usize,
}

impl Receiver {
    /// `piece` lacks its stream's number, by which the caller chose this receiver.
    pub fn on_piece(
        &mut self,
        mut piece: Bytes,
        ask_at: Duration,
        deliver: &mut impl FnMut(Bytes),
    ) -> io::Result<()> {
        let offset = piece.try_get_u64()?;
        // Pieces that were sent again may overlap.
        if offset > self.received + MAX_AHEAD_BYTES || self.held_bytes as u64 > 2 * MAX_AHEAD_BYTES
        {
            return Err(io::Error::other("too much has come behind a gap"));
        }
        let (held, _) = self.held.entry(offset).or_insert((Bytes::new(), ask_at));
        if piece.len() > held.len() {
            self.held_bytes += piece.len() - held.len();
            *held = piece;
        }
        while let Some(first) = self.held.first_entry()
            && let Some(known) = self.received.checked_sub(*first.key())
        {
            let (piece, _) = first.remove();
            let new = piece.get(known as usize..).unwrap_or_default();
            self.held_bytes -= piece.len();
            self.received += new.len() as u64;
            self.deframer.push(new, deliver)?;
        }
        Ok(())
    }

    pub fn is_mid_frame(&self) -> bool {
        self.deframer.is_mid_frame() || !self.held.is_empty()
    }

    /// A receipt, if a gap is due to be asked for. A `routine` one is also given if more has arrived since the last.
    pub fn receipt(&mut self, routine: bool, again_at: Duration, now: Duration) -> Option<Vec<u8>> {
        let (mut gaps, mut covered) = (Vec::new(), self.received);
        for (&offset, (piece, ask_at)) in &mut self.held {
            if offset > covered && now >= *ask_at {
                *ask_at = again_at;
                gaps.put_u64(covered);
                gaps.put_u64(offset);
            }
            covered = covered.max(offset + piece.len() as u64);
        }
        (!gaps.is_empty() || routine && self.told < self.received).then(|| {
            self.told = self.received;
            [&self.received.to_be_bytes()[..], &gaps].concat()
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn frames_arrive_once_and_in_order_though_pieces_and_receipts_are_lost_late_or_repeated() {
        for seed in 0..20 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut sender, mut receiver) = (Sender::new(7), Receiver::default());
            let (mut sent, mut delivered) = (Vec::new(), Vec::new());
            let mut on_the_way = Vec::<(Duration, bool, Bytes)>::new();
            for now in (0..2_000).map(|ms| ms * MS) {
                // Short frames follow, as heartbeats do, and show a gap at the end.
                let length = rng.random_range(0..if now < 500 * MS { 900 } else { 2 });
                sent.push(Vec::from_iter((0..length).map(|_| rng.random::<u8>())));
                sender.push(sent.last().unwrap(), now);
                let receipt = receiver.receipt(rng.random_bool(0.1), now + 20 * MS, now);
                let mut leaving = Vec::from_iter(receipt.map(|it| (false, it)));
                while sender.has_piece() {
                    leaving.push((true, sender.next_piece(rng.random_range(1..400))));
                }
                for (is_piece, bytes) in leaving {
                    for _ in 0..[0, 1, 1, 1, 2][rng.random_range(0..5)] {
                        let due = now + rng.random_range(1..30) * MS;
                        on_the_way.push((due, is_piece, bytes.clone().into()));
                    }
                }
                for (_, is_piece, bytes) in on_the_way.extract_if(.., |it| it.0 <= now) {
                    let deliver = &mut |frame| delivered.push(frame);
                    match is_piece {
                        true => receiver.on_piece(bytes.slice(8..), now + 10 * MS, deliver),
                        false => sender.on_receipt(bytes, now),
                    }
                    .unwrap();
                }
            }
            assert!(delivered.len() > 1_000 && delivered == sent[..delivered.len()]);
            assert!(sender.kept.len() < 5_000 && receiver.held_bytes < 5_000);
        }
    }

    #[test]
    fn numbers_out_of_range_are_refused() {
        let numbers = |all: &[u64]| Bytes::from_iter(all.iter().flat_map(|it| it.to_be_bytes()));
        let mut sender = Sender::new(7);
        assert!(sender.on_receipt(numbers(&[1]), MS).is_err());
        assert!(sender.on_receipt(numbers(&[0, 5]), MS).is_err());
        sender.on_receipt(numbers(&[0, 5, u64::MAX]), MS).unwrap();
        assert!(!sender.has_piece());
        let far_ahead = Receiver::default().on_piece(numbers(&[u64::MAX, 1]), MS, &mut drop);
        assert!(far_ahead.is_err());
    }
}
