//! Holds each session to the group's [`Quota`], and to a rate of handshakes, with a token bucket for each.
//!
//! This is in the leader's memory alone, so that it adds nothing to the log. A failover therefore
//! allows each vehicle one more backlog, and no vehicle can cause a failover.

use std::time::Duration;

use directory::Quota;
use types::TokenBucket;
use wire::SessionId;

use super::BySession;

/// A refused vehicle is asked to wait until this much has been earned, so that it comes back to save a
/// batch and does not spend a round trip on each report.
const EARNED_BEFORE_RETRY: Duration = Duration::from_millis(500);
/// At this rate a generation's count takes 72 hours to come round, and a ticket lives for 28. It would take
/// 40 failovers within those to close the gap.
const HANDSHAKE_EVERY: Duration = Duration::from_secs(4);
/// Enough for a script that runs `wrenfield send` in a loop.
const HANDSHAKE_BURST: u32 = 1000;
/// As fast as the date rises, so no run of claims takes a session's number further ahead of it.
const EARLY_NUMBER_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Meter {
    quota: Quota,
    /// Only the sessions whose buckets are not full, which for a usual vehicle lasts 5 ms a report.
    reports: BySession<TokenBucket>,
    handshakes: BySession<TokenBucket>,
    early_numbers: BySession<TokenBucket>,
}

impl Meter {
    pub fn new(quota: Quota) -> Self {
        Self {
            quota,
            reports: BySession::default(),
            handshakes: BySession::default(),
            early_numbers: BySession::default(),
        }
    }

    /// For a session that is about to be judged. The map cannot prefetch, but lookups that follow each other closely overlap.
    pub fn warm(&self, session: SessionId) {
        std::hint::black_box(self.reports.contains_key(&session));
    }

    /// How long the session must wait, if it is over its quota. A packet is taken whole or not at all,
    /// so the last that is taken may overdraw the bucket, and the wait makes up for that.
    pub fn wait(&self, session: SessionId, now: Duration) -> Option<Duration> {
        let overdrawn = self.reports.get(&session)?.owed(now + self.quota.burst());
        (!overdrawn.is_zero()).then(|| overdrawn + EARNED_BEFORE_RETRY)
    }

    /// Only what is saved is charged, so a replay of a vehicle's packets cannot use up its quota.
    pub fn charge<'a>(
        &mut self,
        session: SessionId,
        reports: impl Iterator<Item = &'a [u8]>,
        now: Duration,
    ) {
        let (count, bytes) = reports.fold((0, 0), |(count, bytes), report| {
            (count + 1, bytes + report.len())
        });
        let cost = self.quota.cost(count, bytes as u32);
        // A usual vehicle's bucket is new. To insert a default and read it back would wait for memory.
        self.reports
            .entry(session)
            .and_modify(|bucket| bucket.spend(cost, now))
            .or_insert(TokenBucket::after_spending(cost, now));
    }

    /// How long the session must wait for another ticket, if it has used too many.
    pub fn wait_for_ticket(&self, session: SessionId, now: Duration) -> Option<Duration> {
        let bucket = self.handshakes.get(&session)?;
        Some(bucket.owed(now + HANDSHAKE_EVERY * (HANDSHAKE_BURST - 1)))
            .filter(|wait| !wait.is_zero())
    }

    /// A ticket is charged when it is first used, which only its holder can do. Anyone can replay a hello.
    pub fn charge_ticket(&mut self, session: SessionId, now: Duration) {
        let bucket = self.handshakes.entry(session).or_default();
        bucket.spend(HANDSHAKE_EVERY, now);
    }

    /// Allows a gateway's writer a new number that is ahead of the date, or says how long it must wait for one.
    pub fn take_early_number(&mut self, session: SessionId, now: Duration) -> Result<(), Duration> {
        let bucket = self.early_numbers.entry(session).or_default();
        match bucket.owed(now) {
            Duration::ZERO => bucket.spend(EARLY_NUMBER_EVERY, now),
            wait => return Err(wait),
        }
        Ok(())
    }

    /// So that a new device does not wait for what the last one used.
    pub fn forgive(&mut self, session: SessionId) {
        self.reports.remove(&session);
        self.handshakes.remove(&session);
    }

    /// Forgets the buckets that have filled. A new quota starts every vehicle afresh, or raising it would
    /// not help the vehicle that it was raised for.
    pub fn tick(&mut self, quota: Quota, now: Duration) {
        if quota != self.quota {
            self.quota = quota;
            self.reports.clear();
        }
        for buckets in [
            &mut self.reports,
            &mut self.handshakes,
            &mut self.early_numbers,
        ] {
            let used = buckets.len();
            buckets.retain(|_, bucket| !bucket.owed(now).is_zero());
            // Each tick walks the whole table, so it must not stay as large as its busiest moment made it.
            buckets.shrink_to(4 * used);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use super::*;

    const VAN: SessionId = SessionId(1);

    /// How many reports of this size a vehicle saves in this long, if it sends whenever it is allowed to.
    fn saved_by_a_greedy_vehicle(quota: Quota, report_bytes: usize, lasting: Duration) -> u32 {
        let (mut meter, mut now, mut saved) = (Meter::new(quota), Duration::ZERO, 0);
        let report = vec![0; report_bytes];
        while now <= lasting {
            if let Some(wait) = meter.wait(VAN, now) {
                now += wait;
                meter.tick(quota, now);
            } else {
                meter.charge(VAN, [&report[..]].into_iter(), now);
                saved += 1;
            }
        }
        saved
    }

    #[test]
    fn the_default_allows_a_backlog_of_50_000_and_200_a_second_whatever_their_size() {
        for report_bytes in [1, 1024] {
            let saved = |seconds| {
                saved_by_a_greedy_vehicle(
                    Quota::default(),
                    report_bytes,
                    Duration::from_secs(seconds),
                )
            };
            assert_eq!(saved(0), 50_001);
            assert!((249_890..=250_001).contains(&saved(1000)));
        }
    }

    #[test]
    fn the_limit_on_bytes_holds_back_long_reports_and_not_short_ones() {
        let quota = Quota {
            bytes_per_s: NonZeroU32::new(20_000).unwrap(),
            backlog: 200,
            ..Quota::default()
        };
        let saved =
            |report_bytes| saved_by_a_greedy_vehicle(quota, report_bytes, Duration::from_secs(100));
        assert!((2_000..=2_021).contains(&saved(1000)));
        assert!((20_000..=20_201).contains(&saved(100)));
    }

    #[test]
    fn no_ticket_lives_to_see_its_count_come_round() {
        let (mut meter, mut now) = (Meter::new(Quota::default()), Duration::ZERO);
        for _ in 0..=u16::MAX {
            now += meter.wait_for_ticket(VAN, now).unwrap_or_default();
            meter.charge_ticket(VAN, now);
        }
        assert!(now > 2 * keys::Schedule::TICKET_SEEDS * Duration::from_secs(3600));
    }

    #[test]
    fn a_long_silence_earns_one_backlog_and_leaves_nothing_in_memory() {
        let (quota, later) = (
            Quota {
                backlog: 10,
                ..Quota::default()
            },
            Duration::from_secs(3600),
        );
        let mut meter = Meter::new(quota);
        meter.charge(VAN, [&b"early"[..]].into_iter(), Duration::ZERO);
        meter.charge(SessionId(2), [&b"early"[..]].into_iter(), Duration::ZERO);
        meter.charge(VAN, [&b"late"[..]; 11].into_iter(), later);
        meter.tick(quota, later);

        assert!(meter.wait(VAN, later).is_some());
        assert_eq!(meter.reports.len(), 1);
    }
}
