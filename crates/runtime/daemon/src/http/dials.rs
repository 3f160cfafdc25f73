//! Paces callers' TLS handshakes while reports need the CPU.
//!
//! A connection carries one call at a time, so a reader whose answers are late dials more. Each handshake costs as much
//! as several queries, which makes the answers later still. A dial that waits here costs nothing, and its client
//! meanwhile sends the call on the first of its connections to come free.
//!
//! The newest dial goes first. In order of arrival, a line that had outgrown its callers' timeouts would serve only
//! those about to give up. This way every turn goes to a caller who is still there, and only the excess waits in vain.

use std::{
    collections::VecDeque,
    net::IpAddr,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    sync::{Notify, oneshot},
    time::{self, Instant},
};
use types::Pressure;

/// While the CPU is short. At about 0.4 ms each, it is under a tenth of a core.
const ONE_EVERY: Duration = Duration::from_millis(5);
/// The floor, while it is full. Queries are then being refused, so more connections would carry no more of them.
const ONE_EVERY_WHEN_FULL: Duration = Duration::from_millis(20);
/// This thread has a low priority, and wakes late. It makes up for the turns of this long.
const MAX_ARREARS: Duration = Duration::from_millis(200);

/// Each has a line and a pace of its own. A dial only claims to be an operator's, so that line is paced too.
#[derive(Clone, Copy)]
pub enum Dialler {
    Anyone,
    Operator,
}

#[derive(Default)]
pub struct Dials {
    lines: [Mutex<Line>; 2],
    has_news: Notify,
}

#[derive(Default)]
struct Line {
    /// Between turns. It is zero while there is CPU to spare.
    gap: Duration,
    next_turn_at: Option<Instant>,
    /// Addresses take turns, so that one reader's thousand dials hold up nobody else's. Each has its newest last.
    waiting: VecDeque<(IpAddr, Vec<oneshot::Sender<()>>)>,
}

impl Dials {
    pub fn follow(&self, pressure: Pressure) {
        for dialler in [Dialler::Anyone, Dialler::Operator] {
            self.line(dialler).follow(pressure);
        }
    }

    /// To drop it is to leave the line. It needs [`Self::give_turns`] to be running.
    pub async fn wait_for_turn(&self, from: IpAddr, dialler: Dialler) {
        let mut turn = self.line(dialler).join(from, Instant::now());
        if turn.try_recv().is_err() {
            self.has_news.notify_one();
            turn.await.ok();
        }
    }

    pub async fn give_turns(&self) {
        loop {
            let due =
                [Dialler::Anyone, Dialler::Operator].map(|it| self.line(it).serve(Instant::now()));
            match due.into_iter().flatten().min() {
                Some(due) => drop(time::timeout_at(due, self.has_news.notified()).await),
                None => self.has_news.notified().await,
            }
        }
    }

    fn line(&self, dialler: Dialler) -> MutexGuard<'_, Line> {
        let line = &self.lines[dialler as usize];
        line.lock().expect("no holder panics")
    }

    /// As an endless flood would, for every dial that is not the newest.
    #[cfg(test)]
    pub fn give_no_turns_to(&self, dialler: Dialler) {
        self.line(dialler).next_turn_at = Some(Instant::now() + Duration::from_secs(86_400));
    }

    #[cfg(test)]
    pub fn count(&self, dialler: Dialler) -> usize {
        let line = self.line(dialler);
        let dials = line.waiting.iter().flat_map(|it| &it.1);
        dials.filter(|it| !it.is_closed()).count()
    }
}

impl Line {
    fn follow(&mut self, pressure: Pressure) {
        self.gap = match pressure {
            Pressure::Full => ONE_EVERY_WHEN_FULL,
            _ if pressure >= Pressure::Short => ONE_EVERY,
            _ => Duration::ZERO,
        };
    }

    fn join(&mut self, from: IpAddr, now: Instant) -> oneshot::Receiver<()> {
        // So the line is no longer than the connections that may be unproven at once.
        self.waiting.retain_mut(|(_, dials)| {
            dials.retain(|it| !it.is_closed());
            !dials.is_empty()
        });
        if self.waiting.is_empty() {
            // Turns that nobody wanted are not saved up.
            self.next_turn_at = self.next_turn_at.max(Some(now));
        }
        let (dial, turn) = oneshot::channel();
        match self.waiting.iter_mut().find(|it| it.0 == from) {
            Some((_, dials)) => dials.push(dial),
            None => self.waiting.push_front((from, vec![dial])),
        }
        self.serve(now);
        turn
    }

    /// Gives every turn that is due, and returns when the next is if anyone is waiting for it.
    fn serve(&mut self, now: Instant) -> Option<Instant> {
        let mut due = self.next_turn_at.max(now.checked_sub(MAX_ARREARS))?;
        while due <= now
            && let Some((from, mut dials)) = self.waiting.pop_front()
        {
            // One that has left takes no turn.
            if std::iter::from_fn(|| dials.pop()).any(|it| it.send(()).is_ok()) {
                due += self.gap;
            }
            if !dials.is_empty() {
                self.waiting.push_back((from, dials));
            }
        }
        self.next_turn_at = Some(due);
        (!self.waiting.is_empty()).then_some(due)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::future::{join_all, select};

    use super::*;

    /// The order in which a reader's 50 dials, and then an operator's one, get their turns.
    async fn place_of_the_operator(dials: &Dials) -> usize {
        let (reader, operator) = ([127, 0, 0, 2].into(), [127, 0, 0, 3].into());
        let order = Mutex::new(Vec::new());
        let dial = async |from: IpAddr| {
            dials.wait_for_turn(from, Dialler::Anyone).await;
            order.lock().unwrap().push(from);
        };
        let all = join_all([reader; 50].into_iter().chain([operator]).map(dial));
        select(all, pin!(dials.give_turns())).await;
        let order = order.into_inner().unwrap();
        order.iter().position(|it| *it == operator).unwrap()
    }

    #[tokio::test]
    async fn paced_dials_are_spread_out_and_further_while_the_cpu_is_full() {
        let dials = Dials::default();
        assert_eq!(place_of_the_operator(&dials).await, 50);

        for (pressure, gap) in [
            (Pressure::Short, ONE_EVERY),
            (Pressure::Full, ONE_EVERY_WHEN_FULL),
        ] {
            dials.follow(pressure);
            let began = Instant::now();
            place_of_the_operator(&dials).await;
            assert!(began.elapsed() >= 50 * gap);
        }
    }

    #[test]
    fn paced_dials_go_one_at_a_time_and_addresses_take_turns() {
        for (pressure, gap) in [
            (Pressure::Short, ONE_EVERY),
            (Pressure::Full, ONE_EVERY_WHEN_FULL),
        ] {
            let (mut line, began) = (Line::default(), Instant::now());
            line.follow(pressure);
            let addresses = [2; 50].into_iter().chain([3, 3]);
            let join = |host| (host, line.join([127, 0, 0, host].into(), began));
            let mut waiting = Vec::from_iter(addresses.map(join));

            let order = [0, 1, 2, 3, 4].map(|nth| {
                line.serve(began + nth * gap);
                let served = waiting.extract_if(.., |it| it.1.try_recv().is_ok());
                Vec::from_iter(served.map(|it| it.0))
            });

            assert_eq!(order, [[2], [3], [2], [3], [2]]);
        }
    }

    /// How many of `per_s` dials a second connect in 40 s. Each caller gives up after 2 s, and a handshake takes it 100 ms.
    /// The thread is woken only every 40 ms.
    fn connected(per_s: u32, addresses: u32, hang_ups_are_seen: bool) -> u32 {
        let (mut line, began) = (Line::default(), Instant::now());
        line.follow(Pressure::Short);
        let (mut waiting, mut dialled, mut connected) = (Vec::new(), 0, 0);
        for ms in (40..=40_000).step_by(40) {
            let now = began + Duration::from_millis(ms.into());
            while dialled < ms * per_s / 1000 {
                dialled += 1;
                let from = std::net::Ipv4Addr::from(dialled % addresses).into();
                waiting.push((ms, line.join(from, now)));
            }
            line.serve(now);
            waiting.retain_mut(|(at, turn)| {
                let is_served = turn.try_recv().is_ok();
                connected += u32::from(is_served && ms - *at < 1900);
                !is_served && ms - *at < if hang_ups_are_seen { 2000 } else { 5000 }
            });
        }
        connected
    }

    /// Bug 4004.
    #[test]
    fn too_many_dials_cost_only_the_excess() {
        for (addresses, hang_ups_are_seen) in [(1, true), (1, false), (u32::MAX, true)] {
            for per_s in [190, 260, 600] {
                let (got, due) = (
                    connected(per_s, addresses, hang_ups_are_seen),
                    40 * per_s.min(200),
                );
                assert!(
                    (due * 98 / 100..=due).contains(&got),
                    "{got} of {per_s} a second, from {addresses} addresses"
                );
            }
        }
    }
}
