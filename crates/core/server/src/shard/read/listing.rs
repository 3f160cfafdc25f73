//! A page of a shard's vehicles, and the search for each one's latest report.
//!
//! A moving vehicle's is nearly always in memory. For the rest, the second at which each was last heard names a segment
//! or two, and one scan of a segment's part fetches all that the page needs of it. The segments are scanned together. Those from
//! before a split are left for the parent, to which the page then goes. A page that is taking long is cut short, so each one makes progress.
//!
//! A latest report may say that an urgent one has overtaken it. That newest report is then sought in the same way.

use std::{ops::Range, time::Duration};

use directory::Piece;
use keys::GroupTime;
use wire::{SessionId, ShardId};

use super::{PAGE_BYTES, feed::Feed, refusal_for_overload};
use crate::{
    Found, LatestReport, ListedVehicle, Lookup, Missing, ReportKey, Scan, VehicleCursor,
    VehiclePage,
    context::Context,
    messages::Reply,
    overload::BYTES_A_VEHICLE,
    shard::state::{State, index::Index},
};

/// No more scans are begun for a page after this long, unless it has nothing to give yet.
const PAGE_TIMEOUT: Duration = Duration::from_millis(700);

/// A page's parked vehicles lie in as many segments as await a compaction, and each scan may take a round trip.
pub(super) const MAX_SCANS: u64 = 32;

/// A full page takes the loop about a millisecond. A small one takes a simulated group, whose flushes are small too,
/// down the same paths as a large shard.
fn vehicles_a_page(page_bytes: usize, cx: &Context) -> usize {
    (cx.directory().flush_bytes / 2048).clamp(1, 1024 * page_bytes / PAGE_BYTES)
}

/// The vehicles after `cursor`, without their latest reports.
pub(super) fn page_after(
    cursor: VehicleCursor,
    page_bytes: usize,
    index: &Index,
    feed: &Feed,
    cx: &Context,
) -> VehiclePage {
    let (shard, state) = (cursor.shard, feed.state);
    // A closed shard's counts are frozen, and its children's are not.
    if let Some(children) = state.stage.children() {
        let next = children.map(|shard| VehicleCursor { shard, ..cursor });
        return VehiclePage {
            shard,
            vehicles: Vec::new(),
            next: next.into(),
        };
    }
    let count = vehicles_a_page(page_bytes, cx);
    let ids = Vec::from_iter(index.ids_after(cursor.after).take(count));
    ids.iter().for_each(|&id| index.prefetch(id));
    let describe = |&id: &SessionId| {
        let session = index.session(id).filter(|it| it.is_a_vehicles())?;
        Some(ListedVehicle {
            session: id,
            summary: state.summary(id, &session, index.name(id)),
            latest: None,
            newest: None,
        })
    };
    let after = ids.last().copied();
    let next = (ids.len() == count).then_some(VehicleCursor { shard, after });
    VehiclePage {
        shard,
        vehicles: ids.iter().filter_map(describe).collect(),
        next: next.into_iter().collect(),
    }
}

/// A page whose latest reports are being looked for in one shard.
pub(super) struct Search {
    page: VehiclePage,
    /// Those that this shard's segments should have, in the page's order.
    sought: Vec<Sought>,
    due: Duration,
}

struct Sought {
    /// In the page.
    place: usize,
    key: ReportKey,
    /// It was saved no earlier.
    saved_from: GroupTime,
    /// The session's reports before this one are in an ancestor.
    inherited: u64,
    /// Those that may hold it, and have yet to be scanned. The newest go first.
    flushes: Range<u64>,
    /// Why a segment that may have held it could not be read.
    obstacle: Option<Missing>,
}

/// A search that is waiting for the disks.
pub(super) struct Scans {
    search: Search,
    /// Each with what it has found, once it has ended. The first is for the first vehicle that is still sought.
    scans: Vec<(Scan, Option<Option<Found>>)>,
}

pub(super) enum Step {
    Scan(Scans),
    InParent(ShardId, VehiclePage),
    Finish(VehiclePage),
}

/// The key of a vehicle's latest report or else of its newest, if that has yet to be accounted for.
fn outstanding(vehicle: &ListedVehicle) -> Option<ReportKey> {
    let places_back = match (&vehicle.latest, &vehicle.newest) {
        (None, _) => 0,
        (Some(Ok(latest)), None) if latest.making.places_back() > 0 => latest.making.places_back(),
        _ => return None,
    };
    let seq = vehicle
        .summary
        .reports
        .checked_sub(1 + u64::from(places_back))?;
    Some((vehicle.session, seq))
}

/// Accounts for the report that is [`outstanding`].
fn settle(vehicle: &mut ListedVehicle, outcome: Result<LatestReport, Missing>) {
    match vehicle.latest {
        None => vehicle.latest = Some(outcome),
        Some(_) => vehicle.newest = Some(outcome),
    }
}

/// The earliest that the outstanding report was saved. One that is newer than the latest was saved after that was made.
/// But if the vehicle is sure of it, the latest's date does not count.
fn earliest(vehicle: &ListedVehicle, heard_from: GroupTime) -> GroupTime {
    let latest = vehicle.latest.iter().flatten();
    if latest.clone().any(|it| it.making.is_sure()) {
        return GroupTime(0);
    }
    GroupTime(latest.fold(heard_from.0, |heard, it| {
        it.making
            .made_ms(heard)
            .saturating_sub(LatestReport::MAX_ERROR_MS)
    }))
}

impl Scans {
    pub fn lookups(&self) -> Vec<Lookup> {
        self.scans
            .iter()
            .map(|(it, _)| Lookup::Scan(it.clone()))
            .collect()
    }

    /// Returns whether they have all ended.
    pub fn on_ended(&mut self, nth: usize, found: Option<Found>) -> bool {
        if let Some((_, outcome)) = self.scans.get_mut(nth) {
            *outcome = Some(found);
        }
        self.scans.iter().all(|(_, outcome)| outcome.is_some())
    }

    /// Whether the page has waited long enough for the others.
    pub fn may_end(&self, now: Duration) -> bool {
        self.scans[0].1.is_some() && now >= self.search.due
    }

    /// Takes what they have found. Any but the first that was refused or is late is tried again in its turn.
    /// If the first leaves the page with nothing to give, it fails with any refusal that the scan met.
    pub fn end(self, state: &State) -> Result<Search, Option<Reply>> {
        let (mut search, mut scans) = (self.search, self.scans.into_iter());
        let (first, outcome) = scans.next().expect("there is at least one");
        for (scan, outcome) in scans {
            if let Some(found) = outcome.flatten().filter(|it| !it.is_overloaded()) {
                search.on_scanned(&scan, Some(found), state);
            }
        }
        let found = outcome.flatten();
        let refusal = found.as_ref().and_then(refusal_for_overload);
        (search.on_scanned(&first, found, state).then_some(search)).ok_or(refusal)
    }
}

impl Search {
    /// Takes what is in memory. A vehicle may report again at any time, so this is also when its segments are chosen.
    pub fn begin(mut page: VehiclePage, index: &Index, feed: &Feed, now: Duration) -> Self {
        let Feed {
            state, memtable, ..
        } = *feed;
        let (timeline, mut sought) = (&state.timeline, Vec::new());
        for (place, vehicle) in page.vehicles.iter_mut().enumerate() {
            while let Some(key @ (id, seq)) = outstanding(vehicle) {
                let session = index.session(id).unwrap_or_default();
                let outcome = if seq < state.manifest.erasures.below(id) {
                    Err(Missing::Erased)
                } else if seq >= session.position.next {
                    // See `lineage::lost_with_the_log`.
                    Err(Missing::Lost)
                } else if let Some(report) = index.read(id, seq..seq + 1, memtable).0.pop() {
                    Ok(LatestReport {
                        received: report.received,
                        making: report.making,
                        payload: report.payload,
                    })
                } else if let inherited = index.inherited(id, memtable)
                    && seq >= inherited
                {
                    let saved_from = earliest(vehicle, session.heard_from());
                    let end = memtable
                        .flushes_written()
                        .min(timeline.flush_after(session.heard_by()));
                    sought.push(Sought {
                        place,
                        key,
                        saved_from,
                        inherited,
                        flushes: timeline.flush_at(saved_from)..end,
                        obstacle: None,
                    });
                    break;
                } else if timeline.has_expired_any() {
                    // See `lineage::in_parent`.
                    Err(Missing::Expired)
                } else {
                    break;
                };
                settle(vehicle, outcome);
            }
        }
        Self {
            page,
            sought,
            due: now + PAGE_TIMEOUT,
        }
    }

    pub fn len(&self) -> usize {
        self.page.vehicles.len()
    }

    pub fn step(mut self, state: &State, now: Duration) -> Step {
        // A vehicle could point far back on purpose, and no page may wait for that.
        if let Some(first) = self
            .sought
            .first_mut()
            .filter(|it| it.place == 0 && now >= self.due + PAGE_TIMEOUT)
            && self.page.vehicles[0].latest.is_some()
            && outstanding(&self.page.vehicles[0]) == Some(first.key)
        {
            first.flushes.end = 0;
        }
        self.give_up_on_the_unfound(state);
        self.cut_to_size();
        if now >= self.due {
            self.cut_short();
        }
        let scans = Vec::from_iter(self.next_scans(state).into_iter().map(|it| (it, None)));
        if !scans.is_empty() {
            return Step::Scan(Scans {
                search: self,
                scans,
            });
        }
        let needs_parent = self
            .page
            .vehicles
            .iter()
            .any(|it| outstanding(it).is_some());
        match state.stage.parent().filter(|_| needs_parent) {
            Some(parent) => Step::InParent(parent, self.page),
            None => Step::Finish(self.page),
        }
    }

    fn give_up_on_the_unfound(&mut self, state: &State) {
        let timeline = &state.timeline;
        self.sought.retain_mut(|it| {
            let vehicle = &mut self.page.vehicles[it.place];
            let Some(key @ (id, seq)) = outstanding(vehicle) else {
                return false;
            };
            if std::mem::replace(&mut it.key, key) != key {
                it.saved_from = earliest(vehicle, it.saved_from);
                (it.flushes.start, it.obstacle) = (timeline.flush_at(it.saved_from), None);
            }
            let erasure = (seq < state.manifest.erasures.below(id)).then_some(Missing::Erased);
            if seq < it.inherited && erasure.is_none() {
                if timeline.has_expired_any() {
                    settle(vehicle, Err(Missing::Expired));
                }
                return false;
            }
            it.flushes.start = it.flushes.start.max(timeline.expired_flushes);
            let is_in_vain = it.flushes.is_empty() || erasure.is_some();
            if is_in_vain {
                let expiry = (it.saved_from < timeline.starts).then_some(Missing::Expired);
                let mut lost = state.manifest.lost_reports_in(0..u64::MAX);
                let is_lost = lost.any(|it| it.lack.may_include(id, seq));
                settle(
                    vehicle,
                    Err(erasure
                        .or(it.obstacle)
                        .or(expiry)
                        .or(is_lost.then_some(Missing::Lost))
                        .unwrap_or(Missing::Unavailable)),
                );
            }
            !is_in_vain
        });
    }

    /// One for each part in which it is some vehicle's turn, in the order of their first vehicles.
    fn next_scans(&self, state: &State) -> Vec<Scan> {
        let mut scans = Vec::<((u64, Piece), Scan)>::new();
        for Sought { key, flushes, .. } in &self.sought {
            let segment = state.manifest.segment_of(flushes.end - 1);
            let first_flush = segment.map_or(flushes.end - 1, |it| it.id.first);
            let (part, start) = (
                (first_flush, Piece::of(key.0)),
                flushes.start.max(first_flush),
            );
            if let Some((_, scan)) = scans.iter_mut().find(|(it, _)| *it == part) {
                scan.flushes = scan.flushes.start.min(start)..scan.flushes.end.max(flushes.end);
                scan.only.get_or_insert_default().push(*key);
            } else if (scans.len() as u64) < MAX_SCANS {
                let scan = Scan {
                    flushes: start..flushes.end,
                    positions: state.timeline.starts..GroupTime(u64::MAX),
                    after: None,
                    max_bytes: PAGE_BYTES,
                    only: Some(vec![*key]),
                };
                scans.push((part, scan));
            }
        }
        scans.into_iter().map(|(_, scan)| scan).collect()
    }

    /// Returns false if the page has nothing to give yet. Then it fails as a query for its first vehicle would, and is
    /// asked for again: disks are soon repaired, whereas the archive may be down for hours.
    fn on_scanned(&mut self, scan: &Scan, found: Option<Found>, state: &State) -> bool {
        let segment = state.manifest.segment_of(scan.flushes.start);
        let (looked_until, obstacle) = match found {
            Some(Found::Scanned {
                reports,
                stopped_after,
            }) => {
                for report in reports.iter() {
                    if let Some(it) = self.find((report.session, report.seq)) {
                        let (place, payload) = (it.place, reports.0.slice_ref(report.payload));
                        let found = LatestReport {
                            received: report.received,
                            making: report.making,
                            payload,
                        };
                        settle(&mut self.page.vehicles[place], Ok(found));
                    }
                }
                (stopped_after, None)
            }
            Some(Found::Lost { .. }) => (None, Some(Missing::Lost)),
            Some(Found::Overloaded | Found::ArchiveOverloaded) => return self.cut_short(),
            // It may only have lacked time, and the next page will begin with it.
            None if self.cut_short() => return true,
            None if segment.is_some_and(|it| it.archived.is_none()) => return false,
            _ => (None, Some(Missing::Unavailable)),
        };
        let keys = scan.only.iter().flatten();
        for key in keys.filter(|key| looked_until.is_none_or(|last| **key <= last)) {
            if let Some(it) = self.find(*key) {
                (it.flushes.end, it.obstacle) = (scan.flushes.start, it.obstacle.max(obstacle));
            }
        }
        true
    }

    /// `None` if it has been found already.
    fn find(&mut self, key: ReportKey) -> Option<&mut Sought> {
        let nth = self.sought.binary_search_by_key(&key, |it| it.key).ok()?;
        let it = &mut self.sought[nth];
        (outstanding(&self.page.vehicles[it.place]) == Some(key)).then_some(it)
    }

    /// Ends the page before the first vehicle that is still sought, unless that would leave it empty.
    fn cut_short(&mut self) -> bool {
        let place = self.sought.first().map_or(0, |it| it.place);
        self.cut_at(place);
        place > 0
    }

    fn cut_to_size(&mut self) {
        let mut bytes = 0;
        let is_beyond = |it: &ListedVehicle| {
            bytes += BYTES_A_VEHICLE + it.payload_bytes();
            bytes > PAGE_BYTES
        };
        let place = self.page.vehicles.iter().position(is_beyond);
        self.cut_at(place.unwrap_or(0));
    }

    /// At 0 it does nothing.
    fn cut_at(&mut self, place: usize) {
        if let Some(last) = place.checked_sub(1) {
            let (shard, after) = (self.page.shard, Some(self.page.vehicles[last].session));
            self.page.next = vec![VehicleCursor { shard, after }];
            self.page.vehicles.truncate(place);
            self.sought.retain(|it| it.place < place);
        }
    }
}
