//! One alarm for each vehicle, set and rung in constant time.
//!
//! An alarm moves twice for every report: near for a retry, and back when the ack comes. So moving one
//! removes nothing. The old entry is left behind, and is skipped when its slot comes round.

use std::{collections::VecDeque, mem, time::Duration};

use check::record::Time;
use server::prefetch::prefetch;

use crate::assignment::Seat;

pub const TICK: Duration = Duration::from_millis(1);
/// A lap is longer than the usual 5 s between reports, so most entries are looked at once.
const SLOTS: u32 = 8192;
/// Seven weeks on. Later alarms never ring.
const NEVER: u32 = u32::MAX;

pub struct Wheel {
    origin: Time,
    /// The first tick that has not rung.
    next: u32,
    slots: Vec<Vec<Seat>>,
    /// By seat: the tick that its alarm is really set for.
    alarms: Vec<u32>,
    rung: VecDeque<Seat>,
}

impl Wheel {
    pub fn new(origin: Time, seats: usize) -> Self {
        let slots = vec![Vec::new(); SLOTS as usize];
        Self {
            origin,
            next: 0,
            slots,
            alarms: vec![NEVER; seats],
            rung: VecDeque::new(),
        }
    }

    /// Replaces the seat's alarm. It never rings early, and at most a tick late.
    pub fn set(&mut self, seat: Seat, at: Option<Time>) {
        let ticks = at.map(|at| at.since(self.origin).as_micros().div_ceil(TICK.as_micros()));
        let tick = ticks
            .and_then(|ticks| u32::try_from(ticks).ok())
            .unwrap_or(NEVER)
            .max(self.next);
        if mem::replace(&mut self.alarms[seat as usize], tick) != tick && tick != NEVER {
            self.slots[(tick % SLOTS) as usize].push(seat);
        }
    }

    /// For a seat whose alarm is about to be set.
    pub fn prefetch(&self, seat: Seat) {
        prefetch(&self.alarms[seat as usize..][..1]);
    }

    /// The next seat whose alarm has rung, earliest first.
    pub fn pop(&mut self, now: Time) -> Option<Seat> {
        while self.rung.is_empty() && self.origin + TICK * self.next <= now {
            let (tick, slot) = (self.next, self.next % SLOTS);
            self.slots[slot as usize].retain(|&seat| {
                let alarm = &mut self.alarms[seat as usize];
                if *alarm == tick {
                    *alarm = NEVER;
                    self.rung.push_back(seat);
                }
                *alarm != NEVER && *alarm % SLOTS == slot
            });
            self.next += 1;
        }
        self.rung.pop_front()
    }

    /// When `pop` may next have more, once it has run dry.
    pub fn next_tick(&self) -> Time {
        self.origin + TICK * self.next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_setting_rings_once_and_never_early() {
        let mut wheel = Wheel::new(Time(0), 4);
        for (seat, at_us) in [
            (0, 5_000),
            (0, 900_000),
            (0, 5_000),
            (1, 1_500),
            (2, 20_000_000),
            (3, 7_000),
        ] {
            wheel.set(seat, Some(Time(at_us)));
        }
        wheel.set(3, None);

        let mut rung = Vec::new();
        for now_ms in 0..30_000 {
            while let Some(seat) = wheel.pop(Time(now_ms * 1000)) {
                rung.push((seat, now_ms));
            }
        }
        assert_eq!(rung, [(1, 2), (0, 5), (2, 20_000)]);
        assert!(wheel.slots.iter().all(Vec::is_empty));
    }

    #[test]
    fn an_alarm_set_in_the_past_rings_at_the_next_tick() {
        let mut wheel = Wheel::new(Time(0), 1);
        assert_eq!(wheel.pop(Time(50_000)), None);
        wheel.set(0, Some(Time(1_000)));
        assert_eq!(wheel.pop(wheel.next_tick()), Some(0));
    }
}
