//! What became of a call for each of its vehicles: a table for one vehicle, counts for many, or lines of JSON.

use std::{
    collections::BTreeMap,
    io::{self, Write},
};

use api::commands::{CommandStatus, Commands, Counts, Handled, Refused, State};
use keys::WallTime;
use wire::SessionId;

use super::vehicles::List;
use crate::{escape, text, times};

pub struct Tally {
    pub list: List,
    is_json: bool,
    /// Only of one vehicle's.
    shown: Vec<CommandStatus>,
    states: BTreeMap<State, u64>,
    refused: BTreeMap<Refused, Vec<SessionId>>,
    first_expiry: Option<WallTime>,
    never_fetched: Vec<SessionId>,
}

impl Tally {
    pub fn new(list: List, is_json: bool) -> Self {
        Self {
            list,
            is_json,
            shown: Vec::new(),
            states: BTreeMap::new(),
            refused: BTreeMap::new(),
            first_expiry: None,
            never_fetched: Vec::new(),
        }
    }

    pub fn of_many(is_json: bool) -> Self {
        let list = List {
            is_from_a_file: true,
            ..List::default()
        };
        Self::new(list, is_json)
    }

    pub fn of_totals(states: Counts) -> Self {
        Self {
            states,
            ..Self::of_many(false)
        }
    }

    pub fn add(&mut self, answer: Commands) -> io::Result<()> {
        if self.is_json {
            let mut lines = as_lines(&answer.commands);
            lines.extend(as_lines(&answer.refused));
            io::stdout().write_all(&lines)?;
        }
        for command in answer.commands {
            let expiry = self.first_expiry.get_or_insert(command.expires_ms);
            *expiry = command.expires_ms.min(*expiry);
            *self.states.entry(command.state).or_default() += 1;
            (self.shown).extend(Some(command).filter(|_| !self.list.is_from_a_file));
        }
        (self.never_fetched).extend(answer.never_fetched.iter().map(|it| it.0));
        for it in answer.refused {
            self.refused.entry(it.reason).or_default().push(it.session);
        }
        Ok(())
    }

    pub fn has_commands(&self) -> bool {
        !self.states.is_empty()
    }

    pub fn has_any_expired(&self) -> bool {
        self.states.contains_key(&State::Expired)
            || self.first_expiry.is_some_and(|it| it <= times::now())
    }

    pub fn count_of(&self, is_counted: impl Fn(State) -> bool) -> u64 {
        let counted = self.states.iter().filter(|it| is_counted(*it.0));
        counted.map(|it| it.1).sum()
    }

    /// `1,200 queued, 3 done and 1 refused`
    pub fn counts(&self) -> String {
        let states =
            (self.states.iter()).map(|(state, it)| format!("{} {state}", text::number(*it)));
        let refused = self.refused.iter().map(|(why, sessions)| {
            let word = if *why == Refused::NoSuchCommand {
                "without it"
            } else {
                "refused"
            };
            format!("{} {word}", text::number(sessions.len() as u64))
        });
        Vec::from_iter(states.chain(refused)).join(", ")
    }

    fn name_of(&self, session: &SessionId) -> String {
        text::vehicle(*session, &self.list.names.get(session).cloned())
    }

    pub fn warn_of_gateways(&self) {
        if !self.never_fetched.is_empty() {
            eprintln!(
                "warning: {}: a gateway writes for the vehicle, and has never fetched any commands. They will wait until it does, \
                 as `bridge mqtt` does with --commands",
                text::list(self.never_fetched.iter().map(|it| self.name_of(it)))
            );
        }
    }

    pub fn print(&self) {
        self.warn_of_gateways();
        let now = times::now();
        let row = |it: &CommandStatus| {
            let setting = if it.setting.is_empty() {
                "-"
            } else {
                &it.setting
            };
            let [sender, setting] = [&it.sender, setting].map(|it| escape::text(it.as_bytes()));
            let changed = format!("{} ago", text::span(now.since(it.changed_ms)));
            [it.id.to_string(), sender, setting, changed, describe(it)]
        };
        match self.counts() {
            _ if self.is_json => {}
            counts if counts.is_empty() => println!("no commands"),
            counts if self.list.is_from_a_file => println!("{counts}"),
            _ if self.shown.is_empty() => {}
            _ => {
                let rows = Vec::from_iter(self.shown.iter().map(row));
                let headings = ["ID", "SENDER", "SETTING", ">CHANGED", "STATE"];
                print!("{}", text::table(headings, &rows));
            }
        }
    }

    /// Says which vehicles were refused, and why. Empty if none was.
    pub fn failures(&self, is_excused: impl Fn(Refused) -> bool) -> String {
        let name_of = |it| self.name_of(it);
        let refused = self.refused.iter().filter(|it| !is_excused(*it.0));
        let lines =
            refused.map(|(why, it)| format!("{}: {why}", text::list(it.iter().map(name_of))));
        Vec::from_iter(lines).join("\n")
    }
}

/// Its state, with its result or why it was rejected.
pub fn describe(command: &CommandStatus) -> String {
    let detail = match (command.receipt, &command.result) {
        (_, Some(result)) => escape::text(&result.0),
        (Some(Handled::Done | Handled::Failed), _) => "its result has been erased".into(),
        (Some(Handled::Untrusted), _) => "its signature did not verify".into(),
        (Some(Handled::Repeat), _) => "the vehicle has done a command with this id before".into(),
        (Some(Handled::TooOld), _) => "it is too old for the vehicle to tell from a repeat".into(),
        (Some(Handled::Expired), _) => "it had expired by the vehicle's clock".into(),
        _ => String::new(),
    };
    match detail.is_empty() {
        true => command.state.to_string(),
        false => format!("{}: {detail}", command.state),
    }
}

pub fn as_lines(values: &[impl serde::Serialize]) -> Vec<u8> {
    let mut lines = Vec::new();
    for value in values {
        serde_json::to_writer(&mut lines, value).expect("every field has a JSON form");
        lines.push(b'\n');
    }
    lines
}
