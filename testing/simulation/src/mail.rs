//! Commands to vehicles: a sender who repeats each call until it is answered, vehicles that carry them out, and a judge.
//!
//! The judge holds every answer, and every command that a vehicle hands over, to the promises in `docs/commands.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use directory::{Credential, Identity, Signed};
use keys::WallTime;
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use server::{
    Answer, Refusal, Request,
    mail::{self, Action, Cursor, Outcome, Sender, Sending, State},
};
use vehicle::{Inbox, MemoryStore};
use wire::{Command, CommandId, Handled, RootKey, SessionId};

use crate::{World, event_queue::ms, operator::Purpose, world::FOUNDED};

const SENDER: &str = "dispatch";
const REPEAT_AFTER: Duration = ms(500);
/// Fewer than a mailbox remembers.
const MAX_A_VEHICLE: usize = 30;
const DELIVERED_WITHIN: Duration = Duration::from_secs(90);

pub(crate) fn boot(store: MemoryStore, session: SessionId) -> Box<Inbox<MemoryStore>> {
    let Ok(inbox) = Inbox::open(store, session);
    Box::new(inbox)
}

pub(crate) struct Post {
    /// Its own, so that a seed draws the same faults with commands as without.
    rng: ChaCha8Rng,
    key: RootKey,
    /// The calls that have yet to be answered, and when to repeat each.
    calls: BTreeMap<u64, (mail::Request, Duration)>,
    calls_made: u64,
    letters: BTreeMap<(SessionId, CommandId), Letter>,
    /// Each vehicle's, in the order that it first handed them over.
    handed: BTreeMap<SessionId, Vec<CommandId>>,
    cursors: BTreeSet<Cursor>,
    are_finished: bool,
    has_forgeries: bool,
}

/// All that is known of one command for one vehicle.
#[derive(Debug)]
struct Letter {
    payload: Vec<u8>,
    first_sent: Duration,
    /// When an answer first showed it in the mailbox.
    accepted: Option<Duration>,
    /// The state in which an answer has said that it ended.
    ended: Option<State>,
    followed: Option<State>,
    /// The date that an answer has given its result.
    done_at: Option<WallTime>,
    /// Likewise for its hold.
    held_at: Option<WallTime>,
    is_finished: bool,
}

/// No two vehicles give the same, so a search for its bytes can tell whose it is.
fn result_of(session: SessionId, payload: &[u8]) -> Vec<u8> {
    let bytes = payload.iter().rev().take(wire::MAX_RESULT_BYTES);
    let mask = session.0.to_le_bytes().into_iter().cycle();
    bytes.zip(mask).map(|(byte, mask)| byte ^ mask).collect()
}

fn was_never_offered(state: State) -> bool {
    use State::{Cancelled, Expired, Replaced, Revoked};
    matches!(state, Cancelled | Expired | Replaced | Revoked)
}

impl World {
    fn post(&mut self) -> &mut Post {
        self.post.as_mut().expect("the world takes commands")
    }

    /// Gives every vehicle an inbox, and the group a sender.
    pub fn take_commands(&mut self) {
        self.post = Some(Box::new(Post {
            rng: ChaCha8Rng::seed_from_u64(self.founding.group),
            key: RootKey::from_seed(&[56; 32]),
            calls: BTreeMap::new(),
            calls_made: 0,
            letters: BTreeMap::new(),
            handed: BTreeMap::new(),
            cursors: BTreeSet::new(),
            are_finished: true,
            has_forgeries: false,
        }));
        self.publish_sender(false);
        self.give_inboxes();
    }

    /// A new site brings more vehicles.
    fn give_inboxes(&mut self) {
        for van in self.fleet.iter_mut().filter(|it| it.inbox.is_none()) {
            van.inbox = Some(boot(MemoryStore::default(), van.vehicle.session()));
        }
    }

    /// Has the present root sign the sender's record.
    pub fn publish_sender(&mut self, revoked: bool) {
        let record = Credential {
            holder: Identity::Sender(SENDER.into()),
            serial: 0,
            key: self.post().key.public(),
            root: 0,
            revoked,
            limits: None,
        };
        let record = Signed::new(record, self.founding.group, &self.root);
        self.command(Request::Credentials(vec![record].into()));
    }

    /// Whether applications finish their commands, or keep them open.
    pub fn finish_commands(&mut self, are_finished: bool) {
        self.post().are_finished = are_finished;
    }

    /// The test is going to alter commands after they are signed, so vehicles may reject them.
    pub fn expect_forgeries(&mut self) {
        self.post().has_forgeries = true;
    }

    /// Signs a new command, and tells the judge of it.
    pub fn sign_command(
        &mut self,
        vehicles: impl IntoIterator<Item = usize>,
        setting: &str,
        payload: &[u8],
        life: Duration,
    ) -> Sending {
        let (id, date) = (CommandId(self.post().rng.random()), FOUNDED + self.now());
        let command = Command {
            id,
            issued_ms: date.as_millis() as u64,
            expires_ms: (date + life).as_millis() as u64,
            setting,
            payload,
        };
        self.sign_as_given(command, vehicles)
    }

    /// Likewise for any command, which may have been signed before.
    pub fn sign_as_given(
        &mut self,
        command: Command<'_>,
        vehicles: impl IntoIterator<Item = usize>,
    ) -> Sending {
        let sessions = Vec::from_iter(vehicles.into_iter().map(|it| self.session_of(it)));
        let (now, post) = (self.now(), self.post());
        let sender = Sender {
            name: SENDER.into(),
            serial: 0,
            key: post.key.public(),
        };
        let mut sending = Sending::new(&command, sender);
        for session in sessions {
            let signature = post.key.sign_command(&command.digest(), session);
            sending.vehicles.push((session, signature));
            let letter = Letter {
                payload: command.payload.into(),
                first_sent: now,
                accepted: None,
                ended: None,
                followed: None,
                done_at: None,
                held_at: None,
                is_finished: false,
            };
            post.letters.entry((session, command.id)).or_insert(letter);
        }
        sending
    }

    /// Repeats the call until it is answered.
    pub fn call_mailboxes(&mut self, request: mail::Request) -> mail::Answer {
        let until = self.now() + DELIVERED_WITHIN;
        loop {
            match self.answer_to(Request::Mail(request.clone())) {
                Ok(Answer::Mail(answer)) => {
                    answer.outcomes.iter().for_each(|it| self.judge_outcome(it));
                    return answer;
                }
                Err(refusal) if refusal.is_transient() && self.now() < until => {
                    self.run_for(REPEAT_AFTER)
                }
                other => panic!("{request:?} got {other:?}"),
            }
        }
    }

    /// Does this to one of a vehicle's commands, or to all.
    pub fn act_on(&mut self, vehicle: usize, action: Action, id: Option<CommandId>) -> Outcome {
        let request = mail::Request::Act {
            action,
            id,
            vehicles: vec![self.session_of(vehicle)],
            only_from: None,
        };
        self.call_mailboxes(request).outcomes.remove(0)
    }

    /// In the order that the vehicle first handed them over.
    pub fn commands_handed_to(&mut self, vehicle: usize) -> Vec<CommandId> {
        let session = self.session_of(vehicle);
        let handed = self.post().handed.get(&session);
        handed.cloned().unwrap_or_default()
    }

    /// As a new tracker would, it forgets all that it has done.
    pub fn wipe_inbox(&mut self, vehicle: usize) {
        self.fleet[vehicle].inbox = None;
        self.give_inboxes();
    }

    /// As a parked vehicle does.
    pub fn check_mailbox(&mut self, vehicle: usize) {
        (self.fleet[vehicle].inbox.iter_mut()).for_each(|it| it.check());
        self.transmit(vehicle);
    }

    /// Those of the session's results that answers have shown, each with its date.
    pub(crate) fn results_of(&self, session: SessionId) -> Vec<(WallTime, Vec<u8>)> {
        let letters = self.post.iter().flat_map(|it| &it.letters);
        let its = letters.filter(|(key, _)| key.0 == session);
        its.filter_map(|(_, it)| Some((it.done_at?, result_of(session, &it.payload))))
            .collect()
    }

    /// Likewise, the payloads of those commands, unless another vehicle was sent the same.
    pub(crate) fn done_payloads_of(&self, session: SessionId) -> Vec<(WallTime, Vec<u8>)> {
        let letters = || self.post.iter().flat_map(|it| &it.letters);
        let is_shared = |ours: &Letter| {
            letters().any(|(key, it)| key.0 != session && it.payload == ours.payload)
        };
        let its = letters().filter(|(key, it)| key.0 == session && !is_shared(it));
        its.filter_map(|(_, it)| Some((it.done_at?, it.payload.clone())))
            .collect()
    }

    /// Just after the last of those, and of its holds. That is what `erase` gives.
    pub(crate) fn end_of_erasable_mail(&self, session: SessionId) -> WallTime {
        let letters = self.post.iter().flat_map(|it| &it.letters);
        let its = letters.filter(|(key, _)| key.0 == session);
        let last = its.filter_map(|(_, it)| it.done_at.max(it.held_at)).max();
        WallTime(last.unwrap_or_default().0 + 1)
    }

    /// A restore may have lost any acceptance, cancellation or result.
    pub(crate) fn allow_for_lost_mail(&mut self) {
        // A vehicle may then give a result again.
        self.erased.results.clear();
        if let Some(post) = &mut self.post {
            post.calls.clear();
            for letter in post.letters.values_mut() {
                (letter.accepted, letter.ended, letter.done_at) = (None, None, None);
            }
        }
    }

    /// Sends a command to a few vehicles, or cancels one.
    pub(crate) fn post_at_random(&mut self) {
        let (count, now) = (self.fleet.len(), self.now());
        let sessions = Vec::from_iter((0..count).map(|it| self.session_of(it)));
        let Some(post) = self.post.as_deref_mut().filter(|it| it.calls.len() < 8) else {
            return;
        };
        let recent = (post.letters.iter()).filter(|(_, it)| now < it.first_sent + ms(4000));
        let request = match recent.choose(&mut post.rng) {
            Some((&(session, id), _)) if post.rng.random_bool(0.3) => mail::Request::Act {
                action: [Action::Cancel, Action::Abandon][usize::from(post.rng.random_bool(0.2))],
                id: Some(id),
                vehicles: vec![session],
                only_from: None,
            },
            _ => {
                let has_room = |nth: &usize| {
                    let its = post.letters.keys().filter(|it| it.0 == sessions[*nth]);
                    its.count() < MAX_A_VEHICLE
                };
                let (rng, roomy) = (&mut post.rng, Vec::from_iter((0..count).filter(has_room)));
                let how_many = rng.random_range(1..=4);
                let vehicles = roomy.into_iter().choose_multiple(rng, how_many);
                let setting = ["", "", "interval"][rng.random_range(0..3)];
                let length = [0, 9, 300, 1024][rng.random_range(0..4)];
                let payload = Vec::from_iter(rng.random_iter().take(length));
                let life = ms([3_000, 3_600_000, 3_600_000][rng.random_range(0..3)]);
                if vehicles.is_empty() {
                    return;
                }
                mail::Request::Send(self.sign_command(vehicles, setting, &payload, life).into())
            }
        };
        let post = self.post();
        post.calls_made += 1;
        post.calls.insert(post.calls_made, (request, now));
    }

    /// Call in each of the operator's rounds.
    pub(crate) fn work_the_post(&mut self) {
        let now = self.now();
        let Some(post) = self.post.as_deref_mut() else {
            return;
        };
        let due = post.calls.iter_mut().filter(|(_, it)| it.1 <= now);
        let due = Vec::from_iter(due.map(|(&number, (request, repeat_at))| {
            *repeat_at = now + REPEAT_AFTER;
            (number, request.clone())
        }));
        self.give_inboxes();
        for (number, request) in due {
            self.ask(Request::Mail(request), Purpose::Mail(number));
        }
        for index in 0..self.fleet.len() {
            let (van, post) = (&mut self.fleet[index], self.post.as_deref_mut());
            if let (Some(inbox), Some(post)) = (&mut van.inbox, post)
                && let Some(command) = inbox.command().map(|it| it.command)
                && post.are_finished
                && post.rng.random_bool(0.3)
            {
                let (key, result) = (
                    (van.vehicle.session(), command.id),
                    result_of(van.vehicle.session(), command.payload),
                );
                inbox.finish(&result).expect("memory does not fail");
                post.letters
                    .get_mut(&key)
                    .expect("it was judged")
                    .is_finished = true;
                self.transmit(index);
            }
        }
    }

    pub(crate) fn on_mail_answer(&mut self, number: u64, answer: Result<Answer, Refusal>) {
        if let Ok(Answer::Mail(answer)) = answer {
            answer.outcomes.iter().for_each(|it| self.judge_outcome(it));
            self.post().calls.remove(&number);
        }
    }

    /// Call whenever a vehicle may have a new command.
    pub(crate) fn judge_inbox(&mut self, index: usize) {
        let van = &self.fleet[index];
        let (Some(received), Some(post)) = (
            van.inbox.as_ref().and_then(|it| it.command()),
            self.post.as_deref_mut(),
        ) else {
            return;
        };
        let (session, id) = (van.vehicle.session(), received.command.id);
        let letter = post.letters.get(&(session, id));
        let letter = letter.unwrap_or_else(|| panic!("{session} has {id}, which is not for it"));
        assert!(letter.payload == received.command.payload && received.sender == SENDER);
        assert!(!letter.is_finished, "{session} has {id} after finishing it");
        assert!(
            !letter.ended.is_some_and(was_never_offered),
            "{session} has {id}, which was {:?}",
            letter.ended
        );
        let handed = post.handed.entry(session).or_default();
        if handed.last() != Some(&id) {
            for earlier in &*handed {
                let other = &post.letters[&(session, *earlier)];
                assert!(
                    other.is_finished,
                    "{session} has dropped {earlier} for {id}"
                );
                assert!(
                    letter.accepted.is_none_or(|at| at >= other.first_sent),
                    "{session} had {earlier} before {id}, which was accepted first"
                );
            }
            handed.push(id);
        }
    }

    fn judge_outcome(
        &mut self,
        Outcome {
            session, commands, ..
        }: &Outcome,
    ) {
        let may_be_erased =
            (0..3).any(|it| it < self.fleet.len() && self.session_of(it) == *session);
        let (now, post) = (self.now(), self.post());
        for mail::Status { heading, progress } in commands {
            let (mut id, state) = (heading.id, progress.state);
            // A lost command's result has the inverse of its id, if another command has taken that.
            if heading.sender.name.is_empty() && !post.letters.contains_key(&(*session, id)) {
                id = CommandId(id.0.map(|it| !it));
            }
            let letter = post.letters.get_mut(&(*session, id)).expect("it was sent");
            let was_handed = (post.handed.get(session)).is_some_and(|it| it.contains(&id));
            letter.accepted.get_or_insert(now);
            if state == State::Held {
                letter.held_at = Some(progress.changed);
            }
            let is_true = match state {
                State::Received => was_handed,
                State::Done => {
                    let result = result_of(*session, &letter.payload);
                    if progress.result.is_some() {
                        letter.done_at = Some(progress.changed);
                    }
                    letter.is_finished
                        && (progress.result.as_ref()).map_or(may_be_erased, |it| *it == result)
                }
                State::Rejected if post.has_forgeries => !was_handed,
                State::Rejected => progress.handled == Some(Handled::Repeat) && letter.is_finished,
                _ => !(was_never_offered(state) && was_handed),
            };
            assert!(
                is_true,
                "{id} for {session} is said to be {progress:?}: {letter:?}"
            );
            if !state.is_pending() && state != State::Abandoned && id == heading.id {
                let ended = *letter.ended.get_or_insert(state);
                assert_eq!(ended, state, "{id} for {session} has ended twice");
            }
        }
    }

    /// Runs until every command that was accepted has ended, and the feed has said how. Returns how many are done.
    /// With `releases`, an operator releases whatever is held.
    pub fn audit_commands(&mut self, releases: bool) -> u64 {
        if self.post.is_none() {
            return 0;
        }
        self.run_until(DELIVERED_WITHIN, |world| {
            let call = world.post().calls.values().next();
            call.map(|it| format!("{it:?} has no answer"))
        });
        let mut states = BTreeMap::new();
        for index in 0..self.fleet.len() {
            if releases {
                self.act_on(index, Action::Release, None);
            }
            self.run_until(DELIVERED_WITHIN, |world| {
                let Outcome {
                    session, commands, ..
                } = world.act_on(index, Action::Look, None);
                states.extend(
                    commands
                        .iter()
                        .map(|it| ((session, it.heading.id), it.progress.state)),
                );
                // One that met slow clocks ends that much later. It is past its date, so it is not offered meanwhile.
                let date = WallTime::from_unix(FOUNDED + world.now());
                let may_linger = |it: &mail::Status| {
                    it.heading.expires < date && world.promises.have_clocks_been_slow()
                };
                let pending =
                    (commands.iter()).find(|it| it.progress.state.is_pending() && !may_linger(it));
                let is_busy = (world.fleet[index].inbox.iter())
                    .any(|it| !it.is_idle() || it.command().is_some());
                if world.revoked.contains(&index) || pending.is_none() && !is_busy {
                    return None;
                }
                pending.inspect(|_| world.check_mailbox(index));
                Some(format!("{session} is still busy, or has {pending:?}"))
            });
        }
        self.follow_commands();
        for (key, letter) in &self.post().letters {
            let state = states.get(key);
            assert!(
                state.is_some() || letter.accepted.is_none(),
                "{key:?} was accepted, and is lost"
            );
            let is_final = |it: &&State| !it.is_pending() && **it != State::Abandoned;
            assert!(
                state
                    .filter(is_final)
                    .is_none_or(|it| letter.followed == Some(*it)),
                "the feed has not said that {key:?} is {state:?}: {letter:?}"
            );
        }
        states.values().filter(|it| **it == State::Done).count() as u64
    }

    /// Reads the feed of commands on from where it was, to its end.
    fn follow_commands(&mut self) {
        let roots = Vec::from_iter(self.directory().layout.roots());
        let cursors = &mut self.post().cursors;
        for shard in roots {
            if !cursors.iter().any(|it| it.shard.prefix() == shard.prefix()) {
                cursors.insert(Cursor::new(shard, 0));
            }
        }
        let mut unread = Vec::from_iter(std::mem::take(cursors));
        while let Some(cursor) = unread.pop() {
            let only_from = None;
            let page = self.call_mailboxes(mail::Request::Follow {
                cursor,
                only_from,
                gateway: None,
            });
            let post = self.post();
            for Outcome {
                session, commands, ..
            } in page.outcomes
            {
                let letter = post.letters.get_mut(&(session, commands[0].heading.id));
                letter.expect("it was judged").followed = Some(commands[0].progress.state);
            }
            match page.next == [cursor] {
                true => _ = post.cursors.insert(cursor),
                false => unread.extend(page.next),
            }
        }
    }
}
