//! The vehicles that a command is for: one name, or a list.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
    thread,
};

use anyhow::{Context, ensure};
use authority::{Name, Paths};
use wire::SessionId;

use crate::{
    group::{Group, unknown_vehicle},
    text, vehicle_list,
};

/// The threads that ask the group for names' sessions.
const LOOK_UPS_AT_ONCE: usize = 16;
/// Beyond this, looking each up takes long enough to say how to avoid it.
const MANY_LOOK_UPS: usize = 10_000;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Vehicles {
    /// The name that a vehicle was enrolled under, or its session id
    name: Option<Name>,
    /// A CSV file of vehicles, with the column `name`. A column `session` saves looking each up
    #[arg(long = "vehicles", value_name = "FILE")]
    file: Option<PathBuf>,
}

#[derive(Default)]
pub struct List {
    /// In the order that they were given, each once.
    pub sessions: Vec<SessionId>,
    pub names: HashMap<SessionId, Name>,
    pub is_from_a_file: bool,
}

impl Vehicles {
    pub fn resolve(&self, group: &Group, paths: &Paths) -> anyhow::Result<List> {
        let mut rows = match &self.file {
            Some(file) => vehicle_list::rows_in(file)?,
            None => Vec::from_iter(self.name.clone().map(|it| (it, None))),
        };
        if rows.len() > 1 && rows.iter().any(|it| it.1.is_none()) && paths.ledger().exists() {
            let ledger = authority::read_ledger(&paths.ledger())?.into_iter();
            let ledger = HashMap::<_, _>::from_iter(ledger.map(|it| (it.name, it.session)));
            for (name, session) in &mut rows {
                *session = session.or_else(|| ledger.get(name.as_str()).copied());
            }
        }
        let mut unknown = Vec::from_iter(rows.iter_mut().filter(|it| it.1.is_none()));
        if unknown.len() > MANY_LOOK_UPS {
            let count = text::count(unknown.len(), "name");
            eprintln!("note: looking up {count}, which a column `session` would save");
        }
        let share = unknown.len().div_ceil(LOOK_UPS_AT_ONCE).max(1);
        thread::scope(|scope| {
            let look_up_each = |rows: &mut [&mut (Name, Option<SessionId>)]| {
                let mut group = group.clone();
                (rows.iter_mut())
                    .try_for_each(|it| look_up(&mut group, &it.0).map(|id| it.1 = Some(id)))
            };
            let threads = unknown
                .chunks_mut(share)
                .map(|it| scope.spawn(move || look_up_each(it)));
            (Vec::from_iter(threads).into_iter())
                .try_for_each(|it| it.join().expect("a call does not panic"))
        })?;
        let (mut list, mut seen) = (List::default(), HashSet::new());
        for (name, session) in rows {
            if let Some(session) = session.filter(|it| seen.insert(*it)) {
                list.sessions.push(session);
                list.names.insert(session, name);
            }
        }
        list.is_from_a_file = self.file.is_some();
        Ok(list)
    }
}

/// A session's id has its name's hash, so no server can have a command signed for another vehicle.
fn look_up(group: &mut Group, name: &Name) -> anyhow::Result<SessionId> {
    let found = group.ask(|server| server.find(name.as_str()))?;
    ensure!(
        found.is_none_or(|it| it.is_named(name.as_str())),
        "a server gave another vehicle's session for {name}, so it may have been stolen"
    );
    found
        .or(name.as_session())
        .with_context(|| unknown_vehicle(name))
}
