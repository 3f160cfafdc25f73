//! Measures the reports that a leader saves, for the planner: how many, from which half of its bucket, and through which sites.
//!
//! Backlogs are left out. They pass, and a shard that split for one would stay split. But one that is growing does not
//! pass, and an overload makes such a backlog of every vehicle. So a packet counts if its vehicle says that it is falling
//! behind, which it does only while it makes reports as fast as they are saved.

use std::{cmp::Reverse, collections::BTreeMap, mem, time::Duration};

use directory::{Layout, LoadSample, ServerId, SiteId};
use wire::SessionId;

use super::slot_of;

/// Keeps a check-in small, for a shard whose vehicles are everywhere.
const MAX_SITES: usize = 8;
const BACKLOG_SLOTS: usize = 256;
const BACKLOG_LINGERS: Duration = Duration::from_secs(1);

pub(crate) struct Traffic {
    /// A sample covers both, so it is between one interval and two long.
    previous: Span,
    current: Span,
    /// Saved since the last batch was credited to its receiver.
    uncredited: u64,
    /// Sessions that have lately sent a backlog, and until when. One whose slot is taken has its short packets counted.
    backlogs: Vec<(SessionId, Duration)>,
}

#[derive(Default)]
struct Span {
    began: Duration,
    by_half: [u64; 2],
    is_behind: [bool; 2],
    by_receiver: BTreeMap<ServerId, u64>,
}

impl Span {
    fn new(began: Duration) -> Self {
        Self {
            began,
            ..Self::default()
        }
    }
}

impl Traffic {
    pub fn new(now: Duration) -> Self {
        Self {
            previous: Span::new(now),
            current: Span::new(now),
            uncredited: 0,
            backlogs: vec![(SessionId(0), Duration::ZERO); BACKLOG_SLOTS],
        }
    }

    /// A backlog has some short packets, which are classed as fresh. They are known by the full ones before them.
    pub fn count(
        &mut self,
        id: SessionId,
        half: usize,
        reports: u8,
        is_backlog: bool,
        is_falling_behind: bool,
        now: Duration,
    ) {
        let slot = &mut self.backlogs[slot_of(id) % BACKLOG_SLOTS];
        if is_backlog {
            *slot = (id, now + BACKLOG_LINGERS);
        }
        if slot.0 == id && now < slot.1 && !is_falling_behind {
            return;
        }
        self.current.is_behind[half] |= is_falling_behind;
        self.current.by_half[half] += u64::from(reports);
        self.uncredited += u64::from(reports);
    }

    /// Call it after each batch, so that no report costs a lookup of its own.
    pub fn credit(&mut self, receiver: ServerId) {
        *self.current.by_receiver.entry(receiver).or_default() += mem::take(&mut self.uncredited);
    }

    pub fn tick(&mut self, interval: Duration, now: Duration) {
        if now >= self.current.began + interval {
            self.previous = mem::replace(&mut self.current, Span::new(now));
        }
    }

    /// `None` for a leader's first second, in which vehicles make up for the election.
    pub fn sample(&self, home: SiteId, layout: &Layout, now: Duration) -> Option<LoadSample> {
        let seconds = Some((now - self.previous.began).as_secs_f64()).filter(|it| *it >= 1.0)?;
        let spans = [&self.previous, &self.current];
        let mut by_site = BTreeMap::<_, u64>::new();
        for (receiver, reports) in spans.iter().flat_map(|it| &it.by_receiver) {
            if let Some(member) = layout.members.get(receiver) {
                *by_site.entry(member.site).or_default() += reports;
            }
        }
        let most = by_site.values().copied().max().unwrap_or(0);
        let at_home = by_site.get(&home).copied().unwrap_or(0);
        let mut sites = Vec::from_iter(by_site.into_iter().filter(|(_, it)| 2 * it > most));
        sites.sort_by_key(|&(_, reports)| Reverse(reports));
        sites.truncate(MAX_SITES);
        Some(LoadSample {
            reports_per_min: [0, 1].map(|half| {
                let reports: u64 = spans.iter().map(|it| it.by_half[half]).sum();
                (reports as f64 * 60.0 / seconds) as u32
            }),
            is_behind: [0, 1].map(|half| spans.iter().any(|it| it.is_behind[half])),
            sites: sites.into_iter().map(|(site, _)| site).collect(),
            has_left_home: 4 * at_home < most,
            ..LoadSample::default()
        })
    }
}
