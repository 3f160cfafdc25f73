//! The times of making that vehicles have sent ahead of reports whose own packets have no room for them.
//!
//! To forget one, or to be the wrong server, costs only that: the report is dated at its arrival.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    time::Duration,
};

use wire::{Generation, Making, SessionId};

use super::opener::OpenedPacket;
use crate::shard::state::Run;

/// About 8 MB, and the full prefaces of 2,700 vehicles. Each is needed for a round trip. When it is full the oldest is forgotten.
const CAPACITY: usize = 65_536;

/// A report keeps its place for as long as its ticket is used.
type Place = (SessionId, u64, u16);

#[derive(Default)]
pub(super) struct Prefaces {
    /// Each with when it came. A replay would date the report later, so the first stands.
    makings: BTreeMap<Place, (Making, Duration)>,
    oldest_first: VecDeque<Place>,
}

impl Prefaces {
    /// Takes note of a preface, or gives a lone report the making that one has told of.
    pub fn apply(&mut self, packet: &mut OpenedPacket, runs: &mut Vec<u8>) {
        let now = packet.came_at;
        let (sent, Generation(generation)) = (&packet.to_answer, packet.to_answer.generation);
        let place = |nth| (sent.session, generation, sent.first.0.wrapping_add(nth));
        for (nth, &making) in (0..).zip(&packet.preface) {
            self.keep(place(nth), making, now);
        }
        if sent.reports == 1
            && let Some(&(mut making, came_at)) = self.makings.get(&place(0))
            && let Some((own, report)) = Run(&runs[packet.run.clone()]).next_made()
            && own.age_s == 0
        {
            let age_s = u64::from(making.age_s) + now.saturating_sub(came_at).as_secs();
            making.age_s = age_s.min(Making::MAX_AGE_S.into()) as u32;
            let (report, start) = (report.to_vec(), runs.len());
            Run::append_made([(making, &report[..])].into_iter(), runs);
            packet.run = start..runs.len();
        }
    }

    fn keep(&mut self, place: Place, making: Making, now: Duration) {
        if let Entry::Vacant(entry) = self.makings.entry(place) {
            entry.insert((making, now));
            self.oldest_first.push_back(place);
        }
        if self.oldest_first.len() > CAPACITY
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.makings.remove(&oldest);
        }
    }
}
