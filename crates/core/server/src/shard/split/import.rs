//! The child's part: it copies its sessions from its parent into its own log, and opens.
//!
//! Each record overwrites a session, so a new leader simply begins again.

use std::{collections::BTreeSet, time::Duration};

use directory::{LogId, Phase};
use replication::Replica;

use crate::{
    Counters,
    context::Context,
    messages::{Call, PageRequest, SessionPage},
    rpc::Rpc,
    shard::{
        Shard,
        state::{Command, Stage, stage::Handover},
    },
};

/// Often enough that the parent can tell, from both children's asking, that now is a good time to close.
const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// For pages that may be crossing a long link.
const RESEND_AFTER: Duration = Duration::from_millis(300);
/// 4 MiB, which fills a link of 1 Gbit/s whose round trip is 30 ms.
const MAX_PAGES_AWAITED: usize = 16;
/// No more is asked for while followers are this far behind.
const MAX_UNCOMMITTED_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Import {
    /// `None` until the first page has come.
    under_way: Option<UnderWay>,
    next_ask: Duration,
}

struct UnderWay {
    close_id: u64,
    handover: Handover,
    unasked: std::ops::Range<u32>,
    awaited: BTreeSet<u32>,
}

impl Shard {
    /// Asks for as many more pages as there is room for, and again for those that are overdue.
    pub(super) fn ask_for_pages(&mut self, replica: &Replica, cx: &Context, rpc: &mut Rpc) {
        let listed = cx.layout().shards.get(&self.id);
        let (Some(parent), Some(log_number)) = (
            listed
                .filter(|it| it.phase >= Phase::Ready)
                .and_then(|it| it.parent),
            self.state.ledger.log_number,
        ) else {
            return;
        };
        if !self.wants_pages(replica) {
            return;
        }
        let (child, import) = (self.id, &mut self.split.import);
        let mut ask = |page| {
            let request = PageRequest {
                child,
                log_number,
                page,
            };
            rpc.notify(cx, LogId::Shard(parent), Call::Export(request));
        };
        if cx.now >= import.next_ask {
            import.next_ask = cx.now
                + match &import.under_way {
                    None => {
                        ask(0);
                        ASK_INTERVAL
                    }
                    Some(under_way) => {
                        under_way.awaited.iter().copied().for_each(&mut ask);
                        RESEND_AFTER
                    }
                };
        }
        while let Some(under_way) = &mut import.under_way
            && under_way.awaited.len() < MAX_PAGES_AWAITED
            && replica.uncommitted_bytes() < MAX_UNCOMMITTED_BYTES
            && let Some(page) = under_way.unasked.next()
        {
            under_way.awaited.insert(page);
            ask(page);
        }
    }

    /// With fewer than three voters, a leader is there only to repair the shard.
    fn wants_pages(&self, replica: &Replica) -> bool {
        self.leader
            .as_ref()
            .is_some_and(|it| it.stage == Stage::Importing)
            && !replica.is_short()
    }

    pub fn on_page(
        &mut self,
        page: SessionPage,
        replica: &mut Replica,
        cx: &Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
    ) {
        if !self.wants_pages(replica) || self.as_leader(replica, cx).is_none() {
            return;
        }
        let import = &mut self.split.import;
        import.under_way.take_if(|it| it.close_id != page.close_id);
        let mut begins = None;
        if let (None, Some(handover)) = (&import.under_way, page.handover) {
            begins = Some(Command::Import {
                reports_until: handover.reports_until,
            });
            import.under_way = Some(UnderWay {
                close_id: page.close_id,
                handover,
                unasked: 1..page.pages,
                awaited: [0].into(),
            });
        }
        if !import
            .under_way
            .as_mut()
            .is_some_and(|it| it.awaited.remove(&page.page))
        {
            return;
        }
        import.next_ask = cx.now + RESEND_AFTER;
        let complete = import
            .under_way
            .take_if(|it| it.awaited.is_empty() && it.unasked.is_empty());

        let (leader, view) = self.as_leader(replica, cx).expect("it was fit just now");
        begins
            .into_iter()
            .for_each(|command| leader.command(command, &view));
        leader.import(&page.rows, &page.names, &view);
        if let Some(UnderWay { handover, .. }) = complete {
            leader.open(handover, &view);
        }
        // Reports are waiting, so this does not wait for the batch interval.
        leader.propose(replica, cx, counters);
        self.ask_for_pages(replica, cx, rpc);
    }
}
