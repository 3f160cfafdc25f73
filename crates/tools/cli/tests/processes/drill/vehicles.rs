//! Each event that befalls vehicles has its effect, on its own vehicles alone.
//!
//! One drill gives each kind a group of vehicles, and each test reads that group's part of the record.

use std::{ops::Range, sync::LazyLock};

use check::record::{Attack, AttackKind, Contents, Note, Seen, Time};

use super::running::{Running, event};
use crate::rig::wait_until;

const DURATION_S: u32 = 8;

/// Each group, and its events. Unless it says otherwise, it has 4 vehicles that report at 0, 0.5, 1, …
const GROUPS: &[(&str, &[&str])] = &[
    ("calm", &[]),
    ("late", &[]),
    ("lossy", &["at_s = 1.8, for_s = 2, do = 'link', loss = 1"]),
    ("far", &["at_s = 1.8, for_s = 2, do = 'link', rtt_ms = 800"]),
    (
        "rebound",
        &[
            "at_s = 0, for_s = 4, do = 'link', rtt_ms = 2000",
            "at_s = 0.5, do = 'rebind'",
        ],
    ),
    (
        "offline",
        &["at_s = 1.8, for_s = 2, do = 'offline', backlog = 500"],
    ),
    (
        "narrowed",
        &[
            "at_s = 0, do = 'link', mtu = 1000",
            "at_s = 0.8, for_s = 0.1, do = 'offline', backlog = 100",
        ],
    ),
    ("rebooted", &["at_s = 3, do = 'reboot', over_s = 1"]),
    (
        "paced",
        &[
            "at_s = 2.25, for_s = 4, do = 'pace', factor = 3",
            "at_s = 3.25, for_s = 1, do = 'pace', factor = 0",
        ],
    ),
    (
        "misclocked",
        &["at_s = 2, do = 'clock', offset_s = 100_000"],
    ),
    (
        "overheard",
        &["at_s = 5, for_s = 2, do = 'replay', per_s = 10, copies = 9, age_s = 3"],
    ),
];

static RECORD: LazyLock<Contents> = LazyLock::new(|| {
    let mut file = String::new();
    for (name, events) in GROUPS {
        let start = if *name == "late" {
            "start_s = [3, 4]"
        } else {
            ""
        };
        file += &format!(
            "\n[[group]]\nname = '{name}'\ncount = 4\nperiod_s = 0.5\nspread = 0\n{start}\n"
        );
        file.extend(
            events
                .iter()
                .map(|keys| event(&format!("{keys}, vehicles.group = '{name}'"))),
        );
    }
    for (kind, per_s) in [("random", 50), ("mutated", 30), ("stranger", 20)] {
        file += &event(&format!(
            "at_s = 1, for_s = 2, do = 'junk', kind = '{kind}', per_s = {per_s}"
        ));
    }
    let mut drill = Running::start(DURATION_S, &file);
    drill.passes();
    Contents::read(&drill.out().join("record")).unwrap()
});

/// What happened to one vehicle from time 0 on, by the second.
struct Story(Vec<(f64, &'static Seen)>);

fn stories(group: &str) -> impl Iterator<Item = Story> {
    let vehicles = RECORD
        .workload
        .groups
        .iter()
        .find(|it| it.name == group)
        .unwrap()
        .vehicles
        .clone();
    vehicles.map(|vehicle| {
        let items = RECORD
            .vehicles
            .iter()
            .filter(|item| item.subject == vehicle && item.at >= zero());
        Story(items.map(|item| (second(item.at), &item.what)).collect())
    })
}

fn zero() -> Time {
    RECORD
        .notes
        .iter()
        .find_map(|note| {
            if let Note::Began { at } = note {
                Some(*at)
            } else {
                None
            }
        })
        .unwrap()
}

fn second(at: Time) -> f64 {
    at.since(zero()).as_secs_f64()
}

impl Story {
    fn times(&self, wanted: impl Fn(&Seen) -> bool) -> Vec<f64> {
        self.0
            .iter()
            .filter(|(_, seen)| wanted(seen))
            .map(|(at, _)| *at)
            .collect()
    }

    fn due(&self) -> Vec<f64> {
        self.times(|seen| matches!(seen, Seen::Due { .. }))
    }

    fn handshakes(&self) -> Vec<f64> {
        self.times(|seen| matches!(seen, Seen::Welcomed))
    }

    /// When each report that fell due in this time did, and when it was acknowledged.
    fn waits(&self, due_in: Range<f64>) -> Vec<Range<f64>> {
        let acked =
            |nth| self.times(|seen| matches!(seen, Seen::Acked { reports } if *reports > nth))[0];
        (0..)
            .zip(self.due())
            .filter(|(_, due)| due_in.contains(due))
            .map(|(nth, due)| due..acked(nth))
            .collect()
    }
}

#[test]
fn reports_fall_due_on_time_and_need_no_handshake_whatever_the_wall_clock_says() {
    for story in stories("calm").chain(stories("misclocked")) {
        assert_eq!(
            story.due(),
            Vec::from_iter((0..2 * DURATION_S).map(|nth| f64::from(nth) / 2.0))
        );
        assert!(story.handshakes().is_empty());
        assert!(
            story
                .times(|seen| matches!(seen, Seen::Lost | Seen::Offline | Seen::Rebooted))
                .is_empty()
        );
    }
}

#[test]
fn a_late_starter_has_no_session_until_it_starts() {
    for story in stories("late") {
        assert!((3.0..4.0).contains(&story.0[0].0));
        assert_eq!(story.handshakes().len(), 1);
    }
}

#[test]
fn a_link_event_loses_or_delays_datagrams_until_it_is_undone() {
    for story in stories("lossy") {
        assert!(story.times(|seen| matches!(seen, Seen::Lost))[0] >= 1.8);
        assert!(story.waits(2.0..3.8).iter().all(|wait| wait.end >= 3.8));
    }
    for story in stories("far") {
        assert!(
            story
                .waits(2.0..2.6)
                .iter()
                .all(|wait| wait.end - wait.start >= 0.8)
        );
    }
}

/// An ack opens only with what its packet said, and the driver does not keep that for ever.
#[test]
fn an_ack_that_comes_long_after_its_packet_is_still_in_the_record() {
    let group = "[[group]]\nname = 'far'\ncount = 4\nperiod_s = 1\n";
    // The first packets arrive at 12 s, when only their acks are short enough to come back.
    let events = [
        "at_s = 0, for_s = 12, rtt_ms = 24_000",
        "at_s = 12, for_s = 2, mtu = 40",
    ];
    let events = events
        .map(|keys| event(&format!("{keys}, do = 'link', vehicles.group = 'far'")))
        .concat();
    Running::start(14, &format!("\n{group}{events}")).passes();
}

#[test]
fn a_backlog_behind_a_narrow_link_goes_in_shorter_packets_once_long_ones_have_failed() {
    for story in stories("narrowed") {
        let sent = |is_wanted: fn(u16) -> bool| {
            story.times(|seen| matches!(seen, Seen::Sent(it) if is_wanted(it.bytes)))
        };
        let (long, drained) = (
            sent(|bytes| bytes > 1000),
            story.waits(0.8..1.0).last().unwrap().end,
        );
        assert!(
            long.len() >= 4 && *long.last().unwrap() < drained,
            "{long:?}"
        );
        assert!(sent(|bytes| (257..=600).contains(&bytes)).len() >= 10);
    }
}

#[test]
fn an_ack_sent_to_a_rebound_vehicle_s_old_address_never_reaches_it() {
    // The first packet's ack is back at 2 s. Only one that was sent after the rebinding may count.
    for story in stories("rebound") {
        assert!(story.waits(0.0..0.1)[0].end >= 2.5);
        assert!(story.handshakes().is_empty());
    }
}

#[test]
fn an_offline_vehicle_gets_no_ack_and_returns_with_its_backlog() {
    for story in stories("offline") {
        assert_eq!(
            story.times(|seen| matches!(seen, Seen::Offline | Seen::Online)),
            [1.8, 3.8]
        );
        let waits = story.waits(2.0..3.9);
        assert_eq!(waits.len(), 4 + 500);
        assert!(waits.iter().all(|wait| wait.end >= 3.8));
    }
}

#[test]
fn vehicles_reboot_in_turn_and_shake_hands_again() {
    let mut reboots = Vec::new();
    for story in stories("rebooted") {
        reboots.extend(story.times(|seen| matches!(seen, Seen::Rebooted)));
        assert!(matches!(story.handshakes()[..], [at] if at >= reboots[reboots.len() - 1]));
    }
    reboots.sort_by(f64::total_cmp);
    assert_eq!(reboots, [3.0, 3.25, 3.5, 3.75]);
}

#[test]
fn the_newest_pace_wins_and_the_older_resumes_after_it() {
    for story in stories("paced") {
        let due_in = |second: f64| {
            story
                .due()
                .iter()
                .filter(|due| (second..second + 1.0).contains(due))
                .count()
        };
        assert_eq!(
            [1.25, 2.25, 3.25, 4.25, 5.25, 6.25].map(due_in),
            [2, 6, 0, 6, 6, 2]
        );
    }
}

#[test]
fn attackers_send_at_their_rates_each_datagram_from_a_fresh_address() {
    let sent = |wanted| {
        let is_wanted =
            |attack: &Attack| matches!(attack, Attack::Sent { kind, .. } if *kind == wanted);
        RECORD
            .attacks
            .iter()
            .filter(|item| is_wanted(&item.what))
            .count()
    };
    let kinds = [
        AttackKind::Replay,
        AttackKind::Random,
        AttackKind::Mutated,
        AttackKind::Stranger,
    ];
    assert_eq!(kinds.map(sent), [20 * 9, 100, 60, 40]);
    assert_eq!(
        RECORD
            .attacks
            .chunk_by(|a, b| a.subject == b.subject)
            .count(),
        20 * 9 + 100 + 60 + 40
    );
}

#[test]
fn replays_are_of_their_age_and_servers_answers_to_them_are_opened() {
    let mut answers = 0;
    for story in stories("overheard") {
        for (_, seen) in &story.0 {
            let Seen::ReplayAnswered { replayed, ack, .. } = seen else {
                continue;
            };
            let sent = story
                .times(|seen| matches!(seen, Seen::Sent(packet) if packet.number == ack.packet));
            assert!(sent.iter().all(|sent| second(*replayed) - sent > 2.999));
            answers += 1;
        }
    }
    assert!(answers > 0);
    assert!(stories("calm").all(|story| {
        story
            .times(|seen| matches!(seen, Seen::Replayed(_)))
            .is_empty()
    }));
}

#[test]
fn a_flap_sends_a_vehicle_to_one_server_of_a_cold_site_or_per_packet_to_all() {
    // This firmware has one path. Today's would send a late report by another port, and so to another server.
    let file = "site_weights = [1, 0, 0]\n[[group]]\nname = 'one'\ncount = 1\nperiod_s = 0.02\nfirmware = '0.3.0'\n"
        .to_owned()
        + &event("at_s = 0, do = 'flap', vehicles.group = 'one', to = [2], per_packet = true")
        + &event("at_s = 2, for_s = 2, do = 'flap', vehicles.group = 'one', to = [3]");
    let mut drill = Running::start(DURATION_S, &file);
    let forwarded = |site| {
        let servers = drill.router().status().unwrap().servers.into_iter();
        Vec::from_iter(
            servers
                .filter(|it| it.server.site.0 == site)
                .map(|it| it.forwarded),
        )
    };

    wait_until("it reached site 3", || forwarded(3).iter().sum::<u64>() > 0);
    let sprayed = forwarded(2);
    assert!(!sprayed.contains(&0));
    wait_until("the older flap resumed", || forwarded(2) != sprayed);
    assert!(forwarded(3).contains(&0));
    assert_eq!(drill.passes()["handshakes"], 0);
}
