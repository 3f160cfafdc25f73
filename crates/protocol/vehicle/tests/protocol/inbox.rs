//! The inbox against a server that offers whatever it likes, on flash that loses its power.

use std::{
    collections::{HashSet, VecDeque},
    time::Duration,
};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use wire::{Command, CommandId, Envelope, Handled, MAX_DATAGRAM_BYTES, RootKey, SessionId};
use wrenfield_vehicle::{
    Event, FlashError, FlashStore, Inbox, InboxRecord, MemoryOutbox, Path, Paths, Ports, Vehicle,
};

use crate::{
    chip::{Chip, Misread, Shared},
    group::Group,
    world::{HOUR, ms, secs},
};

const DISPATCH: &str = "dispatch.sender.wrenfield";

struct Bench {
    group: Group,
    vehicle: Vehicle<MemoryOutbox>,
    inbox: Inbox<FlashStore<Shared>>,
    chip: Shared,
    mtu: usize,
    is_dead: fn(Path) -> bool,
    now: Duration,
    rng: ChaCha8Rng,
}

fn command(number: u8, issued_ms: u64, payload: &[u8]) -> Command<'_> {
    Command {
        id: CommandId([number; 16]),
        issued_ms,
        expires_ms: issued_ms + 1000,
        setting: "",
        payload,
    }
}

fn envelope(
    command: Command<'_>,
    to: SessionId,
    root: &RootKey,
    holder: &str,
    end: &[u8],
) -> Vec<u8> {
    let sender = RootKey::from_seed(&[7; 32]);
    let (kind, name) = (b"\0\x02\x0acredential\x01", holder.as_bytes());
    let record = [
        kind,
        &[name.len() as u8][..],
        name,
        &[1, 32],
        &sender.public().0,
        &[0],
        end,
    ]
    .concat();
    let envelope = Envelope {
        command,
        signature: sender.sign_command(&command.digest(), to),
        root_signature: root.sign_statement(&record).0,
        record: &record,
    };
    envelope.to_bytes()
}

impl Bench {
    fn new(seed: u64) -> Self {
        let mut group = Group::new(seed, HOUR);
        let vehicle = Vehicle::new(group.enroll(), MemoryOutbox::new(1));
        let chip = Chip::new(6, 8).powered();
        Self {
            inbox: Inbox::open(FlashStore::new(chip.clone()).unwrap(), vehicle.session()).unwrap(),
            group,
            vehicle,
            chip,
            mtu: MAX_DATAGRAM_BYTES,
            is_dead: |_| false,
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn reboot(&mut self) {
        let chip = self.chip.0.borrow().powered();
        let store = FlashStore::new(chip.clone()).unwrap();
        (self.inbox, self.chip) = (Inbox::open(store, self.vehicle.session()).unwrap(), chip);
    }

    fn sign(&self, command: Command<'_>) -> Vec<u8> {
        envelope(
            command,
            self.vehicle.session(),
            &self.group.root,
            DISPATCH,
            &[0, 0],
        )
    }

    /// Runs until the inbox sends a receipt, or its flash fails.
    fn run(&mut self, envelope: &[u8]) -> Option<Handled> {
        let (vehicle, rng, give_up) = (&mut self.vehicle, &mut self.rng, self.now + secs(60));
        let out = &mut [0; _];
        loop {
            self.now += ms(10);
            assert!(self.now < give_up, "no receipt came");
            let sent = self.inbox.poll_transmit(vehicle, self.now, rng, out);
            let Some(datagram) = sent
                .filter(|it| !(self.is_dead)(it.path))
                .map(|it| &out[..it.len])
                .filter(|it| it.len() <= self.mtu)
            else {
                continue;
            };
            let Some((reply, handled)) = self.group.answer_inbox(datagram, envelope, self.now)
            else {
                for reply in self.group.receive(datagram, self.now) {
                    let event = vehicle.handle_datagram(self.now, rng, &reply).unwrap();
                    self.inbox.handle_event(&event);
                }
                continue;
            };
            assert!(reply.len() <= datagram.len());
            let taken = self.inbox.handle_datagram(vehicle, self.now, rng, &reply);
            if handled.is_some() || taken.is_err() {
                return handled;
            }
        }
    }

    fn offer(&mut self, envelope: &[u8]) -> Option<Handled> {
        self.inbox.check();
        self.run(envelope)
    }

    /// Runs over a link with this round trip, until `is_done`. `on_its_way` is called as each reply leaves the group.
    fn run_slowly(
        &mut self,
        envelope: &[u8],
        round_trip: Duration,
        on_its_way: fn(&mut Self),
        is_done: fn(&Self) -> bool,
    ) -> bool {
        let (mut replies, give_up) = (VecDeque::new(), self.now + secs(900));
        while !is_done(self) && self.now < give_up {
            self.now += ms(50);
            let (now, out) = (self.now, &mut [0; _]);
            while let Some(sent) =
                (self.inbox).poll_transmit(&mut self.vehicle, now, &mut self.rng, out)
            {
                let datagram = &out[..sent.len];
                if let Some((reply, _)) = self.group.answer_inbox(datagram, envelope, now) {
                    replies.push_back((now + round_trip, reply));
                    on_its_way(self);
                } else {
                    let answers = self.group.receive(datagram, now).into_iter();
                    replies.extend(answers.map(|it| (now + round_trip, it.to_vec())));
                }
            }
            assert!(
                self.inbox
                    .next_deadline(&self.vehicle)
                    .is_none_or(|at| at > now)
            );
            while let Some((_, reply)) = replies.pop_front_if(|it| it.0 <= now) {
                let (vehicle, rng) = (&mut self.vehicle, &mut self.rng);
                if !(self.inbox.handle_datagram(vehicle, now, rng, &reply)).unwrap() {
                    let event = vehicle.handle_datagram(now, rng, &reply).unwrap();
                    self.inbox.handle_event(&event);
                }
            }
        }
        is_done(self)
    }

    fn finish(&mut self) {
        self.inbox.finish(b"done").unwrap();
        assert_eq!(self.run(&[]), Some(Handled::Done));
    }
}

#[test]
fn a_failure_outlasts_a_reboot_and_marks_no_later_command() {
    let mut bench = Bench::new(1);
    let [first, second] = [1, 2].map(|it| bench.sign(command(it, it.into(), b"open")));
    assert_eq!(bench.offer(&first), Some(Handled::Received));
    bench.inbox.fail(b"jammed").unwrap();
    bench.reboot();

    assert!(bench.inbox.command().is_none());
    assert_eq!(bench.run(&[]), Some(Handled::Failed));
    assert_eq!(bench.offer(&first), Some(Handled::Failed));
    assert_eq!(bench.offer(&second), Some(Handled::Received));
    bench.finish();
}

#[test]
fn no_order_of_replays_has_a_command_handed_over_twice() {
    let (mut bench, mut rng) = (Bench::new(1), ChaCha8Rng::seed_from_u64(1));
    let (mut signed, mut handed_over) = (Vec::new(), HashSet::new());
    for number in 0..100 {
        // Several senders, whose clocks differ by less than the 32 commands that it remembers.
        let issued_ms = 1 + u64::from(number) + rng.random_range(0..16);
        signed.push(bench.sign(command(number, issued_ms, b"")));
        for envelope in [
            signed.last(),
            signed.choose(&mut rng),
            signed.choose(&mut rng),
        ] {
            bench.offer(envelope.unwrap());
            if rng.random() {
                bench.reboot();
            }
            if let Some(received) = bench.inbox.command() {
                assert!(handed_over.insert(received.command.id));
                bench.finish();
            }
        }
        assert_eq!(handed_over.len(), signed.len(), "a new one was refused");
    }
    assert_eq!(bench.offer(&signed[0]), Some(Handled::TooOld));
    assert_eq!(bench.offer(&signed[90]), Some(Handled::Repeat));
    assert_eq!(bench.offer(&signed[99]), Some(Handled::Done));
}

#[test]
fn a_power_cut_in_any_save_neither_loses_a_command_nor_repeats_a_finished_one() {
    let bytes_a_save = InboxRecord::BYTES.next_multiple_of(2048) + InboxRecord::BYTES;
    let mut outcomes = HashSet::new();
    for power in (1..4 * bytes_a_save).step_by(211) {
        let mut bench = Bench::new(2);
        let [old, new] = [1, 2].map(|number| bench.sign(command(number, 1, b"unlock")));
        bench.offer(&old);
        bench.finish();

        bench.chip.0.borrow_mut().power = power;
        let was_received = bench.offer(&new) == Some(Handled::Received);
        let was_finished = was_received && bench.inbox.finish(b"done").is_ok();
        if was_finished {
            bench.run(&[]);
        }
        bench.reboot();

        outcomes.insert((was_received, was_finished));
        if !was_received {
            assert_eq!(bench.offer(&new), Some(Handled::Received));
        }
        assert_eq!(bench.inbox.command().is_none(), was_finished, "at {power}");
        if !was_finished {
            bench.finish();
        } else if !bench.inbox.is_idle() {
            assert_eq!(bench.run(&[]), Some(Handled::Done));
        }
        assert_eq!(bench.offer(&new), Some(Handled::Done));
        assert_eq!(bench.offer(&old), Some(Handled::Repeat));
    }
    assert_eq!(outcomes.len(), 3);
}

/// It has finished the command in the envelope, on flash of so many sectors, and has perhaps sent the result.
fn after_a_command(sectors: u32, has_told: bool) -> (Bench, Vec<u8>) {
    let mut bench = Bench::new(7);
    bench.chip = Chip::new(sectors.max(6), 8).powered();
    bench.reboot();
    let envelope = bench.sign(command(1, 1, b"unlock"));
    bench.offer(&envelope);
    // Only an earlier release would give two slots their first record.
    if sectors == 4 {
        let mut chip = Chip::new(4, 8);
        chip.bytes.copy_from_slice(&bench.chip.copy().bytes[..8192]);
        bench.chip = chip.powered();
        bench.reboot();
    }
    match has_told {
        true => bench.finish(),
        false => bench.inbox.finish(b"done").unwrap(),
    }
    (bench, envelope)
}

/// Bug 904.
#[test]
fn no_wrong_bit_or_ruined_sector_has_a_finished_command_handed_over_again() {
    for (sectors, has_told) in [4, 6, 8].map(|it| [(it, false), (it, true)]).concat() {
        let (mut bench, envelope) = after_a_command(sectors, has_told);
        let sound = bench.chip.copy();
        for at in (0..sound.bytes.len()).step_by(61) {
            let (mut flipped, mut ruined) = (sound.clone(), sound.clone());
            // The same bit of every slot.
            (flipped.bytes.iter_mut().skip(at % 4096).step_by(4096))
                .for_each(|it| *it ^= 1 << (at % 8));
            ruined.bytes[at / 2048 * 2048..][..2048].fill(at as u8);
            for chip in [flipped, ruined] {
                bench.chip = chip.powered();
                bench.reboot();
                assert_eq!(bench.offer(&envelope), Some(Handled::Done), "at {at}");
            }
        }
    }
}

/// Bug 904.
#[test]
fn no_spell_of_reading_as_erased_has_a_finished_command_handed_over_again() {
    for (sectors, has_told) in [4, 6, 8].map(|it| [(it, false), (it, true)]).concat() {
        let (mut bench, envelope) = after_a_command(sectors, has_told);
        let sound = bench.chip.copy();
        let firsts = (0..100).step_by(5);
        for (first, length) in
            firsts.flat_map(|first| (1..500).step_by(7).map(move |it| (first, it)))
        {
            bench.chip = sound.powered();
            bench.chip.0.borrow_mut().misread = Some(Misread::Spell(first..first + length, 0xff));
            let open = |_| {
                Inbox::open(
                    FlashStore::new(bench.chip.clone()).unwrap(),
                    bench.vehicle.session(),
                )
                .ok()
            };
            // Two slots are refused for as long as the spell lasts.
            let tries = if sectors == 4 { length + 3 } else { 3 };
            bench.inbox = (0..tries).find_map(open).unwrap();

            let receipt = (0..30).find_map(|_| bench.offer(&envelope));
            assert_eq!(receipt, Some(Handled::Done), "{length} reads from {first}");
        }
    }
}

/// Inboxes of three to five slots that have yet to finish the command in the envelope, at each place in their rings.
fn with_an_open_command() -> impl Iterator<Item = (Bench, Vec<u8>)> {
    let lives = (3..=5).flat_map(|slots| (0..=slots as u8).map(move |earlier| (slots, earlier)));
    lives.map(|(slots, earlier)| {
        let mut bench = Bench::new(8);
        bench.chip = Chip::new(2 * slots, 8).powered();
        bench.reboot();
        for number in 0..earlier {
            bench.offer(&bench.sign(command(number, 1, b"")));
            bench.inbox.finish(b"done").unwrap();
            bench.reboot();
            bench.run(&[]);
        }
        let envelope = bench.sign(command(earlier, 1, b"unlock"));
        assert_eq!(bench.offer(&envelope), Some(Handled::Received));
        (bench, envelope)
    })
}

/// The receipt for a command that is offered both during a spell which lasts through a reset, and after it.
fn after_a_reset_in_a_spell(bench: &mut Bench, envelope: &[u8], byte: u8) -> Option<Handled> {
    after_a_reset_with(bench, envelope, Misread::Spell(0..usize::MAX, byte))
}

fn after_a_reset_with(bench: &mut Bench, envelope: &[u8], misread: Misread) -> Option<Handled> {
    bench.chip.0.borrow_mut().misread = Some(misread);
    bench.reboot();
    assert_eq!(bench.offer(envelope), None);
    bench.chip.0.borrow_mut().misread = None;
    (0..3).find_map(|_| bench.offer(envelope))
}

/// Bug 1609.
#[test]
fn no_spell_that_begins_in_a_save_and_outlasts_a_reset_repeats_a_finished_command() {
    for (mut bench, envelope) in with_an_open_command() {
        let (sound, mut outcomes) = (bench.chip.copy(), HashSet::new());
        for reads in (0..40).step_by(3) {
            bench.chip = sound.powered();
            bench.reboot();
            let first = bench.chip.0.borrow().reads + reads;
            bench.chip.0.borrow_mut().misread = Some(Misread::Spell(first..usize::MAX, 0xff));
            let is_finished = bench.inbox.finish(b"done").is_ok();
            outcomes.insert(is_finished);
            if is_finished {
                bench.run(&[]);
                let receipt = after_a_reset_in_a_spell(&mut bench, &envelope, 0xff);
                assert_eq!(receipt, Some(Handled::Done), "after {reads} reads");
            }
        }
        assert_eq!(outcomes.len(), 2);
    }
}

/// Bug 1609.
#[test]
fn a_finished_command_that_has_no_second_copy_outlasts_a_spell() {
    let bytes_a_save = InboxRecord::BYTES.next_multiple_of(2048) + InboxRecord::BYTES;
    for (mut bench, envelope) in with_an_open_command() {
        bench.chip.0.borrow_mut().power = bytes_a_save + 3000;
        bench.inbox.finish(b"done").unwrap();

        let receipt = after_a_reset_in_a_spell(&mut bench, &envelope, 0xff);
        assert_eq!(receipt, Some(Handled::Done));
    }
}

/// Bugs 3152 and 3293. Release 0.2.0 kept one copy of a finished record, which could be in the first slot.
#[test]
fn so_does_one_that_an_earlier_release_finished_whatever_the_misread() {
    let (mut bench, envelope) = after_a_command(6, false);
    let mut chip = bench.chip.copy();
    // The open record is in the first slot, and the finished one in the other two.
    chip.bytes.rotate_right(4096);
    chip.bytes[2 * 4096..].fill(0xff);
    let spells = [0, 0x5a, 0xff].map(|it| Misread::Spell(0..usize::MAX, it));
    let pages = (0..8).map(high_in_every_page);
    let all = spells.into_iter().chain(pages).chain(Misread::partial());
    for misread in all.chain(Misread::lulls()) {
        bench.chip = chip.powered();
        bench.chip.0.borrow_mut().misread = Some(misread.clone());
        let store = FlashStore::new(bench.chip.clone()).unwrap();
        if let Ok(inbox) = Inbox::open(store, bench.vehicle.session()) {
            bench.inbox = inbox;
            bench.offer(&envelope);
        }
        bench.chip.0.borrow_mut().misread = None;
        bench.reboot();

        let command = bench.inbox.command();
        assert!(command.is_none(), "handed over again after {misread:?}");
        assert_eq!(bench.offer(&envelope), Some(Handled::Done), "{misread:?}");
    }
}

#[test]
fn a_power_cut_in_a_new_chips_first_save_does_not_have_it_refused() {
    for (byte, length) in [(0, 0), (b'a', 1024), (0, 1024), (0xff, 1024)] {
        let mut bench = Bench::new(1);
        let envelope = bench.sign(command(1, 1, &vec![byte; length]));
        let mut blank = bench.chip.copy();
        blank.wipe(0..blank.bytes.len(), 0xff);
        for power in (1..16_000).step_by(61) {
            bench.chip = blank.powered();
            bench.reboot();
            bench.chip.0.borrow_mut().power = power;
            bench.offer(&envelope);
            bench.reboot();
            if bench.inbox.command().is_none() {
                bench.offer(&envelope);
            }
            assert!(bench.inbox.command().is_some(), "{byte} {length} {power}");
        }
    }
}

/// Bug 1710.
#[test]
fn no_spell_of_garbage_repeats_a_finished_command() {
    for (mut bench, envelope) in with_an_open_command() {
        bench.inbox.finish(b"done").unwrap();

        let receipt = after_a_reset_in_a_spell(&mut bench, &envelope, 0x5a);
        assert_eq!(receipt, Some(Handled::Done));
    }
}

/// Bug 2044.
#[test]
fn no_spell_of_steady_and_uneven_garbage_repeats_a_finished_command() {
    for (mut bench, envelope) in with_an_open_command() {
        bench.inbox.finish(b"done").unwrap();

        let receipt = after_a_reset_with(&mut bench, &envelope, Misread::Late);
        assert_eq!(receipt, Some(Handled::Done));
    }
}

/// A command is finished, and the chip misreads for the whole of the next boot.
fn check_a_boot_with_each(misreads: &[Misread]) {
    for (mut bench, envelope) in with_an_open_command() {
        bench.inbox.finish(b"done").unwrap();
        let sound = bench.chip.copy();
        for misread in misreads {
            bench.chip = sound.powered();
            bench.chip.0.borrow_mut().misread = Some(misread.clone());
            let store = FlashStore::new(bench.chip.clone()).unwrap();
            if let Ok(inbox) = Inbox::open(store, bench.vehicle.session()) {
                bench.inbox = inbox;
                assert_ne!(bench.offer(&envelope), Some(Handled::Received));
            }
            bench.chip.0.borrow_mut().misread = None;
            bench.reboot();

            assert_eq!(
                bench.offer(&envelope),
                Some(Handled::Done),
                "forgotten after {misread:?}"
            );
        }
    }
}

/// Bug 2243.
#[test]
fn no_spell_that_spoils_only_some_bits_repeats_a_finished_command() {
    check_a_boot_with_each(&Vec::from_iter(Misread::partial()));
}

/// This bit of each page's first byte reads as 1.
fn high_in_every_page(bit: u8) -> Misread {
    Misread::Lines {
        width: 256,
        lane: 0,
        lines: 1 << bit,
        byte: 0xff,
    }
}

/// Bug 2400.
#[test]
fn no_spell_that_sets_a_bit_of_every_page_repeats_a_finished_command() {
    check_a_boot_with_each(&Vec::from_iter((0..8).map(high_in_every_page)));
}

#[test]
fn a_new_inbox_of_four_slots_works_with_worn_cells_in_its_first() {
    let (mut bench, mut chip) = (Bench::new(8), Chip::new(8, 8));
    chip.stuck
        .extend((0..1500).step_by(20).map(|at| (at, 0xff)));
    bench.chip = chip.powered();
    bench.reboot();

    let envelope = bench.sign(command(1, 1, b"unlock"));
    assert_eq!(bench.offer(&envelope), Some(Handled::Received));
}

/// Whether a new inbox takes a command, though these bits of its chip never change.
fn takes_a_command(sectors: u32, stuck: impl Iterator<Item = (usize, u8)>) -> bool {
    let (mut bench, mut chip) = (Bench::new(8), Chip::new(sectors, 8));
    chip.wipe(0..chip.bytes.len(), 0xff);
    chip.stuck.extend(stuck);
    bench.chip = chip.powered();
    bench.reboot();

    let envelope = bench.sign(command(1, 1, b"unlock"));
    bench.offer(&envelope) == Some(Handled::Received)
}

/// Bugs 2350 and 2380. With three slots, a first one that fails cannot be told from a chip that misreads.
#[test]
fn a_new_inbox_with_a_bad_first_slot_takes_commands_if_it_has_four_and_otherwise_refuses_them() {
    let dead = [0..2048, 2048..4096, 0..4096].map(|it| Vec::from_iter(it.map(|at| (at, 0xff))));
    let lines = (0..8).map(|bit| Vec::from_iter((0..4096).step_by(256).map(|at| (at, 1 << bit))));
    for stuck in dead.into_iter().chain(lines) {
        let takes = [6, 8].map(|sectors| takes_a_command(sectors, stuck.iter().copied()));
        assert_eq!(takes, [false, true], "{:?}", stuck[0]);
    }
}

/// The power fails at any point in the saves that follow a finished command, and the next boot is in a spell.
/// Bug 1609.
#[test]
fn three_slots_outlast_a_power_cut_and_then_a_spell() {
    let bytes_a_save = InboxRecord::BYTES.next_multiple_of(2048) + InboxRecord::BYTES;
    for (mut bench, envelope) in with_an_open_command() {
        bench.inbox.finish(b"done").unwrap();
        let (sound, next) = (bench.chip.copy(), bench.sign(command(99, 1, b"next")));
        for power in (1000..6 * bytes_a_save).step_by(bytes_a_save / 3) {
            bench.chip = sound.powered();
            bench.reboot();
            bench.chip.0.borrow_mut().power = power;
            bench.run(&[]);
            if bench.offer(&next) == Some(Handled::Received) && bench.inbox.finish(b"").is_ok() {
                bench.run(&[]);
            }

            let mut receipt = after_a_reset_in_a_spell(&mut bench, &envelope, 0xff);
            if (bench.inbox.command()).is_some_and(|it| it.command.payload == b"next") {
                bench.finish();
            }
            if bench.inbox.command().is_none() {
                receipt = bench.offer(&envelope);
            }
            assert_ne!(
                receipt.unwrap(),
                Handled::Received,
                "it was handed over again"
            );
        }
    }
}

/// Bug 1609.
#[test]
fn two_slots_are_refused_while_they_show_no_record_and_go_on_working_if_they_have_one() {
    let (mut bench, first) = after_a_command(6, false);
    let (session, mut chip) = (bench.vehicle.session(), Chip::new(4, 8));
    let open = |chip| Inbox::open(FlashStore::new(chip).unwrap(), session).err();
    assert_eq!(open(chip.powered()), Some(FlashError::Geometry));
    chip.bytes.copy_from_slice(&bench.chip.copy().bytes[..8192]);

    let bytes_a_save = InboxRecord::BYTES.next_multiple_of(2048) + InboxRecord::BYTES;
    let next = bench.sign(command(2, 1, b"next"));
    for power in (1000..6 * bytes_a_save).step_by(bytes_a_save / 3) {
        bench.chip = chip.powered();
        bench.reboot();
        bench.chip.0.borrow_mut().power = power;
        bench.run(&[]);
        let is_finished =
            bench.offer(&next) == Some(Handled::Received) && bench.inbox.finish(b"").is_ok();

        bench.chip = bench.chip.copy().powered();
        bench.chip.0.borrow_mut().misread = Some(Misread::Spell(0..usize::MAX, 0xff));
        assert_eq!(open(bench.chip.clone()), Some(FlashError::Geometry));
        bench.chip.0.borrow_mut().misread = None;
        bench.reboot();

        if !is_finished && bench.inbox.command().is_none() {
            (0..2).any(|_| bench.offer(&next) == Some(Handled::Received));
        }
        assert_eq!(bench.inbox.command().is_none(), is_finished, "at {power}");
        if !is_finished {
            bench.inbox.finish(b"").unwrap();
        }
        assert_eq!(bench.run(&[]), Some(Handled::Done));
        assert_eq!(bench.offer(&first), Some(Handled::Repeat));
    }
}

/// Bug 1765.
#[test]
fn the_last_result_is_repeated_for_no_other_senders_command() {
    let (mut bench, it) = (Bench::new(9), command(1, 1, b"where are you?"));
    let (to, holder) = (bench.vehicle.session(), "another.sender.wrenfield");
    let anothers = envelope(it, to, &bench.group.root, holder, &[0, 0]);
    bench.offer(&bench.sign(it));
    bench.finish();

    assert_eq!(bench.offer(&anothers), Some(Handled::Repeat));
    assert_eq!(bench.offer(&bench.sign(it)), Some(Handled::Done));
}

#[test]
fn the_longest_command_and_result_pass_the_narrowest_path() {
    let mut bench = Bench::new(3);
    bench.mtu = 256;
    let payload = Vec::from_iter((0..1024).map(|it| (it / 5) as u8));
    let envelope = bench.sign(command(1, 1, &payload));

    assert_eq!(bench.offer(&envelope), Some(Handled::Received));

    assert_eq!(bench.inbox.command().unwrap().command.payload, payload);
    bench.inbox.finish(&[1; 192]).unwrap();
    assert_eq!(bench.run(&[]), Some(Handled::Done));
}

#[test]
fn only_a_live_sender_of_its_own_root_or_the_next_is_believed() {
    let mut bench = Bench::new(4);
    let (it, to, root) = (
        command(1, 1, b""),
        bench.vehicle.session(),
        &bench.group.root,
    );
    let forged = [
        envelope(it, SessionId(to.0 + 1), root, DISPATCH, &[0, 0]),
        envelope(it, to, &RootKey::from_seed(&[9; 32]), DISPATCH, &[0, 0]),
        envelope(it, to, root, "dispatch.admin.wrenfield", &[0, 0]),
        envelope(it, to, root, DISPATCH, &[1, 0]),
        envelope(it, to, root, DISPATCH, &[0, 1]),
    ];
    for envelope in forged {
        assert_eq!(bench.offer(&envelope), Some(Handled::Untrusted));
    }
    let early = envelope(it, to, &bench.group.successor, DISPATCH, &[0, 0]);
    assert_eq!(bench.offer(&early), Some(Handled::Received));
}

#[test]
fn no_envelope_that_is_cut_short_or_has_a_wrong_bit_is_believed() {
    let mut bench = Bench::new(6);
    let genuine = bench.sign(command(1, 1, b"unlock"));
    for at in 16..genuine.len() {
        let mut altered = genuine.clone();
        altered[at] ^= 1 << (at % 8);
        for envelope in [&altered, &genuine[..at]] {
            assert_eq!(bench.offer(envelope), Some(Handled::Untrusted), "at {at}");
        }
    }
    assert_eq!(bench.offer(&genuine), Some(Handled::Received));
}

#[test]
fn a_vehicle_that_knows_the_date_rejects_what_has_expired() {
    let mut bench = Bench::new(5);
    bench.inbox.set_date(50_000, bench.now);
    let [stale, fresh] = [49_000, 60_000].map(|issued_ms| bench.sign(command(1, issued_ms, b"")));

    assert_eq!(bench.offer(&stale), Some(Handled::Expired));
    assert_eq!(bench.offer(&fresh), Some(Handled::Received));
}

/// Bug 847.
#[test]
fn a_command_is_fetched_and_finished_on_a_link_whose_replies_all_come_too_late() {
    for (seed, round_trip) in (0..9).zip([11, 14, 20].into_iter().cycle()) {
        let mut bench = Bench::new(seed);
        let (envelope, round_trip) = (bench.sign(command(1, 5000, &[7; 1024])), secs(round_trip));
        bench.inbox.check();

        assert!(bench.run_slowly(
            &envelope,
            round_trip,
            |_| {},
            |it| it.inbox.command().is_some()
        ));
        assert_eq!(bench.inbox.command().unwrap().command.payload, [7; 1024]);
        bench.inbox.finish(b"done").unwrap();
        assert!(bench.run_slowly(&[], round_trip, |_| {}, |it| it.inbox.is_idle()));
    }
}

#[test]
fn a_late_reply_whose_key_has_been_replaced_brings_no_command_and_ends_no_receipt() {
    let rekey = |it: &mut Bench| it.group.rekey(it.now);
    let mut bench = Bench::new(1);
    let envelope = bench.sign(command(1, 5000, b"unlock"));
    bench.inbox.check();
    assert!(!bench.run_slowly(&envelope, secs(11), rekey, |it| {
        it.inbox.command().is_some()
    }));

    assert!(bench.run_slowly(
        &envelope,
        secs(11),
        |_| {},
        |it| it.inbox.command().is_some()
    ));
    bench.inbox.finish(b"done").unwrap();
    assert!(!bench.run_slowly(&[], secs(11), rekey, |it| it.inbox.is_idle()));
}

#[test]
fn a_command_is_fetched_and_finished_round_a_dead_path() {
    let mut bench = Bench::new(1);
    bench.vehicle.set_paths(Paths::new(4, Ports::Several));
    let envelope = bench.sign(command(1, 5000, &[7; 1024]));
    assert_eq!(bench.offer(&envelope), Some(Handled::Received));

    bench.is_dead = |it| it.address != 2;
    bench.finish();
    bench.is_dead = |it| it.address != 3;
    let envelope = bench.sign(command(2, 6000, &[8; 1024]));
    assert_eq!(bench.offer(&envelope), Some(Handled::Received));
}

/// Bug 4053.
#[test]
fn a_vehicle_that_is_revoked_while_it_asks_for_commands_tells_its_caller() {
    for goes_in_steps in [false, true] {
        let mut bench = Bench::new(1);
        let envelope = bench.sign(command(1, 5, b"unlock"));
        bench.offer(&envelope);
        bench.inbox.finish(b"").unwrap();
        let Bench {
            group,
            vehicle,
            inbox,
            now,
            rng,
            ..
        } = &mut bench;
        group.session.revoked = true;

        let out = &mut [0; _];
        let sent = inbox.poll_transmit(vehicle, *now, rng, out).unwrap();
        let refusal = group.receive(&out[..sent.len], *now).remove(0);
        let event = match goes_in_steps {
            true => (!inbox.handle_datagram(vehicle, *now, rng, &refusal).unwrap())
                .then(|| vehicle.handle_datagram(*now, rng, &refusal).unwrap()),
            false => inbox.receive(vehicle, None, *now, rng, &refusal).unwrap(),
        };
        assert_eq!(event, Some(Event::Revoked));
    }
}

/// Bug 4054.
#[test]
fn a_result_goes_at_once_when_the_link_is_back() {
    let mut bench = Bench::new(1);
    let envelope = bench.sign(command(1, 5, b"unlock"));
    bench.offer(&envelope);
    bench.inbox.finish(b"done").unwrap();
    let Bench {
        vehicle,
        inbox,
        now,
        rng,
        ..
    } = &mut bench;
    let out = &mut [0; _];
    while *now < HOUR / 2 {
        *now = inbox.next_deadline(vehicle).unwrap().max(*now);
        inbox.poll_transmit(vehicle, *now, rng, out).unwrap();
    }

    vehicle.link_is_back();
    assert!(inbox.next_deadline(vehicle) <= Some(*now));
    assert!(inbox.poll_transmit(vehicle, *now, rng, out).is_some());
    let next = inbox.next_deadline(vehicle).unwrap();
    assert!(*now < next && next < *now + secs(1));
}

/// The group never gets the result. Someone on the path has that one packet's ack key, and answers it half a minute later.
#[test]
#[should_panic(expected = "the result was dropped")]
fn known_issue_4301_a_leaked_ack_key_forges_no_reply_after_ten_seconds() {
    let mut bench = Bench::new(1);
    let envelope = bench.sign(command(1, 5, b"unlock"));
    bench.offer(&envelope);
    bench.inbox.finish(b"done").unwrap();
    let Bench {
        group,
        vehicle,
        inbox,
        now,
        rng,
        ..
    } = &mut bench;
    let (out, mut forged) = (&mut [0; _], None);
    for second in 0..180 {
        *now += secs(1);
        let mut replies = Vec::from_iter(forged.take_if(|_| second == 150));
        while let Some(sent) = inbox.poll_transmit(vehicle, *now, rng, out) {
            match group.answer_inbox(&out[..sent.len], &envelope, *now) {
                Some((reply, _)) if second <= 120 => forged = Some(reply),
                Some(_) => {}
                None => replies.extend(
                    group
                        .receive(&out[..sent.len], *now)
                        .iter()
                        .map(|it| it.to_vec()),
                ),
            }
        }
        for reply in replies {
            inbox.receive(vehicle, None, *now, rng, &reply).unwrap();
        }
    }
    assert!(!inbox.is_idle(), "the result was dropped");
}
