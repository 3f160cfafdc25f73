//! One mailbox against a model that forgets nothing, through enough commands to pass its limits of 32 and 1,024.

use std::{collections::BTreeSet, time::Duration};

use keys::WallTime;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use server::{
    Request,
    mail::{self, Action, Cursor, MAX_PENDING, Refused, Sending, State},
};
use wire::CommandId;
use wrenfield_simulation::{Shape, SplitStep, World};

const TIMEOUT: Duration = Duration::from_secs(120);
const BRIEF: Duration = Duration::from_secs(3);
/// Longer than a run.
const DAY: Duration = Duration::from_secs(24 * 3600);
const IDS_KEPT: usize = 1024;

struct Known {
    first: Sending,
    is_brief: bool,
    /// Its place among all the sends that the mailbox may have kept.
    arrived: Option<usize>,
    is_accepted: bool,
    is_cancelled: bool,
    /// A later value of its setting, or an erasure, may have ended it.
    may_be_ended: bool,
}

struct Model {
    world: World,
    rng: ChaCha8Rng,
    commands: Vec<Known>,
    arrivals: usize,
    last_issued: WallTime,
    accepted: Vec<CommandId>,
    read_to: u64,
    /// The results that the feed has given or said that it missed, and those that were erased.
    accounted_for: BTreeSet<CommandId>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut world = World::new(seed, Shape::calm(3, 2, 1));
        world.take_commands();
        world.run_until_whole(TIMEOUT);
        world.push_reports(0, 1);
        world.run_until_acked(TIMEOUT);
        Self {
            world,
            rng: ChaCha8Rng::seed_from_u64(seed),
            commands: Vec::new(),
            arrivals: 0,
            last_issued: WallTime(0),
            accepted: Vec::new(),
            read_to: 0,
            accounted_for: BTreeSet::new(),
        }
    }

    fn look(&mut self) -> Vec<mail::Status> {
        self.world.act_on(0, Action::Look, None).commands
    }

    fn pending(&mut self) -> usize {
        self.look()
            .iter()
            .filter(|it| it.progress.state.is_pending())
            .count()
    }

    /// By a clock that may be two seconds out.
    fn sign(&mut self, id: Option<CommandId>, setting: &str, life: Duration) -> Sending {
        let heading = self.world.sign_command([], setting, b"", life).heading;
        let mut command = heading.with(b"go");
        command.id = id.unwrap_or(command.id);
        if self.rng.random_bool(0.1) {
            command.issued_ms = command.issued_ms - 2000 + self.rng.random_range(0..4000);
        }
        self.world.sign_as_given(command, [0])
    }

    fn make(&mut self, setting: &str) {
        let is_brief = self.rng.random_bool(0.05);
        let first = self.sign(None, setting, if is_brief { BRIEF } else { DAY });
        self.commands.push(Known {
            first: first.clone(),
            is_brief,
            arrived: None,
            is_accepted: false,
            is_cancelled: false,
            may_be_ended: false,
        });
        // The others stay on their way until they are repeated.
        if self.rng.random_bool(0.95) {
            self.submit(self.commands.len() - 1, first);
        }
    }

    fn submit(&mut self, nth: usize, sending: Sending) {
        let heading = sending.heading.clone();
        let answer = self
            .world
            .call_mailboxes(mail::Request::Send(sending.into()));
        let outcome = &answer.outcomes[0];
        let is_fair = match (outcome.refused, &self.commands[nth]) {
            (None, _) => true,
            (Some(Refused::Expired), known) => known.is_brief,
            (Some(Refused::TooOld), known) => {
                known.is_cancelled || known.arrived.is_some() || heading.issued <= self.last_issued
            }
            (Some(Refused::MailboxFull), _) => self.pending() >= MAX_PENDING / 2,
            _ => false,
        };
        assert!(is_fair, "{outcome:?}");
        if self.commands[nth].arrived.is_some() || outcome.commands.is_empty() {
            return;
        }
        self.last_issued = self.last_issued.max(heading.issued);
        self.arrivals += 1;
        if outcome.refused.is_none() {
            for it in self.commands.iter_mut().filter(|it| it.is_accepted) {
                it.may_be_ended |=
                    !heading.setting.is_empty() && it.first.heading.setting == heading.setting;
            }
            self.commands[nth].is_accepted = true;
            self.accepted.push(heading.id);
        }
        self.commands[nth].arrived = Some(self.arrivals);
    }

    /// Half are recent, and the rest of any age.
    fn pick(&mut self) -> usize {
        let count = self.commands.len();
        let from = if self.rng.random() {
            count.saturating_sub(8)
        } else {
            0
        };
        self.rng.random_range(from..count)
    }

    /// It is signed again only within the limits that the guide gives for a key.
    fn repeat(&mut self, nth: usize) {
        let known = &self.commands[nth];
        let (mut sending, setting) = (known.first.clone(), known.first.heading.setting.clone());
        let is_kept =
            setting.is_empty() || known.arrived.is_none_or(|it| self.arrivals - it < IDS_KEPT);
        if is_kept && !known.is_brief && self.rng.random_bool(0.8) {
            sending = self.sign(Some(sending.heading.id), &setting, DAY);
        }
        self.submit(nth, sending);
    }

    fn cancel(&mut self, nth: usize) {
        let caller = [None, Some("dispatch"), Some("another")][self.rng.random_range(0..3)];
        let known = &mut self.commands[nth];
        let request = mail::Request::Act {
            action: Action::Cancel,
            id: Some(known.first.heading.id),
            vehicles: vec![self.world.session_of(0)],
            only_from: caller.map(Into::into),
        };
        let has_succeeded = match self.world.call_mailboxes(request).outcomes[0].refused {
            None => true,
            // A rollout's cancel excuses this, until the command expires.
            Some(Refused::NoSuchCommand) => !known.is_brief || known.arrived.is_none(),
            Some(Refused::MayHaveArrived) if known.is_accepted => false,
            Some(other) => panic!("a cancel was refused: {other}"),
        };
        known.is_cancelled |= has_succeeded && caller != Some("another");
    }

    fn drive(&mut self) {
        self.world.run_until(TIMEOUT, |world| {
            world.check_mailbox(0);
            world.run_for(BRIEF);
            let commands = world.act_on(0, Action::Look, None).commands;
            let pending = commands.iter().find(|it| it.progress.state.is_pending());
            pending.map(|it| format!("{it:?} is pending"))
        });
        let handed = self.world.commands_handed_to(0);
        let mut accepted = self.accepted.iter();
        assert!(
            handed.iter().all(|id| accepted.any(|it| it == id)),
            "one came twice, out of turn, or unaccepted"
        );
        for it in &self.commands {
            let id = it.first.heading.id;
            match handed.contains(&id) {
                true => assert!(!it.is_cancelled, "{id} was both cancelled and done"),
                false => assert!(
                    !it.is_accepted || it.is_cancelled || it.is_brief || it.may_be_ended,
                    "{id} was dropped"
                ),
            }
        }
        if self.rng.random_bool(0.3) {
            self.world.wipe_inbox(0);
        }
    }

    fn read_the_feed(&mut self) {
        let cursor = Cursor::new(self.world.shard_of(0), self.read_to);
        let only_from = self.rng.random_bool(0.5).then(|| "dispatch".into());
        let page = self.world.call_mailboxes(mail::Request::Follow {
            gateway: None,
            cursor,
            only_from,
        });
        let commands = page.outcomes.iter().flat_map(|it| &it.commands);
        let results = commands.filter(|it| it.progress.result.is_some());
        self.accounted_for.extend(results.map(|it| it.heading.id));
        let done = self.world.commands_handed_to(0);
        let has_missed = done.iter().any(|it| !self.accounted_for.contains(it));
        assert_eq!(page.last_missed.is_some(), has_missed);
        self.accounted_for.extend(done);
        self.read_to = page.next[0].after;
    }

    fn operate(&mut self, request: Request) {
        self.world.command(request);
        self.world.run_until(TIMEOUT, |world| {
            (!world.has_done_all_commands()).then(|| "an operator's command is unfinished".into())
        });
    }

    /// A new key holds what is pending. That is then released, or erased with the results.
    fn replace_the_key(&mut self) {
        let Request::Register { vehicles, .. } = self.world.registration([0], true) else {
            panic!()
        };
        let (session, public_key, _) = vehicles[0];
        self.operate(Request::ReplaceKey {
            session,
            public_key,
        });
        if self.rng.random() {
            self.world.act_on(0, Action::Release, None);
            return;
        }
        let mut doomed = self.look();
        doomed.retain(|it| it.progress.result.is_some() || it.progress.state == State::Held);
        let last = doomed.iter().map(|it| it.progress.changed.0).max();
        self.operate(Request::Erase {
            session,
            below: 0,
            scope: directory::ErasureScope::All,
            mail_before: WallTime(last.unwrap_or(0) + 1),
        });
        assert!(
            self.look()
                .iter()
                .all(|it| it.progress.result.is_none() && it.progress.state != State::Held)
        );
        let doomed = BTreeSet::from_iter(doomed.iter().map(|it| it.heading.id));
        for it in &mut self.commands {
            it.may_be_ended |= doomed.contains(&it.first.heading.id);
        }
        self.accounted_for.extend(doomed);
    }

    fn split(&mut self) {
        let parent = self.world.shard_of(0);
        self.world.split(parent);
        assert!(self.world.run_until_step(parent, SplitStep::Done, TIMEOUT));
        self.world.run_until_whole(TIMEOUT);
    }
}

#[test]
fn a_mailbox_does_what_one_that_forgets_nothing_would_or_says_why_not() {
    for seed in 0..3 {
        println!("seed {seed}");
        let mut model = Model::new(seed);
        model.make("");
        for step in 1..=2800 {
            let nth = model.pick();
            match model.rng.random_range(0..1000) {
                _ if step % 900 == 0 => model.split(),
                0..3 => model.replace_the_key(),
                3..7 => model.read_the_feed(),
                7..22 => model.drive(),
                22..130 => model.cancel(nth),
                130..280 => model.repeat(nth),
                280..400 => model.make(""),
                400..450 => model.make("immobiliser"),
                _ => model.make("interval"),
            }
        }
        for nth in 0..100 {
            model.repeat(nth);
            model.cancel(nth + 100);
        }
        model.drive();
        model.read_the_feed();
        let done = model.world.commands_handed_to(0).len();
        assert!(done > 64 && model.arrivals - done > IDS_KEPT + 200);
    }
}
