//! Revocations, erasures and new keys that are in force, and that the operator's list and the store are not yet known to have.

use std::{
    collections::BTreeSet,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use api::{BackupDelay, Client, Progress, Refusal};
use directory::CredentialList;
use wire::SessionId;

use crate::{endings, group::Group, vehicle_list::at_once};

/// Three times the longest rest between a shard's backups.
const TIMEOUT: Duration = Duration::from_secs(30);
/// A shorter wait than this is not mentioned.
const QUIET_FOR: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(100);

/// A command puts all of its changes in force before it waits for any, so a store that hangs holds none up.
#[derive(Default)]
pub struct Unconfirmed {
    /// Those that the list must have.
    changed: BTreeSet<SessionId>,
    /// Those that the store must.
    sessions: BTreeSet<SessionId>,
    /// Whether the directory's list of blocked names must have them too.
    are_blocked: bool,
}

impl FromIterator<SessionId> for Unconfirmed {
    fn from_iter<T: IntoIterator<Item = SessionId>>(sessions: T) -> Self {
        let sessions = BTreeSet::from_iter(sessions);
        Self {
            changed: sessions.clone(),
            sessions,
            are_blocked: false,
        }
    }
}

impl Unconfirmed {
    /// Makes `change` to each of `items`, several at a time. If one fails, the list is still given the others.
    pub fn of_each<T: Sync>(
        group: &mut Group,
        items: &[T],
        (some, next_step): (&str, &str),
        change: impl Fn(&mut Group, &T, &mut Self) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<Self> {
        let all = Mutex::new(Self::default());
        let outcome = at_once(group, items, |group, item| {
            let mut one = Self::default();
            let outcome = change(group, item, &mut one);
            let mut all = all.lock().expect("no holder panics");
            all.changed.extend(one.changed);
            all.sessions.extend(one.sessions);
            outcome
        });
        let all = all.into_inner().expect("no holder panics");
        match outcome {
            Ok(_) => Ok(all),
            Err(error) if all.changed.is_empty() => Err(error),
            Err(error) => {
                endings::note(group, &all.changed).ok();
                bail!("{some} are in force, and the rest are not: {error:#}. {next_step}")
            }
        }
    }

    /// Makes a `call` that changes `session`, and takes it for done once it is in force.
    pub fn call(
        &mut self,
        server: &Client,
        session: SessionId,
        call: impl FnOnce(&Client) -> Result<Progress, api::Error>,
    ) -> Result<Progress, api::Error> {
        let answer = match call(&server.without_awaiting_backups()) {
            Err(api::Error::Refused(Refusal::NotBackedUp(_))) => {
                self.sessions.insert(session);
                Ok(Progress {
                    waiting_for: Vec::new(),
                })
            }
            answer => answer,
        };
        answer.inspect(|_| _ = self.changed.insert(session))
    }

    pub fn revoke(&mut self, group: &mut Group, session: SessionId) -> anyhow::Result<()> {
        group.finish(|server| self.call(server, session, |it| it.revoke_unregistered(session)))
    }

    /// For a name that has just been blocked, whatever the shards said before they knew of that.
    pub fn add_blocked(&mut self, group: &mut Group, name: &str) -> anyhow::Result<()> {
        let seen = group.latest_directory()?;
        let roots = seen.layout.roots();
        self.sessions = roots
            .map(|it| SessionId::of_name(it.prefix(), name))
            .collect();
        self.are_blocked = true;
        Ok(())
    }

    /// What `server` says that a change to `session` is waiting for.
    fn delay(
        &self,
        server: &Client,
        session: SessionId,
        is_listed: bool,
    ) -> Result<Option<BackupDelay>, api::Error> {
        // A server that has yet to hear of the block would not have the shard wait for it.
        let name = SessionId::new(wire::Prefix(0), session.0).0;
        if self.are_blocked && !server.directory()?.blocked_names.contains(name) {
            return Ok(Some(BackupDelay::Unanswered));
        } else if is_listed && endings::lacks_a_store(&server.directory()?, session) {
            // The list outlasts every voter, so none is waited for.
            return Ok(None);
        }
        delay_in(server.without_awaiting_backups().confirm(session))
    }

    /// Waits for the store. `change` says what is in force, and `next_step` what to do if that is all.
    pub fn confirm(&self, group: &mut Group, change: &str, next_step: &str) -> anyhow::Result<()> {
        self.confirm_within(TIMEOUT, group, change, next_step)
    }

    /// For a command that has more to do whatever the store says.
    pub fn warn_if_slow(&self, group: &mut Group, change: &str, next_step: &str) {
        if let Err(warning) = self.confirm_within(QUIET_FOR, group, change, next_step) {
            eprintln!("{warning}");
        }
    }

    fn confirm_within(
        &self,
        timeout: Duration,
        group: &mut Group,
        change: &str,
        next_step: &str,
    ) -> anyhow::Result<()> {
        let is_listed = match endings::note(group, &self.changed) {
            Ok(list) => list.is_some(),
            Err(why) => {
                bail!("{change} is in force, but is not on record here: {why}. {next_step}")
            }
        };
        let await_one = |group: &mut Group, &session: &SessionId| {
            let delay = || group.ask(|server| self.delay(server, session, is_listed));
            await_store(timeout, delay, change, next_step)
        };
        // The first has the wait, and says so once. A backup that has it is likely to have the others.
        let mut sessions = self.sessions.iter();
        sessions.next().map_or(Ok(()), |it| await_one(group, it))?;
        at_once(group, &Vec::from_iter(sessions.copied()), await_one).map(drop)
    }
}

/// Waits until every shard's backup has `records`. It makes no other call, since they may have ended our own key.
pub fn confirm_credentials(
    servers: &[Client],
    records: &CredentialList,
    change: &str,
    next_step: &str,
) -> anyhow::Result<()> {
    let mut servers = servers.iter().cycle().peekable();
    let delay = || {
        let server = servers.peek().context("no server is known")?;
        let answer = server
            .without_awaiting_backups()
            .confirm_credentials(records);
        match delay_in(answer) {
            Err(error) if !error.is_transient() => Err(error.into()),
            // It may be this server that is out of touch.
            Err(_) | Ok(Some(BackupDelay::Unanswered)) => {
                servers.next();
                Ok(Some(BackupDelay::Unanswered))
            }
            Ok(delay) => Ok(delay),
        }
    };
    await_store(TIMEOUT, delay, change, next_step)
}

fn delay_in(answer: Result<Progress, api::Error>) -> Result<Option<BackupDelay>, api::Error> {
    match answer {
        Err(api::Error::Refused(Refusal::NotBackedUp(delay))) => Ok(Some(delay)),
        answer => answer.map(|it| (!it.is_done()).then_some(BackupDelay::Unanswered)),
    }
}

fn await_store(
    timeout: Duration,
    mut delay: impl FnMut() -> anyhow::Result<Option<BackupDelay>>,
    change: &str,
    next_step: &str,
) -> anyhow::Result<()> {
    let (began, mut has_said) = (Instant::now(), false);
    let why = loop {
        match delay() {
            Ok(None) => return Ok(()),
            Ok(Some(delay)) if delay == BackupDelay::Paused || began.elapsed() > timeout => {
                break delay.to_string();
            }
            Err(error) => break error.to_string(),
            Ok(Some(delay)) => {
                if began.elapsed() > QUIET_FOR && !std::mem::replace(&mut has_said, true) {
                    eprintln!("{change} is in force; waiting until it is safe, since {delay}");
                }
                thread::sleep(ASK_EVERY);
            }
        }
    };
    bail!("{change} is in force, but not yet safe from a return to snapshots: {why}. {next_step}")
}

pub const REPEAT: &str = "Once that is mended, repeat this command, which is harmless";
