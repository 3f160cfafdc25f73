//! `enroll --replace` with a workshop's credentials, and `replacements`, which lists and undoes what workshops have done.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::Write,
    path::Path,
};

use anyhow::{Context, ensure};
use api::{
    Client, Identity, Refusal, Registration, WallTime, WorkshopRefusal,
    workshop::{
        MAX_IN_A_CALL, NewTracker, ReplaceQuery, Replacement, ReplacementState, ReplacementsQuery,
    },
};
use authority::{AtomicFile, Batch, Delegate, Name, NewKey, Paths, PendingKey};
use wire::{PublicKey, SessionId};

use crate::{
    consent::Consent,
    group::{Group, Target},
    text::{self, count},
    times::{self, moment},
    unconfirmed::{REPEAT, Unconfirmed},
};

/// A workshop that has reached its group.
pub struct Workshop {
    group: Group,
    batch: Batch,
}

impl Workshop {
    pub fn connect(delegate: &Delegate, target: &Target, paths: &Paths) -> anyhow::Result<Self> {
        let mut group = target.connect(paths)?;
        group.avoid_the_removed()?;
        let batch = delegate.begin_batch(&group.ask(Client::directory)?)?;
        // No server believes a tracker's certificate until it has this.
        let _known_there = group.ask(|server| server.publish(delegate.record()))?;
        Ok(Self { group, batch })
    }

    pub fn replace_one(
        self,
        paths: &Paths,
        name: &Name,
        public_key: Option<PublicKey>,
    ) -> anyhow::Result<()> {
        let Self { mut group, batch } = self;
        let session = find(&mut group, name)?;
        let (pending, key) = match public_key {
            Some(given) => (None, NewKey::Given(given)),
            None => PendingKey::begin(paths, name).map(|(pending, key)| (Some(pending), key))?,
        };
        let outcome = batch.replace_key(paths, (name, session), key, |public_key| {
            let tracker = NewTracker {
                session,
                public_key,
            };
            let made = replace(&mut group, &[tracker], false)?;
            anyhow::Ok(made.first().map_or(0, |it| it.key_replacements))
        });
        if let Some(pending) = pending.filter(|_| outcome.as_ref().err().is_none_or(has_ended)) {
            pending.end()?;
        }
        outcome?;
        let next_step = format!(
            "Its credentials are {}, and work. Ask an admin to run `wrenfield confirm {name}`",
            paths.vehicle_credentials(name).display()
        );
        let change = format!("the new key of {name}");
        Unconfirmed::from_iter([session]).confirm(&mut group, &change, &next_step)?;
        println!(
            "replaced the key of {name}; session {session} and its history stay, and every other key has stopped"
        );
        Ok(())
    }

    /// The credentials are saved before any key changes, so none that is in force is ever lost. A repeat goes on with them.
    pub fn replace_all(
        mut self,
        rows: &[(Name, Option<PublicKey>)],
        out: &Path,
    ) -> anyhow::Result<()> {
        let vehicles = (self.save_credentials(rows, out)).context("no tracker was replaced")?;
        let made = replace(&mut self.group, &trackers_of(&vehicles), false).with_context(|| {
            format!(
                "only some of the credentials in {} may work; repeat this command to finish",
                out.display()
            )
        })?;
        let counts =
            BTreeMap::from_iter(made.iter().map(|it| (it.id.session, it.key_replacements)));
        (self.batch).record_replaced(&vehicles, |it| counts.get(&it).copied().unwrap_or(0))?;
        let trackers = count(vehicles.len(), "tracker");
        let sessions = vehicles.iter().map(|it| it.session);
        let change = format!("the replacement of {trackers}");
        Unconfirmed::from_iter(sessions).confirm(&mut self.group, &change, REPEAT)?;
        println!(
            "replaced {trackers}; their credentials are in {}",
            out.display()
        );
        Ok(())
    }

    fn save_credentials(
        &mut self,
        rows: &[(Name, Option<PublicKey>)],
        out: &Path,
    ) -> anyhow::Result<Vec<Registration>> {
        ensure!(
            (1..=MAX_IN_A_CALL).contains(&rows.len()),
            "a file may have 1 to {MAX_IN_A_CALL} vehicles, and this has {}",
            rows.len()
        );
        let (mut enrolled, mut seen) = (Vec::new(), BTreeSet::new());
        for (name, public_key) in rows {
            let session = find(&mut self.group, name)?;
            ensure!(seen.insert(session), "{name} is listed twice");
            enrolled.push(self.batch.certify(
                name,
                session,
                NewKey::given_or_random(*public_key),
            )?);
        }
        let vehicles = Vec::from_iter(enrolled.iter().map(|it| it.registration.clone()));
        if out.exists() {
            let is_same = |saved: &Vec<Registration>| {
                let mut each = saved.iter().zip(&vehicles).zip(rows);
                saved.len() == rows.len()
                    && each.all(|((saved, new), (_, key))| {
                        saved.session == new.session && key.is_none_or(|it| it == saved.public_key)
                    })
            };
            let saved = read_credentials(out).filter(is_same).with_context(|| {
                format!(
                    "{} exists, and may be the only copy of some keys; choose another --out",
                    out.display()
                )
            })?;
            eprintln!("note: going on with the credentials in {}", out.display());
            return Ok(saved);
        }
        replace(&mut self.group, &trackers_of(&vehicles), true).map_err(|error| {
            let says = error.to_string();
            let named = (vehicles.iter()).find(|it| says.contains(&it.session.to_string()));
            match named {
                Some(vehicle) => error.context(vehicle.name.clone()),
                None => error,
            }
        })?;
        let mut draft = AtomicFile::of(out)?;
        for it in &enrolled {
            draft.write_all(it.line().as_bytes())?;
        }
        draft.commit()?;
        Ok(vehicles)
    }
}

/// `None` unless it is a file that `enroll --csv` wrote.
fn read_credentials(file: &Path) -> Option<Vec<Registration>> {
    let read = |line: &str| {
        let line: serde_json::Value = serde_json::from_str(line).ok()?;
        let public_key = line.pointer("/credentials/certificate/public")?;
        Some(Registration {
            name: line["name"].as_str()?.into(),
            session: line["session"].as_str()?.parse().ok()?,
            public_key: serde_json::from_value(public_key.clone()).ok()?,
        })
    };
    fs::read_to_string(file).ok()?.lines().map(read).collect()
}

fn trackers_of(vehicles: &[Registration]) -> Vec<NewTracker> {
    let tracker = |it: &Registration| NewTracker {
        session: it.session,
        public_key: it.public_key,
    };
    vehicles.iter().map(tracker).collect()
}

/// A workshop goes by names, since it cannot read a session's summary.
fn find(group: &mut Group, name: &Name) -> anyhow::Result<SessionId> {
    let session = group.ask(|server| server.find(name.as_str()))?;
    session.with_context(|| {
        format!("no vehicle is named {name}; check the spelling, or ask an admin to register it")
    })
}

fn replace(
    group: &mut Group,
    trackers: &[NewTracker],
    dry_run: bool,
) -> anyhow::Result<Vec<Replacement>> {
    let query = ReplaceQuery { dry_run };
    group.ask(|server| (server.without_awaiting_backups()).replace_trackers(trackers, query))
}

/// List the trackers that workshops have replaced, or undo what one of them did
///
/// If a workshop's credentials are stolen, run `wrenfield credential revoke NAME`, and then this with --workshop NAME,
/// --since and --undo.
#[derive(clap::Args)]
pub struct Replacements {
    /// Only this workshop's
    #[arg(long, value_name = "NAME")]
    workshop: Option<String>,
    /// Only those from this time on, like 2027-01-04T16:00:00Z, or in this long, like 3d
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    since: Option<WallTime>,
    /// Only these vehicles'
    #[arg(long = "vehicle", value_name = "NAME,...", value_delimiter = ',')]
    vehicles: Vec<Name>,
    /// Give each vehicle back the key that it had. It lists them, and asks first
    #[arg(long, requires = "workshop", conflicts_with = "json")]
    undo: bool,
    /// Print lines of {name, session, key, workshop, at_ms, first_seq, key_replacements, state, revoked}
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Replacements {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let is_revoked = self.workshop_is_revoked(&mut group)?;
        let mut sessions = BTreeSet::new();
        for name in &self.vehicles {
            sessions.insert(group.find_session(paths, name)?);
        }
        let query = ReplacementsQuery {
            workshop: self.workshop.clone(),
            since_ms: self.since,
        };
        let mut listed = group.ask(|server| server.replacements(&query))?;
        listed.retain(|it| sessions.is_empty() || sessions.contains(&it.id.session));
        if self.json {
            for it in &listed {
                println!("{}", serde_json::to_string(it)?);
            }
            return Ok(());
        }
        let headings = ["WHEN", "WORKSHOP", "VEHICLE", "FIRST SEQ", "STATE"];
        let rows = Vec::from_iter(listed.iter().map(row));
        println!("{}", text::table(headings, &rows).trim_end());
        if !self.undo {
            return Ok(());
        }
        if !is_revoked {
            eprintln!("warning: that workshop has not been revoked, so it can replace them again");
        }
        self.undo(&mut group, &listed)
    }

    /// A mistyped name would otherwise look like a workshop that has done nothing.
    fn workshop_is_revoked(&self, group: &mut Group) -> anyhow::Result<bool> {
        let Some(name) = &self.workshop else {
            return Ok(false);
        };
        let records = group.latest_directory()?.signed.credentials;
        let record = records.get(&Identity::Workshop(name.clone()));
        let record = record.with_context(|| {
            format!("the group knows no workshop {name}; `wrenfield credential list` shows them")
        })?;
        Ok(record.revoked)
    }

    fn undo(&self, group: &mut Group, listed: &[Replacement]) -> anyhow::Result<()> {
        let those = count(listed.len(), "replacement");
        if listed.iter().any(|it| it.state != ReplacementState::Undone) {
            self.consent.ask(&format!(
                "That would undo {those}, listed above. Each tracker that is current would stop, and the one before it \
                 would work again."
            ))?;
        }
        let mut still_revoked = BTreeSet::new();
        for some in listed.chunks(MAX_IN_A_CALL) {
            let ids = Vec::from_iter(some.iter().map(|it| it.id));
            let undone = group.ask(|it| it.without_awaiting_backups().undo_replacements(&ids))?;
            let revoked = undone.iter().filter(|it| it.revoked);
            still_revoked.extend(revoked.map(|it| text::vehicle(it.id.session, &it.name)));
        }
        let sessions = listed.iter().map(|it| it.id.session);
        Unconfirmed::from_iter(sessions).confirm(
            group,
            &format!("the undoing of {those}"),
            REPEAT,
        )?;
        println!("undid {those}; reports that were saved meanwhile stay");
        if !still_revoked.is_empty() {
            println!("still revoked: {}", text::list(&still_revoked));
        }
        Ok(())
    }
}

/// Whether the key was in force once, and has been replaced since.
fn has_ended(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(api::Error::Refused(Refusal::Workshop(
            WorkshopRefusal::KeyEnded(_)
        )))
    )
}

fn row(it: &Replacement) -> [String; 5] {
    let state = format!("{:?}", it.state).to_lowercase();
    [
        times::date(it.at_ms),
        it.workshop.clone(),
        (it.name.as_ref()).map_or(it.id.session.to_string(), Name::to_string),
        it.first_seq.to_string(),
        state + if it.revoked { ", revoked" } else { "" },
    ]
}
