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
    relay::{Contents, Errand, Errands, Fetched, Receipt},
};
use authority::Name;
use rumqttc::{Client, MqttOptions, Publish, QoS};
use serde::Serialize;
use wire::{Envelope, SessionId};

use super::{
    Message, Published, Rejects, TrustedRoot,
    deliveries::Deliveries,
    journal::Kept,
    mqtt::{self, Topic},
    news::News,
    published::{Entry, Turn},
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
        let (client, due, shown, sessions) = Default::default();
        let mut work = Work {
            news,
            client,
            due,
            shown,
            sessions,
        };
        let mut checked_at = Instant::now();
        // Results may have queued up at the broker, and each look-up would ask every site.
        let named = |it| Some((self.published.name_of(it)?.parse().ok()?, it));
        (work.sessions).extend(self.published.sessions().filter_map(named));
        while !stop.load(Relaxed) {
            let can_go_on = !work.due.is_empty() && work.client.strong_count() > 0;
            let wait = LOOK_FOR_CHANGES_EVERY * u32::from(!can_go_on);
            work.news.check()?;
            match work.news.next(wait).ok() {
                // The broker may have lost what it was given, or have gone back to an earlier save.
                Some(News::Connected(_, client)) => {
                    work.client = client;
                    work.shown.clear();
                    work.due.extend(self.published.sessions());
                }
                Some(News::Message(first)) => {
                    let batch = work.news.batch_from(first);
                    self.save_results(&batch, &mut work)?;
                    work.news.acknowledge(&work.client, &batch);
                }
                Some(News::CaughtUp) | None => {}
            }
            work.due.extend(std::mem::take(
                &mut *changed.lock().unwrap_or_else(PoisonError::into_inner),
            ));
            if checked_at.elapsed() > CHECK_ALL_EVERY {
                let directory = self.group.insist(api::Client::directory)?;
                self.root.follow(directory.handshake_key)?;
                work.shown.retain(|_, it| it.is_some());
                work.due.extend(work.shown.keys());
                checked_at = Instant::now();
            }
            // Without a broker it fetches nothing, so those commands can still be cancelled.
            if work.client.strong_count() > 0 {
                let sessions = std::iter::from_fn(|| work.due.pop_first());
                let errands = sessions
                    .take(MAX_VEHICLES_IN_A_CALL)
                    .map(|it| (it, None))
                    .collect();
                self.exchange(errands, &mut work)?;
            }
        }
        Ok(())
    }

    /// Once this returns, each is saved or set aside.
    fn save_results(&mut self, batch: &[Publish], work: &mut Work) -> anyhow::Result<()> {
        let mut unsaved = Vec::new();
        for publish in batch {
            let (topic, payload) = (publish.topic.clone(), Payload(publish.payload.clone()));
            let message = self.results.message(&Kept { topic, payload }, None);
            match self.receipt_in(&message, work)? {
                Ok((session, receipt)) => unsaved.push((session, receipt, message)),
                Err(why) => self.rejects.add(&message, why),
            }
        }
        while !unsaved.is_empty() {
            let mut errands = BTreeMap::new();
            let sent = Vec::from_iter(unsaved.extract_if(.., |(session, receipt, _)| {
                let fits = errands.len() < MAX_VEHICLES_IN_A_CALL && !errands.contains_key(session);
                errands.extend(fits.then(|| (*session, Some(receipt.clone()))));
                fits
            }));
            let refused = self.exchange(errands, work)?;
            for (session, _, message) in sent {
                let why = match refused.get(&session) {
                    None => continue,
                    Some(Refused::NoSuchCommand) => {
                        "the vehicle's mailbox has offered no such command"
                    }
                    Some(Refused::VehicleRevoked) => "the vehicle is revoked",
                    Some(Refused::NoRoom) => {
                        "its shard has no room for a late result; publish it again later"
                    }
                    Some(_) => "the vehicle has not been given to this gateway",
                };
                self.rejects.add(&message, why);
            }
        }
        self.rejects.sync()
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

    /// Saves the receipts, and has each vehicle's topic show what is next. Gives the refusals.
    fn exchange(
        &mut self,
        receipts: BTreeMap<SessionId, Option<Receipt>>,
        work: &mut Work,
    ) -> anyhow::Result<HashMap<SessionId, Refused>> {
        if receipts.is_empty() {
            return Ok(HashMap::new());
        }
        let errand = |(session, receipt)| Errand {
            session,
            receipt,
            fetch: true,
        };
        let errands = Errands {
            vehicles: receipts.into_iter().map(errand).collect(),
        };
        let answer = self.group.insist(|server| server.relay(&errands))?;
        let refused = HashMap::from_iter(answer.refused.iter().map(|it| (it.session, it.reason)));
        let mut fetched =
            HashMap::<_, _>::from_iter(answer.commands.into_iter().map(|it| (it.session, it)));
        let (mut to_show, mut rejections) = (Vec::new(), Vec::new());
        for Errand {
            session, receipt, ..
        } in errands.vehicles
        {
            if receipt.is_some() && refused.contains_key(&session) {
                work.due.insert(session);
                continue;
            } else if let Some(receipt) = receipt.filter(|it| it.outcome != Handled::Received) {
                self.published.end(session, receipt.id);
            }
            let mut next = None;
            if let Some(fetched) = fetched.remove(&session) {
                match self.admit(&fetched, work) {
                    Ok(shown) => next = Some(shown),
                    Err(outcome) => rejections.push(rejection(fetched, outcome)),
                }
            }
            to_show.push((session, next));
        }
        self.published.sync()?;
        (to_show.into_iter()).try_for_each(|(session, next)| self.show(session, next, work))?;
        if !rejections.is_empty() {
            let errands = Errands {
                vehicles: rejections,
            };
            let answer = self.group.insist(|server| server.relay(&errands))?;
            // Those would be fetched again at once.
            thread::sleep(RETRY_AFTER * u32::from(!answer.refused.is_empty()));
            work.due
                .extend(errands.vehicles.iter().map(|it| it.session));
        }
        Ok(refused)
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
