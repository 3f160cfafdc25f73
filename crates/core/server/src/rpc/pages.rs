//! Sends the large answers of reads on [credit](Credit), so that they fill only what reports leave of a link.
//!
//! Only its sender knows a page's size before it is on the link, so that is where it waits. It goes in parts, each as
//! long as the credit that is left, and its reader is told meanwhile that it is coming. A page that has been begun is
//! finished. One that cannot be begun in time becomes a refusal, and while pages wait, no more like them are made.
//! Pages for other sites also wait for room on the [`Uplink`], and take it by [`Priority`] and then oldest first.
//! Small answers go at once until they are many. The rest then have a flow of their own, so that no page is ahead of them.
//!
//! The receipt for a part is the answer to a [`Message::WhatTime`] that follows it, since every release echoes those.
//! See `journal/reads-on-credit.md`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use directory::{LogId, ServerId};
use types::{Credit, Priority};

use super::{
    frame::FORMATS,
    uplink::{Uplink, Way},
};
use crate::{
    Answer, Found, HistoryRead, QueryKind, ReadMessage, ReadReply, Refusal, Report, VehiclePage,
    context::Context,
    encoding,
    load::Load,
    messages::{Message, Onward, Origin, Part, PeerResponse, Reply, ResponseBody},
};

/// A reader of the feed gets one page in each round trip or two, so its pages are this long where they can be.
const MAX_PAGE_BYTES: usize = 1 << 20;
/// On a narrower path pages are shorter, so that each takes at most this many round trips.
const ROUNDS_A_PAGE: usize = 8;
/// The shortest that they get. It is also the unit of a flow's credit.
const STEP_BYTES: usize = 16 << 10;
/// For a path that is not known yet.
const FIRST_PAGE_BYTES: usize = 256 << 10;
/// An answer up to this long is small. Someone is waiting for it, and by itself it holds nothing up.
/// It is also a new flow's credit. With more, the flow would take its own first burst for distance.
const SMALL_BYTES: usize = 4 << 10;
/// So much of small answers needs no credit, to all peers together. It is a quarter of a link of 1 Mbit/s.
const SMALL_BYTES_PER_S: usize = 32 << 10;
/// And so much at once. Flows that began behind a longer burst would take it for distance.
const SMALL_BURST_BYTES: usize = 2 * SMALL_BYTES;
/// An answer up to this long never waits, since a notice and a refusal would take about as much of the link.
const TINY_BYTES: usize = 256;
/// A part is as long as a small answer, unless its flow has less credit. It is never shorter than this.
const LEAST_PART_BYTES: usize = 1 << 10;
/// What a report or a vehicle takes in a message, besides a payload.
const BYTES_AN_ITEM: usize = 24;
/// While a page has waited this long, reads that would make another of its kind are refused.
const BACKED_UP_AFTER: Duration = Duration::from_millis(250);
/// A page may wait this long at its holder and again at its leader, and still reach its reader in time.
const MAX_WAIT: Duration = HistoryRead::MAX_TIME_LEFT.checked_div(3).unwrap();
/// A burst seldom fills both links, and credit takes some round trips to grow. This leaves a second to send the page in.
const MAX_WAIT_IN_A_BURST: Duration =
    HistoryRead::MAX_TIME_LEFT.saturating_sub(Duration::from_secs(1));
/// For all peers. More pages are refused.
const MAX_WAITING_BYTES: usize = 128 << 20;
/// A longer message goes whole, so that a peer can make us hold no more.
const MAX_BYTES_IN_PARTS: usize = 4 * MAX_PAGE_BYTES;

/// A call to a leader. Its caller repeats it while it waits.
type Call = (LogId, Origin, u64);

pub(crate) struct Pages {
    me: ServerId,
    /// Each peer has one for small answers, and one for reads.
    flows: BTreeMap<Way, Flow>,
    /// What is left of [`SMALL_BURST_BYTES`], and when that last grew.
    allowance: (usize, Duration),
    uplink: Uplink,
    /// The flows that have anything to send, or await a receipt.
    active: BTreeSet<Way>,
    /// Those whose answers are waiting here, or are on their way.
    calls: BTreeSet<Call>,
    waiting_bytes: usize,
    /// Numbers pages and receipts. It starts at random, so that another process's are never taken for ours.
    serial: u64,
    /// The page that each peer is sending us: its number, what has come of it, and when the last of that came.
    arriving: BTreeMap<ServerId, (u64, Vec<u8>, Duration)>,
}

struct Flow {
    credit: Credit,
    waiting: VecDeque<Waiting>,
    begun: Option<Begun>,
    unreceipted: VecDeque<Sent>,
    /// Its peer is in another site.
    is_far: bool,
    /// Until then its queue is taken to stand, and to be no burst.
    refuses_until: Duration,
}

struct Waiting {
    message: Message,
    kind: QueryKind,
    bytes: usize,
    /// `None` until the end of the turn in which it came. If it is still here then, its reader is told.
    since: Option<Duration>,
}

struct Begun {
    number: u64,
    /// When the page came.
    since: Duration,
    encoded: Bytes,
    sent: usize,
    call: Option<Call>,
}

/// What one turn sent.
struct Sent {
    receipt: u64,
    at: Duration,
    bytes: usize,
    finished: Vec<Call>,
}

impl Pages {
    pub fn new(me: ServerId, first_serial: u64) -> Self {
        Self {
            me,
            flows: BTreeMap::new(),
            allowance: (SMALL_BURST_BYTES, Duration::ZERO),
            uplink: Uplink::new(),
            active: BTreeSet::new(),
            calls: BTreeSet::new(),
            waiting_bytes: 0,
            serial: first_serial >> 1,
            arriving: BTreeMap::new(),
        }
    }

    /// Keeps `message` if it must wait for credit. Otherwise returns what to send now.
    pub(super) fn offer(&mut self, to: ServerId, message: Message) -> Option<Message> {
        let Some((kind, bytes)) =
            page_in(&message).filter(|(_, bytes)| *bytes > TINY_BYTES && to != self.me)
        else {
            return Some(message);
        };
        let class = match bytes {
            ..=SMALL_BYTES => Priority::SmallAnswers,
            _ => Priority::Reads,
        };
        if class == Priority::SmallAnswers && bytes <= self.allowance.0 {
            self.allowance.0 -= bytes;
            return Some(message);
        } else if self.waiting_bytes >= MAX_WAITING_BYTES {
            return in_place_of(&message, StandIn::Refusal);
        } else if call_of(&message).is_some_and(|call| !self.calls.insert(call)) {
            return None;
        }
        self.waiting_bytes += bytes;
        self.active.insert((to, class));
        let flow = self.flows.entry((to, class)).or_insert_with(|| Flow {
            credit: Credit::new(class.target(), STEP_BYTES)
                .doubling()
                .beginning_with(SMALL_BYTES),
            is_far: true,
            refuses_until: Duration::ZERO,
            waiting: VecDeque::new(),
            begun: None,
            unreceipted: VecDeque::new(),
        });
        flow.waiting.push_back(Waiting {
            message,
            kind,
            bytes,
            since: None,
        });
        None
    }

    pub fn is_answering(&self, call: Call) -> bool {
        self.calls.contains(&call)
    }

    /// Whether to refuse a read of up to so many `reports` before any work is done for it. Each kind of page goes by
    /// its own, so that a crowd of one kind of reader cannot keep another out.
    pub fn refuses(
        &self,
        to: ServerId,
        kind: QueryKind,
        reports: Range<u64>,
        now: Duration,
    ) -> bool {
        let is_few = reports.end.saturating_sub(reports.start) <= (SMALL_BYTES / 256) as u64;
        let waiting = self
            .flows
            .get(&(to, Priority::Reads))
            .filter(|_| !is_few)
            .map(|it| &it.waiting);
        let late = waiting.into_iter().flatten();
        late.take_while(|it| it.has_waited(BACKED_UP_AFTER, now))
            .any(|it| it.kind == kind)
    }

    /// How long to make a page for `to`.
    pub fn page_bytes(&self, to: ServerId) -> usize {
        if to == self.me {
            return MAX_PAGE_BYTES;
        }
        let flow = self.flows.get(&(to, Priority::Reads));
        let mut bytes = flow.map_or(FIRST_PAGE_BYTES, |it| it.credit.limit() * ROUNDS_A_PAGE);
        if flow.is_none_or(|it| it.is_far) {
            // A flow's credit says what it could send alone, but its page waits for the others' on the uplink.
            let begun = (self.active.iter()).filter_map(|way| self.flows[way].begun.as_ref());
            let ahead =
                self.waiting_bytes + begun.map(|it| it.encoded.len() - it.sent).sum::<usize>();
            let all = self.uplink.limit() * ROUNDS_A_PAGE;
            bytes = (bytes.min(all / (self.active.len() + 1))).min(all.saturating_sub(ahead));
        }
        bytes.clamp(STEP_BYTES, MAX_PAGE_BYTES)
    }

    /// Sends all that there is credit for. Call it at the end of every turn.
    pub(super) fn send(
        &mut self,
        probed: impl Fn(ServerId) -> Option<Duration>,
        cx: &Context,
        load: &mut Load,
        mut send: impl FnMut(ServerId, Message),
    ) {
        let now = cx.now;
        let (left, since) = self.allowance;
        let earned = (SMALL_BYTES_PER_S as f64 * now.saturating_sub(since).as_secs_f64()) as usize;
        if earned > 0 {
            self.allowance = ((left + earned).min(SMALL_BURST_BYTES), now);
        }
        self.arriving
            .retain(|_, (.., at)| now < *at + HistoryRead::MAX_TIME_LEFT);
        self.uplink.on_turn(now);
        let site_of = |id| cx.layout().members.get(&id).map(|it| it.site);
        let mut in_turn = Vec::from_iter(std::mem::take(&mut self.active));
        in_turn.sort_by_key(|way| (way.1, self.flows[way].waiting_since().unwrap_or(now)));
        for way @ (to, class) in in_turn {
            let mut flow = self.flows.remove(&way).expect("it is active");
            flow.is_far = site_of(to) != site_of(self.me);
            let is_backed_up =
                (flow.waiting.front()).is_some_and(|it| it.has_waited(BACKED_UP_AFTER, now));
            let is_untimed = flow.is_far && !self.uplink.knows_distance(to, || probed(to));
            let on_uplink = match flow.is_far {
                true if is_untimed => 0,
                true => self.uplink.left(class),
                false => usize::MAX,
            };
            let send = &mut |message| send(to, message);
            let sent = self.send_for((way, &mut flow), on_uplink, is_untimed, cx, send);
            // The link has no room for those that wait, and so none for others to pass them.
            if class == Priority::SmallAnswers && !flow.waiting.is_empty() {
                self.allowance.0 = 0;
            }
            // A reader that keeps up fills no link, and must not be an excuse for a slow server.
            match is_backed_up {
                true => load.bulk_bytes += sent as u64,
                false => load.page_bytes += sent as u64,
            }
            let oldest = flow.unreceipted.front().map(|it| it.at);
            // Its reader has given up.
            if oldest.is_some_and(|at| now >= at + HistoryRead::MAX_TIME_LEFT) {
                self.give_up(&mut flow);
                self.uplink.forget(way);
            } else if oldest.is_some() || flow.begun.is_some() || !flow.waiting.is_empty() {
                self.active.insert(way);
            }
            self.flows.insert(way, flow);
        }
    }

    fn send_for(
        &mut self,
        (way, flow): (Way, &mut Flow),
        on_uplink: usize,
        is_untimed: bool,
        cx: &Context,
        send: &mut impl FnMut(Message),
    ) -> usize {
        let now = cx.now;
        let patience = match now < flow.refuses_until {
            true => MAX_WAIT,
            false => MAX_WAIT_IN_A_BURST,
        };
        while let Some(late) = flow.waiting.pop_front_if(|it| it.has_waited(patience, now)) {
            flow.refuses_until = now + MAX_WAIT;
            in_place_of(&late.message, StandIn::Refusal).map(&mut *send);
            self.drop_waiting(&late);
        }
        if let Some(stamp) = cx.stamp() {
            flow.credit.align(stamp.since_1970(), now);
        }
        let (mut bytes, mut finished) = (0, Vec::new());
        while let left @ 1.. = flow.credit.left(now).min(on_uplink.saturating_sub(bytes)) {
            let limit = flow.credit.limit().min(on_uplink - bytes);
            let room = left.max(limit.clamp(LEAST_PART_BYTES, SMALL_BYTES));
            let spent = if let Some(begun) = &mut flow.begun {
                let part = begun.next_part(room);
                let spent = part.bytes.len();
                let ended = flow.begun.take_if(|_| part.is_last);
                finished.extend(ended.and_then(|it| it.call));
                send(Message::Part(part));
                spent
            } else if let Some(page) = flow.waiting.pop_front() {
                self.waiting_bytes -= page.bytes;
                let call = call_of(&page.message);
                if (room + SMALL_BYTES..MAX_BYTES_IN_PARTS / 2).contains(&page.bytes) {
                    if page.since.is_none() {
                        in_place_of(&page.message, StandIn::Notice).map(&mut *send);
                    }
                    let version = cx.directory().group_version();
                    flow.begun = Some(Begun {
                        number: self.next_serial(),
                        since: page.since.unwrap_or(now),
                        encoded: encoding::to_versioned_from(version, FORMATS, &page.message),
                        sent: 0,
                        call,
                    });
                    continue;
                }
                finished.extend(call);
                send(page.message);
                page.bytes
            } else {
                break;
            };
            flow.credit.spend(spent, now);
            bytes += spent;
        }
        for page in (flow.waiting.iter_mut().rev()).take_while(|it| it.since.is_none()) {
            page.since = Some(now);
            in_place_of(&page.message, StandIn::Notice).map(&mut *send);
        }
        // A receipt covers all that went before it, so one that was lost is made good by asking for another.
        let last_asked = flow.unreceipted.back().map(|it| it.at);
        // A flow that waits only for the uplink asks too, in case those that have filled that are never answered.
        let is_due = last_asked.map_or(
            flow.waiting_since().is_some() && (is_untimed || self.uplink.is_stalled(now)),
            |at| now >= at + BACKED_UP_AFTER,
        );
        if bytes > 0 || is_due {
            let receipt = self.next_serial();
            send(Message::WhatTime {
                run: receipt,
                asked_at: now,
            });
            if flow.is_far {
                self.uplink.spend(way, receipt, bytes, now);
            }
            flow.unreceipted.push_back(Sent {
                receipt,
                at: now,
                bytes,
                finished,
            });
        }
        bytes
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn drop_waiting(&mut self, page: &Waiting) {
        self.waiting_bytes -= page.bytes;
        call_of(&page.message).inspect(|call| _ = self.calls.remove(call));
    }

    /// It keeps its credit. A new one would begin with a burst, and take the queue that it met for distance.
    fn give_up(&mut self, flow: &mut Flow) {
        flow.waiting.drain(..).for_each(|it| self.drop_waiting(&it));
        (flow.credit).refund(flow.unreceipted.iter().map(|it| it.bytes).sum());
        let finished = flow.unreceipted.drain(..).flat_map(|it| it.finished);
        for call in finished.chain(flow.begun.take().and_then(|it| it.call)) {
            self.calls.remove(&call);
        }
    }

    /// Any other number is ignored.
    pub fn on_receipt(&mut self, from: ServerId, receipt: u64, now: Duration) {
        let mut flows =
            (self.flows).range_mut((from, Priority::SmallAnswers)..=(from, Priority::Reads));
        let Some((place, way, flow)) = flows.find_map(|(&way, flow)| {
            let place = (flow.unreceipted).binary_search_by_key(&receipt, |it| it.receipt);
            Some((place.ok()?, way, flow))
        }) else {
            return;
        };
        let sent_at = flow.unreceipted[place].at;
        for sent in flow.unreceipted.drain(..=place) {
            flow.credit.refund(sent.bytes);
            sent.finished
                .iter()
                .for_each(|it| _ = self.calls.remove(it));
        }
        flow.credit.on_answer(sent_at, Duration::ZERO, now);
        if flow.is_far {
            self.uplink.on_receipt(way, receipt, sent_at, now);
        }
    }

    /// Returns the page that `part` completes. One that has lost a part is dropped, and its reader asks again.
    pub fn on_part(&mut self, from: ServerId, part: Part, now: Duration) -> Option<Message> {
        if part.offset == 0 {
            self.arriving.insert(from, (part.page, Vec::new(), now));
        }
        let (page, bytes, at) = self.arriving.get_mut(&from)?;
        if (*page, bytes.len()) != (part.page, part.offset as usize)
            || bytes.len() + part.bytes.len() > MAX_BYTES_IN_PARTS
        {
            return None;
        }
        bytes.extend_from_slice(&part.bytes);
        *at = now;
        let (_, bytes, _) = part.is_last.then(|| self.arriving.remove(&from))??;
        encoding::take_versioned(FORMATS, &mut bytes.into()).filter(|it| page_in(it).is_some())
    }
}

impl Flow {
    /// When the page came that it is to send next.
    fn waiting_since(&self) -> Option<Duration> {
        match &self.begun {
            Some(begun) => Some(begun.since),
            None => self.waiting.front()?.since,
        }
    }
}

impl Waiting {
    fn has_waited(&self, span: Duration, now: Duration) -> bool {
        self.since.is_some_and(|since| now >= since + span)
    }
}

impl Begun {
    fn next_part(&mut self, max_bytes: usize) -> Part {
        let offset = self.sent;
        self.sent = self.encoded.len().min(offset + max_bytes);
        Part {
            page: self.number,
            offset: offset as u32,
            is_last: self.sent == self.encoded.len(),
            bytes: self.encoded.slice(offset..self.sent),
        }
    }
}

/// The kind of page that `message` has, if any, and about how long it is.
fn page_in(message: &Message) -> Option<(QueryKind, usize)> {
    let reports = |reports: &[Report]| {
        let bytes = reports.iter().map(|it| BYTES_AN_ITEM + it.payload.len());
        (QueryKind::Older, bytes.sum())
    };
    let vehicles = |page: &VehiclePage| {
        let bytes = (page.vehicles.iter()).map(|it| 2 * BYTES_AN_ITEM + it.payload_bytes());
        (QueryKind::Vehicles, bytes.sum())
    };
    Some(match message {
        Message::Response(PeerResponse {
            body: ResponseBody::Reply { reply, .. },
            ..
        }) => match reply {
            Reply::Answer(Ok(Answer::Reports(page))) => reports(&page.reports),
            Reply::Answer(Ok(Answer::Feed(page))) => (QueryKind::Feed, page.reports.0.len()),
            Reply::Answer(Ok(Answer::Vehicles(page))) => vehicles(page),
            Reply::Onward {
                onward: Onward::Vehicles(page),
                ..
            } => vehicles(page),
            _ => return None,
        },
        Message::Read(ReadMessage::Reply { reply, .. }) => match reply {
            ReadReply::Found(Found::Reports(found)) => reports(found),
            ReadReply::Found(Found::Scanned { reports, .. }) => (QueryKind::Feed, reports.0.len()),
            ReadReply::Range(_, bytes) => (QueryKind::Older, bytes.len()),
            _ => return None,
        },
        _ => return None,
    })
}

fn call_of(message: &Message) -> Option<Call> {
    match *message {
        Message::Response(PeerResponse {
            log,
            origin,
            body: ResponseBody::Reply { id, .. },
            ..
        }) => Some((log, origin, id)),
        _ => None,
    }
}

enum StandIn {
    /// The page is coming, so its sender is not to be taken for silent.
    Notice,
    Refusal,
}

fn in_place_of(page: &Message, stand_in: StandIn) -> Option<Message> {
    match *page {
        Message::Response(PeerResponse {
            log,
            origin,
            leader,
            body: ResponseBody::Reply { id, .. },
        }) => {
            let reply = match stand_in {
                StandIn::Notice => Reply::Delayed,
                StandIn::Refusal => Reply::Answer(Err(Refusal::OVERLOADED)),
            };
            let body = ResponseBody::Reply { id, reply };
            Some(Message::Response(PeerResponse {
                log,
                origin,
                leader,
                body,
            }))
        }
        Message::Read(ReadMessage::Reply { call, .. }) => {
            let reply = match stand_in {
                StandIn::Notice => ReadReply::Delayed(()),
                StandIn::Refusal => ReadReply::Found(Found::Overloaded),
            };
            Some(Message::Read(ReadMessage::Reply { call, reply }))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Batch, CallId};

    #[test]
    fn a_page_is_taken_only_if_all_its_own_parts_came_in_order() {
        let parts_of = |number: u64| {
            let reply = ReadReply::Found(Found::Scanned {
                reports: Batch(vec![number as u8; 250].into()),
                stopped_after: None,
            });
            let call = CallId { read: 1, number };
            let mut begun = Begun {
                number,
                since: Duration::ZERO,
                encoded: encoding::to_versioned(
                    FORMATS,
                    &Message::Read(ReadMessage::Reply { call, reply }),
                ),
                sent: 0,
                call: None,
            };
            [(); 3].map(|()| begun.next_part(100))
        };
        let parts = [parts_of(1), parts_of(2)].concat();
        let taken = |order: &[usize]| {
            let mut pages = Pages::new(ServerId(1), 0);
            let take =
                |&nth: &usize| pages.on_part(ServerId(2), parts[nth].clone(), Duration::ZERO);
            order.iter().filter_map(take).count()
        };

        assert_eq!(taken(&[0, 1, 2, 3, 4, 5]), 2);
        assert_eq!(taken(&[0, 1, 1, 2, 2]), 1);
        assert_eq!([taken(&[0, 2]), taken(&[0, 4, 2]), taken(&[1, 2])], [0; 3]);
    }
}
