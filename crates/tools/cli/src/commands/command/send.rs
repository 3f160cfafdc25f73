//! `command send`: signs a command for each of its vehicles, and queues it.

use std::{
    collections::HashSet,
    fs::File,
    io::Read,
    num::NonZeroU32,
    path::PathBuf,
    sync::{
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, bail, ensure};
use api::commands::{
    Action, Command, CommandId, Commands, MAX_LIFE, MAX_VEHICLES_IN_A_CALL, Refused, Signer, State,
};
use authority::Paths;
use wire::{MAX_COMMAND_BYTES, SessionId};

use super::{
    Tally, Which, first_dates::Dates, repeats::Repeats, sender_folder, vehicles::Vehicles,
};
use crate::{
    group::{Group, Target},
    signals::{LOOK_FOR_SIGNALS_EVERY, stop_on_signals},
    text, times,
};

/// Each goes to another server, which checks its signatures.
const CALLS_AT_ONCE: usize = 12;
/// With `--rate`, so that vehicles get it evenly and a stop is prompt.
const CALLS_A_SECOND: u32 = 10;
/// How often the vehicles of a full shard are tried again, and for how long if none finds room. A shard is watched for
/// a minute before it splits, and others may be ahead of it.
const TRY_FOR_ROOM_EVERY: Duration = Duration::from_secs(10);
const WAIT_FOR_ROOM: Duration = Duration::from_secs(600);
const PROGRESS_EVERY: Duration = Duration::from_secs(2);

/// Sign a command, and put it in each vehicle's mailbox
///
/// It succeeds once every mailbox has the command on three servers in two sites. A vehicle gets it after its next ack, and
/// its commands in order. Ctrl-C stops a list part of the way through: run it again with the same --key or --id to go
/// on, or take it back with `command cancel`. A repeat has the dates of the first, which the sender's folder keeps.
#[derive(clap::Args)]
pub struct Send {
    #[command(flatten)]
    vehicles: Vehicles,
    /// What the vehicle's application is given: up to 1,024 bytes
    #[arg(long, value_name = "TEXT", required_unless_present = "payload_file")]
    payload: Option<String>,
    /// The same, from a file
    #[arg(long, value_name = "FILE", conflicts_with = "payload")]
    payload_file: Option<PathBuf>,
    /// Make it a setting, which replaces any of this name that the vehicle has yet to be offered
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    setting: Option<String>,
    /// How long it may wait for the vehicle, up to 30days
    #[arg(long, value_name = "SPAN", default_value = "1day", value_parser = times::span)]
    expires: Duration,
    #[command(flatten)]
    which: Which,
    /// Say that this --key or --id has never been sent, where neither the sender's folder nor the mailbox can tell
    // It lets a new folder send just after a restore. Off by default, since the repeat of a cancelled command would then be
    // carried out. Turn it on once you have been refused, for a key that you know is new. See
    // journal/a-command-is-signed-once.md.
    #[arg(long)]
    new: bool,
    /// Queue it for at most this many vehicles a second, in the order of the list [default: no limit]
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU32>,
    /// Wait until it has ended, and fail unless every vehicle has done it
    // It shows the result. Off by default, since a vehicle may be parked for days. Turn it on for one that is moving.
    #[arg(long)]
    wait: bool,
    /// Print a line of JSON for each vehicle
    // It gives output that a program can parse. Off by default, since people read the plain form more easily.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

impl Send {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        ensure!(
            (Duration::from_secs(1)..=MAX_LIFE).contains(&self.expires),
            "--expires must be from 1s to 30days"
        );
        let (payload, folder) = (self.payload()?, sender_folder(&self.target, paths)?);
        let signer = Signer::load(&folder)?;
        let id = self.which.key.as_ref().map(|it| signer.id_of(it));
        let command = Command {
            id: id.or(self.which.id).unwrap_or(CommandId(rand::random())),
            issued_ms: 0,
            expires_ms: 0,
            setting: self.setting.as_deref().unwrap_or_default(),
            payload: &payload,
        };
        command.check()?;
        let mut group = self.target.showing(folder.clone()).connect(paths)?;
        let list = self.vehicles.resolve(&group, paths)?;
        let (id, mut sessions) = (command.id, list.sessions.clone());
        if self.rate.is_none() {
            // So that a call's vehicles are in one shard. Splits go by the low bits.
            sessions.sort_unstable_by_key(|it| (it.prefix(), it.0.reverse_bits()));
        }
        let mut repeats = Repeats::load(&command, &sessions, &folder)?;
        if list.is_from_a_file {
            eprintln!("sending {id} to {}", text::count(sessions.len(), "vehicle"));
        }
        let mut tally = Tally::new(list, self.json && !self.wait);
        tally.add(repeats.refuse_the_taken(&mut sessions))?;
        // One call ends by itself, and so needs no handler.
        let stop = match tally.list.is_from_a_file {
            true => stop_on_signals()?,
            false => Default::default(),
        };
        let (mut left, mut progressed) = (sessions.clone(), Instant::now());
        let queued = loop {
            let (mut put_off, may_wait) = (Vec::new(), progressed.elapsed() < WAIT_FOR_ROOM);
            let waiting = (may_wait && tally.list.is_from_a_file).then_some(&mut put_off);
            let (keys, results) = ((&signer, &repeats), (&mut tally, waiting));
            let queued = self.queue(command, &left, keys, &group, results, &stop);
            if queued.is_err() || put_off.is_empty() {
                break queued;
            } else if put_off.len() < left.len() {
                progressed = Instant::now();
                eprintln!(
                    "waiting for shards to split, to make room for {}",
                    text::count(put_off.len(), "vehicle")
                );
            }
            let put_off = HashSet::<_>::from_iter(put_off);
            left.retain(|it| put_off.contains(it));
            sleep_until(Instant::now() + TRY_FOR_ROOM_EVERY, &stop);
            // A copy that went unanswered has fixed its dates.
            drop(repeats);
            repeats = Repeats::load(&command, &left, &folder)?;
        };
        let failures = tally.failures(|_| false);
        if queued.is_err() || !failures.is_empty() || !self.wait {
            tally.print();
            let again = format!("some may have it, so repeat or cancel it with --id {id}");
            queued.context(again)?;
            ensure!(failures.is_empty(), "{failures}");
            let abandoned = tally.count_of(|it| it == State::Abandoned);
            ensure!(
                abandoned == 0,
                "this command was abandoned for {}, which may have done it or may yet; look at `wrenfield command status`, \
                 and send it under a new --key only where that is safe",
                text::count(abandoned, "vehicle")
            );
            let is_in_vain =
                |it: State| !(it.is_pending() || matches!(it, State::Done | State::Replaced));
            let in_vain = tally.count_of(is_in_vain);
            ensure!(
                in_vain == 0,
                "this command had already ended for {}, without being done; to try again, use a new --key",
                text::count(in_vain, "vehicle")
            );
            return Ok(());
        }
        // With the flag set, any signal ends the process, even in an outage.
        ensure!(
            !stop.swap(true, Relaxed),
            "it was interrupted, but {id} is queued"
        );
        tally.warn_of_gateways();
        eprintln!("queued {id}, and waiting");
        wait_for(id, sessions, &mut group, Tally::new(tally.list, self.json))
    }

    fn payload(&self) -> anyhow::Result<Vec<u8>> {
        let Some(file) = &self.payload_file else {
            return Ok(self.payload.clone().unwrap_or_default().into());
        };
        let (mut payload, name) = (Vec::new(), file.display());
        File::open(file)
            .and_then(|it| {
                it.take(MAX_COMMAND_BYTES as u64 + 1)
                    .read_to_end(&mut payload)
            })
            .with_context(|| format!("cannot read {name}"))?;
        ensure!(
            payload.len() <= MAX_COMMAND_BYTES,
            "{name} is too long, as a payload is at most {MAX_COMMAND_BYTES} bytes"
        );
        Ok(payload)
    }

    fn queue(
        &self,
        command: Command<'_>,
        sessions: &[SessionId],
        (signer, repeats): (&Signer, &Repeats<'_>),
        group: &Group,
        (tally, put_off): (&mut Tally, Option<&mut Vec<SessionId>>),
        stop: &AtomicBool,
    ) -> anyhow::Result<()> {
        let size = (self.rate).map_or(usize::MAX, |it| it.get().div_ceil(CALLS_A_SECOND) as usize);
        let size = size.min(MAX_VEHICLES_IN_A_CALL);
        let earlier = &repeats.dates;
        let life_ms = self.expires.as_millis() as u64;
        if earlier
            .values()
            .any(|it| it.expires_ms != it.issued_ms + life_ms)
        {
            eprintln!(
                "warning: a repeat keeps its first expiry; to change that, cancel it and use a new --key"
            );
        }
        let mut sessions = sessions.to_vec();
        sessions.sort_by_cached_key(|it| (!earlier.contains_key(it), earlier.get(it)));
        let alike = sessions.chunk_by(|one, next| earlier.get(one) == earlier.get(next));
        let calls = Vec::from_iter(alike.flat_map(|it| it.chunks(size)));
        let gap =
            (self.rate).map(|it| Duration::from_secs(size.min(sessions.len()) as u64) / it.get());
        let is_a_list = tally.list.is_from_a_file;
        let is_named = self.which.key.is_some() || self.which.id.is_some();
        let must_look = is_named && !self.new && !repeats.knows_all_that_may_live();
        let call = |group: &mut Group, sessions: &[SessionId]| {
            let first = earlier.get(&sessions[0]).copied();
            if first.is_none() && must_look {
                let look =
                    |it: &api::Client| it.act_on_command(Action::Look, Some(command.id), sessions);
                repeats.ensure_it_is_new(&ask(group, is_a_list, look)?)?;
            }
            // Each is dated as it goes, or a slow list's last would seem older than commands that had come meanwhile.
            let issued_ms = times::now().0;
            let dates = first.unwrap_or(Dates {
                issued_ms,
                expires_ms: issued_ms + life_ms,
            });
            if first.is_none() {
                repeats.save(sessions, dates)?;
            }
            let command = Command {
                issued_ms: dates.issued_ms,
                expires_ms: dates.expires_ms,
                ..command
            };
            let signed = signer.sign(&command, sessions)?;
            let mut copies = u32::from(first.is_some());
            let send = |server: &api::Client| {
                copies += 1;
                server.send_command(&signed)
            };
            let answer = ask(group, is_a_list, send)?;
            // If its only copy has left no trace, the next is no repeat.
            let refused = answer
                .refused
                .iter()
                .filter(|it| it.reason != Refused::TooOld);
            let refused = Vec::from_iter(refused.map(|it| it.session));
            if copies == 1 && !refused.is_empty() {
                repeats.save(&refused, Dates::NONE)?;
            }
            Ok(answer)
        };
        // A rate needs one caller, which then also keeps the list's order and makes no burst after an outage.
        let callers = match gap {
            Some(gap) if gap >= Duration::from_secs(1) / CALLS_A_SECOND => 1,
            _ => CALLS_AT_ONCE.min(calls.len()),
        };
        let (next, (answers, answered)) = (AtomicUsize::new(0), mpsc::channel());
        thread::scope(|scope| {
            for nth in 0..callers {
                let (mut group, answers) = (group.clone(), answers.clone());
                (0..nth).for_each(|_| group.move_on());
                let (calls, call, next) = (&calls, &call, &next);
                let gap = gap.unwrap_or_default();
                scope.spawn(move || {
                    let mut due = Instant::now() + gap * nth as u32;
                    while next.load(Relaxed) < calls.len()
                        && sleep_until(due, stop)
                        && let Some(sessions) = calls.get(next.fetch_add(1, Relaxed))
                    {
                        due = Instant::now() + gap * callers as u32;
                        answers.send(call(&mut group, sessions)).ok();
                    }
                });
            }
            drop(answers);
            gather(answered, calls.len(), stop, tally, put_off)
        })
    }
}

/// A list outlasts any outage.
fn ask(
    group: &mut Group,
    is_a_list: bool,
    call: impl FnMut(&api::Client) -> Result<Commands, api::Error>,
) -> anyhow::Result<Commands> {
    match is_a_list {
        true => group.insist(call),
        false => group.ask(call),
    }
}

/// Returns whether to go on.
fn sleep_until(due: Instant, stop: &AtomicBool) -> bool {
    while let Some(left) = due.checked_duration_since(Instant::now())
        && !stop.load(Relaxed)
    {
        thread::sleep(left.min(LOOK_FOR_SIGNALS_EVERY));
    }
    !stop.load(Relaxed)
}

/// The first failure stops the rest, but those that are under way are still counted. The vehicles that a split will
/// make room for go to `put_off`, if that is given.
fn gather(
    answered: mpsc::Receiver<anyhow::Result<Commands>>,
    mut calls_left: usize,
    stop: &AtomicBool,
    tally: &mut Tally,
    mut put_off: Option<&mut Vec<SessionId>>,
) -> anyhow::Result<()> {
    let (mut outcome, mut said_at) = (Ok(()), Instant::now());
    for mut answer in answered {
        if let (Ok(answer), Some(put_off)) = (&mut answer, &mut put_off)
            && answer.making_room
        {
            let no_room = (answer.refused).extract_if(.., |it| it.reason == Refused::NoRoom);
            put_off.extend(no_room.map(|it| it.session));
        }
        outcome = outcome.and(answer.and_then(|it| Ok(tally.add(it)?)));
        stop.fetch_or(outcome.is_err(), Relaxed);
        calls_left -= 1;
        if calls_left > 0 && said_at.elapsed() > PROGRESS_EVERY {
            eprintln!("so far: {}", tally.counts());
            said_at = Instant::now();
        }
    }
    outcome?;
    ensure!(calls_left == 0, "it was interrupted");
    Ok(())
}

fn wait_for(
    id: CommandId,
    mut pending: Vec<SessionId>,
    group: &mut Group,
    mut tally: Tally,
) -> anyhow::Result<()> {
    let (total, mut pause, mut said_at) = (pending.len(), PROGRESS_EVERY / 20, Instant::now());
    while !pending.is_empty() {
        thread::sleep(pause);
        pause = PROGRESS_EVERY.min(pause * 3 / 2);
        for chunk in std::mem::take(&mut pending).chunks(MAX_VEHICLES_IN_A_CALL) {
            let mut answer = group.insist(|it| it.act_on_command(Action::Look, Some(id), chunk))?;
            // One that the vehicle has stored stays `received` for as long as the vehicle is away.
            let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
            let unfinished = answer.commands.extract_if(.., |it| {
                it.state.is_pending() && (it.state != State::Received || now < it.expires_ms.0)
            });
            pending.extend(unfinished.map(|it| it.session));
            answer.never_fetched.clear();
            tally.add(answer)?;
        }
        if total > 1 && !pending.is_empty() && said_at.elapsed() > PROGRESS_EVERY {
            eprintln!("waiting for {}", text::count(pending.len(), "vehicle"));
            said_at = Instant::now();
        }
    }
    tally.print();
    match total as u64 - tally.count_of(|it| it == State::Done) {
        0 => Ok(()),
        others => bail!(
            "{} did not say that it was done",
            text::count(others, "vehicle")
        ),
    }
}
