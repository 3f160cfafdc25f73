//! Carries commands to trackers over MQTT, and their results back.
//!
//! A vehicle's topic *retains* the one command that it is to do now, and is emptied when there is none. So a tracker that
//! was away finds that command, and no queue of stale ones. Every step is safe to repeat: whenever anything may have
//! changed, the bridge asks the mailbox what is next, and has the topic say so.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::PathBuf,
    sync::{
        Arc, Mutex, PoisonError, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use api::{
    commands::{Base64, CommandId, Handled, MAX_VEHICLES_IN_A_CALL, Refused},
    gateway::Payload,
    relay::{Contents, Errand, Fetched, Receipt, Relayed},
};
use authority::Name;
use rumqttc::{Client, MqttOptions, Publish, QoS};
use serde::Serialize;
use wire::{Envelope, SessionId};

use super::{
    Message, Published, Rejects, TrustedRoot,
    deliveries::Deliveries,
    journal::Kept,
    mqtt::{self, MAX_UNACKNOWLEDGED, Topic},
    news::News,
    published::{Entry, Turn},
    relay_calls::RelayCalls,
    saver::session_of,
};
use crate::{commands::command::follow, group::Group, times};

const LOOK_FOR_CHANGES_EVERY: Duration = Duration::from_millis(50);
/// The feed says nothing of a vehicle that has been taken from this gateway, or of a new root.
const CHECK_ALL_EVERY: Duration = Duration::from_secs(600);
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct Relay {
    pub group: Group,
    pub root: TrustedRoot,
    pub commands: Topic,
    pub results: Topic,
    pub published: Published,
    pub rejects: Rejects,
    /// For a long backlog of results.
    pub folder: PathBuf,
}

/// What a vehicle's topic retains.
#[derive(Serialize)]
struct Shown {
    #[serde(flatten)]
    contents: Contents,
    #[serde(flatten)]
    turn: Turn,
}

/// What it knows while it runs.
struct Work {
    news: Deliveries,
    client: Weak<Client>,
    calls: RelayCalls,
    /// The results that it has yet to acknowledge, which it does once none is unsaved.
    in_hand: Vec<Publish>,
    unsaved: Vec<(SessionId, Receipt, Message)>,
    /// The topics that it has emptied of a command that had not ended, since the broker last answered.
    emptied: Vec<SessionId>,
    /// The mailboxes to ask.
    due: BTreeSet<SessionId>,
    /// What each topic was last given on this connection.
    shown: HashMap<SessionId, Option<CommandId>>,
    /// Only vehicles that the group knows, so the fleet bounds these.
    sessions: HashMap<Name, SessionId>,
}

impl Relay {
    /// Its threads run until the process ends. One that fails sets `stop`, once its error is in the channel.
    pub fn start(self, options: MqttOptions, stop: &Arc<AtomicBool>) -> Receiver<anyhow::Error> {
        let ((failures, failed), (teller, news)) =
            (mpsc::channel(), Deliveries::new(self.folder.clone()));
        let (mut group, filter) = (self.group.clone(), self.results.filter.clone());
        let changed = Arc::new(Mutex::new(BTreeSet::new()));
        let to_note = Arc::clone(&changed);
        spawn(stop, &failures, move |stop| {
            // A flood at QoS 0 must not keep the listener waiting, since publishing needs it.
            let tell = |news| match news {
                News::Message(it) if it.qos == QoS::AtMostOnce && teller.is_full() => Ok(()),
                _ => teller.tell(news),
            };
            mqtt::listen(options, &filter, None, tell, stop)
        });
        spawn(stop, &failures, move |stop| {
            follow(&mut group, stop, |page| {
                let mut changed = to_note.lock().unwrap_or_else(PoisonError::into_inner);
                changed.extend(page.iter().map(|it| it.session));
            })
        });
        spawn(stop, &failures, move |stop| self.run(news, &changed, stop));
        failed
    }

    fn run(
        mut self,
        news: Deliveries,
        changed: &Mutex<BTreeSet<SessionId>>,
        stop: &AtomicBool,
    ) -> anyhow::Result<()> {
        let (client, in_hand, unsaved, emptied, due, shown, sessions) = Default::default();
        let mut work = Work {
            news,
            client,
            calls: RelayCalls::new(),
            in_hand,
            unsaved,
            emptied,
            due,
            shown,
            sessions,
        };
        let (mut checked_at, mut is_busy) = (Instant::now(), false);
        // Results may have queued up at the broker, and each look-up would ask every site.
        let named = |it| Some((self.published.name_of(it)?.parse().ok()?, it));
        (work.sessions).extend(self.published.sessions().filter_map(named));
        while !stop.load(Relaxed) {
            let wait = LOOK_FOR_CHANGES_EVERY * u32::from(!is_busy);
            work.news.check()?;
            let has_room = work.in_hand.len().max(work.unsaved.len()) < MAX_UNACKNOWLEDGED;
            thread::sleep(wait * u32::from(!has_room));
            match has_room.then(|| work.news.next(wait).ok()).flatten() {
                // The broker may have lost what it was given, or have gone back to an earlier save.
                Some(News::Connected(_, client)) => {
                    work.client = client;
                    work.in_hand.clear();
                    work.shown.clear();
                    work.due.extend(self.published.sessions());
                }
                Some(News::Message(first)) => {
                    let batch = work.news.batch_from(first);
                    self.take_results(batch, &mut work)?;
                }
                Some(News::CaughtUp) | None => {}
            }
            work.due.extend(std::mem::take(
                &mut *changed.lock().unwrap_or_else(PoisonError::into_inner),
            ));
            if checked_at.elapsed() > CHECK_ALL_EVERY {
                let directory = self.group.insist(api::Client::directory)?;
                self.root.follow(directory.handshake_key)?;
                // Each is published again, in case the vehicle's last gateway has emptied its topic since.
                (work.due).extend(
                    work.shown
                        .drain()
                        .filter_map(|(session, id)| id.map(|_| session)),
                );
                checked_at = Instant::now();
            }
            is_busy = self.save_results(&mut work)?;
            // Without a broker it fetches nothing, so those commands can still be cancelled.
            if work.client.strong_count() > 0 {
                let sessions = work.due.extract_if(.., |it| work.calls.may_call(*it));
                let errands = sessions.take(MAX_VEHICLES_IN_A_CALL).map(|it| (it, None));
                let errands = BTreeMap::from_iter(errands);
                is_busy |= !errands.is_empty();
                self.exchange(errands, &mut work)?;
            }
            let mut emptied = std::mem::take(&mut work.emptied);
            emptied.retain(|it| work.shown.get(it) == Some(&None));
            if !emptied.is_empty() && work.news.await_broker(&work.client, stop) {
                emptied.iter().for_each(|it| self.published.withdraw(*it));
                self.published.sync()?;
            }
        }
        Ok(())
    }

    fn take_results(&mut self, batch: Vec<Publish>, work: &mut Work) -> anyhow::Result<()> {
        for mut publish in batch {
            let (topic, payload) = (
                publish.topic.clone(),
                Payload(std::mem::take(&mut publish.payload)),
            );
            let message = self.results.message(&Kept { topic, payload }, None);
            match self.receipt_in(&message, work)? {
                Ok((session, receipt)) => work.unsaved.push((session, receipt, message)),
                Err(why) => self.rejects.add(&message, why),
            }
            work.in_hand.push(publish);
        }
        Ok(())
    }

    /// Tries the next result of each vehicle whose shard may answer. Says whether there was any.
    fn save_results(&mut self, work: &mut Work) -> anyhow::Result<bool> {
        let mut errands = BTreeMap::new();
        let ready = BTreeSet::from_iter(
            work.unsaved
                .iter()
                .map(|it| it.0)
                .filter(|it| work.calls.may_call(*it)),
        );
        for (session, receipt, _) in work.unsaved.iter().filter(|it| ready.contains(&it.0)) {
            if errands.len() < MAX_VEHICLES_IN_A_CALL {
                errands
                    .entry(*session)
                    .or_insert_with(|| Some(receipt.clone()));
            }
        }
        let mut answers = self.exchange(errands, work)?;
        work.unsaved.retain(|(session, _, message)| {
            let why = match answers.remove(session) {
                None => return true,
                Some(None) => return false,
                Some(Some(Refused::NoSuchCommand)) => {
                    "the vehicle's mailbox has offered no such command, or has it as rejected"
                }
                Some(Some(Refused::VehicleRevoked)) => "the vehicle is revoked",
                Some(Some(Refused::NoRoom)) => {
                    "its shard has no room for a late result; publish it again later"
                }
                Some(Some(_)) => "the vehicle has not been given to this gateway",
            };
            self.rejects.add(message, why);
            false
        });
        self.rejects.sync()?;
        if work.unsaved.is_empty() {
            let in_hand = std::mem::take(&mut work.in_hand);
            work.news.acknowledge(&work.client, &in_hand);
        }
        Ok(!ready.is_empty())
    }

    fn receipt_in(
        &mut self,
        message: &Message,
        work: &mut Work,
    ) -> anyhow::Result<Result<(SessionId, Receipt), &'static str>> {
        let read = || {
            let receipt: Receipt = serde_json::from_slice(&message.payload).map_err(|_| {
                r#"it is not like {"id": "32 hex digits", "outcome": "done", "result": "base64"}"#
            })?;
            receipt.check()?;
            Ok((message.vehicle.clone()?, receipt))
        };
        let (name, mut receipt) = match read() {
            Ok(read) => read,
            Err(why) => return Ok(Err(why)),
        };
        let session = match work.sessions.get(&name) {
            Some(&session) => Ok(session),
            None => self.group.insist(|server| session_of(&name, server))?,
        };
        Ok(session.map(|session| {
            work.sessions.insert(name, session);
            let known = self.published.find(session, receipt.id);
            receipt.digest = known.map(|it| it.digest.clone());
            (session, receipt)
        }))
    }

    /// Saves the receipts, and has each vehicle's topic show what is next. Gives those that were answered, with any refusal.
    fn exchange(
        &mut self,
        receipts: BTreeMap<SessionId, Option<Receipt>>,
        work: &mut Work,
    ) -> anyhow::Result<HashMap<SessionId, Option<Refused>>> {
        let errand = |(session, receipt)| Errand {
            session,
            receipt,
            fetch: true,
        };
        let mut answered = HashMap::new();
        for (errands, answer) in
            (work.calls).make(&mut self.group, receipts.into_iter().map(errand))?
        {
            let Some(answer) = answer else {
                let fetches = errands.iter().filter(|it| it.receipt.is_none());
                work.due.extend(fetches.map(|it| it.session));
                continue;
            };
            answered.extend(errands.iter().map(|it| (it.session, None)));
            answered.extend(
                answer
                    .refused
                    .iter()
                    .map(|it| (it.session, Some(it.reason))),
            );
            self.follow(errands, answer, work)?;
        }
        Ok(answered)
    }

    fn follow(
        &mut self,
        errands: Vec<Errand>,
        answer: Relayed,
        work: &mut Work,
    ) -> anyhow::Result<()> {
        let refused =
            HashMap::<_, _>::from_iter(answer.refused.iter().map(|it| (it.session, it.reason)));
        let mut fetched =
            HashMap::<_, _>::from_iter(answer.commands.into_iter().map(|it| (it.session, it)));
        let (mut to_show, mut rejections) = (Vec::new(), Vec::new());
        for Errand {
            session, receipt, ..
        } in errands
        {
            if receipt.is_some() && refused.contains_key(&session) {
                work.due.insert(session);
                continue;
            } else if let Some(receipt) = receipt.filter(|it| it.outcome != Handled::Received) {
                self.published.end(session, receipt.id);
            }
            // Its topic is now another gateway's.
            if refused.get(&session) == Some(&Refused::NotGiven)
                && !self.published.may_be_on_offer(session)
            {
                continue;
            }
            let mut next = None;
            if let Some(fetched) = fetched.remove(&session) {
                match self.admit(&fetched, work) {
                    Ok(shown) => next = Some(shown),
                    // The tracker may have it, and our clock may be fast. So the mailbox is left to end it.
                    Err(Handled::Expired)
                        if self.published.find(session, fetched.command.id).is_some() => {}
                    Err(outcome) => rejections.push(rejection(fetched, outcome)),
                }
            }
            to_show.push((session, next));
        }
        self.published.sync()?;
        (to_show.into_iter()).try_for_each(|(session, next)| self.show(session, next, work))?;
        if !rejections.is_empty() {
            for (errands, answer) in work.calls.make(&mut self.group, rejections)? {
                // Those would be fetched again at once.
                thread::sleep(
                    RETRY_AFTER * u32::from(answer.is_some_and(|it| !it.refused.is_empty())),
                );
                work.due.extend(errands.iter().map(|it| it.session));
            }
        }
        Ok(())
    }

    /// It believes only the envelope, and a name that the signed session was made from.
    fn admit(&mut self, fetched: &Fetched, work: &mut Work) -> Result<Shown, Handled> {
        let session = fetched.session;
        let envelope = Envelope::parse(&fetched.envelope.0).ok();
        let envelope = envelope.filter(|it| it.verify(session, &self.root.key).is_ok());
        let name = fetched.name.as_ref().and_then(|it| it.parse::<Name>().ok());
        let name = name.filter(|it| session.is_named(it.as_str()));
        let (envelope, name) = envelope.zip(name).ok_or(Handled::Untrusted)?;
        let contents = Contents::from(&envelope);
        if contents.expires_ms <= times::now().0 {
            return Err(Handled::Expired);
        }
        let entry = Entry {
            session,
            name: name.as_str().into(),
            id: contents.id,
            digest: Base64(envelope.receipt_digest().to_vec().into()),
            expires_ms: contents.expires_ms,
            has_ended: false,
            is_withdrawn: false,
            turn: None,
        };
        work.sessions.insert(name, session);
        let turn = self.published.admit(entry).ok_or(Handled::Repeat)?;
        Ok(Shown { contents, turn })
    }

    /// If the connection goes first, the next one shows everything again.
    fn show(&self, session: SessionId, next: Option<Shown>, work: &mut Work) -> anyhow::Result<()> {
        let id = next.as_ref().map(|it| it.contents.id);
        if let Some(name) = self.published.name_of(session)
            && work.client.strong_count() > 0
            && work.shown.insert(session, id) != Some(id)
        {
            let payload = next.as_ref().map(serde_json::to_vec).transpose()?;
            let (topic, payload) = (self.commands.of(name), payload.unwrap_or_default());
            if id.is_none() && self.published.may_be_on_offer(session) {
                work.emptied.push(session);
            }
            work.news.send(&work.client, |it| {
                Ok(it.try_publish(&topic, QoS::AtLeastOnce, true, &payload[..])?)
            });
        }
        Ok(())
    }
}

/// As a vehicle's, it has no digest, which a forged command would not match.
fn rejection(fetched: Fetched, outcome: Handled) -> Errand {
    Errand {
        session: fetched.session,
        receipt: Some(Receipt {
            id: fetched.command.id,
            outcome,
            result: None,
            digest: None,
        }),
        fetch: false,
    }
}

fn spawn(
    stop: &Arc<AtomicBool>,
    failures: &Sender<anyhow::Error>,
    job: impl FnOnce(&AtomicBool) -> anyhow::Result<()> + Send + 'static,
) {
    let (stop, failures) = (Arc::clone(stop), failures.clone());
    thread::spawn(move || {
        if let Err(error) = job(&stop)
            && !stop.load(Relaxed)
        {
            failures.send(error.context("cannot carry commands")).ok();
            stop.store(true, Relaxed);
        }
    });
}
