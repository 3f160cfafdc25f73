//! The child's part: it copies its sessions from its parent into its own log, and opens.
//!
//! They come in order of id, and each entry says how many the log then has. So a new leader goes on from there.

use std::time::Duration;

use directory::{LogId, Phase};
use replication::Replica;

use super::{
    export::max_sessions_a_page,
    window::{MIN_SESSIONS, Window},
};
use crate::{
    Counters,
    context::Context,
    messages::{Call, PageRequest, SessionPage},
    rpc::{Rpc, request_timeout},
    shard::{
        Shard,
        state::{Command, Stage, session_snapshot, stage::Handover},
    },
};

/// Often enough that the parent can tell, from both children's asking, that now is a good time to close.
const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// Asked for and not committed. That is 12 MiB, which fills a link of 1 Gbit/s whose round trip is 100 ms.
const MAX_PAGES_IN_FLIGHT: u32 = 48;

#[derive(Default)]
pub(super) struct Import {
    /// `None` until the first page has come.
    under_way: Option<UnderWay>,
    /// When to ask again for the first page, or for the next one if it has not come.
    next_ask: Duration,
    /// A page has been proposed since Raft's messages last went out.
    has_unsent: bool,
}

struct UnderWay {
    close_id: u64,
    handover: Handover,
    /// Each is a number of sessions.
    total: u32,
    drafted: u32,
    asked: u32,
    window: Window,
}

impl Shard {
    /// Asks for as many more sessions as the window has room for. Call it once each turn's entries have gone out.
    pub(in crate::shard) fn ask_for_pages(
        &mut self,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        self.split.import.has_unsent = false;
        if !self.wants_pages(replica) || self.as_leader(replica, cx).is_none() {
            return;
        }
        let listed = cx.layout().shards.get(&self.id);
        let (Some(parent), Some(log_number)) = (
            listed
                .filter(|it| it.phase >= Phase::Ready)
                .and_then(|it| it.parent),
            self.state.ledger.log_number,
        ) else {
            return;
        };
        let (child, import) = (self.id, &mut self.split.import);
        let mut ask = |from, count| {
            let request = PageRequest {
                child,
                log_number,
                from,
                count,
            };
            rpc.notify(cx, LogId::Shard(parent), Call::Export(request));
        };
        let Some(under_way) = &mut import.under_way else {
            if cx.now >= import.next_ask {
                import.next_ask = cx.now + ASK_INTERVAL;
                ask(0, MIN_SESSIONS);
            }
            return;
        };
        let UnderWay { window, asked, .. } = under_way;
        let committed = self.state.ledger.imported_from(under_way.close_id);
        let committed = committed.min(under_way.drafted);
        window.on_committed(committed, cx.now);
        // The pages may only be late, so to ask again must cost little. Any that do come are still taken.
        if *asked > under_way.drafted && cx.now >= import.next_ask {
            *asked = under_way.drafted;
            window.start_over();
        }
        let max_count = max_sessions_a_page(cx);
        let room = window.sessions().min(MAX_PAGES_IN_FLIGHT * max_count);
        while *asked < under_way.total && *asked - committed < room {
            if *asked == under_way.drafted {
                import.next_ask = cx.now + request_timeout(cx);
            }
            let count = (window.sessions_a_page().min(max_count))
                .min(under_way.total - *asked)
                .min((room - (*asked - committed)).max(MIN_SESSIONS));
            ask(*asked, count);
            *asked += count;
            window.on_asked(*asked, committed, cx.now);
        }
    }

    /// With fewer than three voters, a leader is there only to repair the shard.
    fn wants_pages(&self, replica: &Replica) -> bool {
        self.leader
            .as_ref()
            .is_some_and(|it| it.stage == Stage::Importing)
            && !replica.is_short()
    }

    /// A page from a parent on this very server comes after the turn's entries have gone out.
    pub fn has_unsent_pages(&self) -> bool {
        self.split.import.has_unsent
    }

    pub fn on_page(
        &mut self,
        page: SessionPage,
        replica: &mut Replica,
        cx: &Context,
        counters: &mut Counters,
    ) {
        if !self.wants_pages(replica) || !leaves_room(&page, cx) {
            return;
        }
        let Some((leader, _)) = self.as_leader(replica, cx) else {
            return;
        };
        let (until, in_log) = (page.until(), leader.ledger.imported_from(page.close_id));
        let import = &mut self.split.import;
        import.under_way.take_if(|it| it.close_id != page.close_id);
        let under_way = match (&mut import.under_way, page.handover) {
            (Some(it), _) if (page.from..until).contains(&it.drafted) => it,
            (none @ None, Some(handover)) if page.from == 0 => none.insert(UnderWay {
                close_id: page.close_id,
                handover,
                total: page.total,
                drafted: in_log,
                asked: 0,
                window: Window::new(0),
            }),
            // A repeat, or one that has overtaken another.
            _ => return,
        };
        under_way.drafted = under_way.drafted.max(until);
        under_way.asked = under_way.asked.max(under_way.drafted);
        import.next_ask = cx.now + request_timeout(cx);
        let progress = Command::Import {
            reports_until: under_way.handover.reports_until,
            close_id: page.close_id,
            sessions: under_way.drafted,
        };
        let complete = import.under_way.take_if(|it| it.drafted >= it.total);

        let (leader, view) = self.as_leader(replica, cx).expect("it was fit just now");
        leader.import_mail(page.mail, in_log == 0, &view);
        leader.command(progress, &view);
        leader.import(&page.rows, &page.names, &view);
        if let Some(UnderWay { handover, .. }) = complete {
            leader.open(handover, &view);
        }
        // Reports are waiting, so this does not wait for the batch interval.
        leader.propose(replica, cx, counters);
        self.split.import.has_unsent = true;
    }
}

/// Whether the child could count on from the page's times and numbers. No honest parent's are near where they overflow.
fn leaves_room(page: &SessionPage, cx: &Context) -> bool {
    let latest = page
        .handover
        .as_ref()
        .map(|it| it.time.max(it.reports_until));
    let rows = session_snapshot::rows(&page.rows);
    latest.is_none_or(|it| !cx.clock.is_above_ceiling(it))
        && rows
            .iter()
            .all(|row| session_snapshot::decode(row).has_room_to_count())
}
