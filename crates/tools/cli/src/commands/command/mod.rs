//! `command`: sends commands to vehicles, and says what became of them. `docs/commands.md` is the guide.

mod feed;
mod first_dates;
mod repeats;
mod send;
mod tally;
mod vehicles;

use std::{collections::BTreeMap, fs, path::PathBuf, process::ExitCode};

use anyhow::{Context, bail, ensure};
use api::commands::{Action, CommandId, MAX_VEHICLES_IN_A_CALL, Signer, State};
use authority::Paths;
pub use feed::follow;
use tally::Tally;
pub use tally::describe;
use vehicles::Vehicles;
use wire::SessionId;

use crate::group::{Group, Target};

/// Send signed commands to vehicles, and follow what becomes of them
#[derive(clap::Args)]
pub struct Command {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    Send(send::Send),
    /// Show a vehicle's commands, or how far one has got with many vehicles
    Status(Selection),
    /// Count one command's vehicles by state, over the whole fleet and with no list. It exits 3 if some may be left out
    Totals(Inquiry),
    /// End a command for the vehicles that have never been offered it. It fails if any other remains
    Cancel {
        /// Stop offering it to those others too, though they may carry it out all the same
        // It unblocks a mailbox. Off by default, since success then no longer means that no vehicle has the command. Turn
        // it on for commands that a restore has held, or that a vehicle never finishes. See journal/commands.md.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        selection: Selection,
    },
    /// Let commands be offered that a restore, a revocation or a new key has held. This needs an admin
    Release(Selection),
    Feed(feed::Feed),
}

/// The flags that name a command.
#[derive(clap::Args)]
struct Which {
    /// Your own name for the command, such as an order number. To send it again under the same key is harmless
    #[arg(long, value_name = "TEXT", conflicts_with = "id", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key: Option<String>,
    /// The command's id, as `command send` printed it
    #[arg(long, value_name = "HEX")]
    id: Option<CommandId>,
}

#[derive(clap::Args)]
struct Selection {
    #[command(flatten)]
    vehicles: Vehicles,
    /// Every command in the fleet that is held, in place of vehicles
    // It saves listing them. Off by default, since each may have been cancelled in a history that is lost. Turn it on after
    // a restore, once you have looked at them. See journal/commands.md.
    #[arg(long, group = "Vehicles")]
    held: bool,
    #[command(flatten)]
    inquiry: Inquiry,
}

/// The flags of each verb that asks about a command.
#[derive(clap::Args)]
struct Inquiry {
    #[command(flatten)]
    which: Which,
    /// Print JSON: a line for each vehicle's command, or one for totals
    // It gives output that a program can parse. Off by default, since people read the plain form more easily.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

impl Inquiry {
    fn print_totals(self, paths: &Paths) -> anyhow::Result<ExitCode> {
        let id = (self.which.id(&self.target, paths)?)
            .context("say which command, with --key or --id")?;
        let totals = (self.target.connect(paths)?).ask(|it| it.command_totals(id))?;
        ensure!(
            !totals.states.is_empty(),
            "no mailbox has {id}, or remembers it"
        );
        let counts = Tally::of_totals(totals.states.clone()).counts();
        match (self.json, totals.at_least) {
            (true, _) => println!("{}", serde_json::to_string(&totals)?),
            (false, true) => println!("at least {counts}"),
            (false, false) => println!("{counts}"),
        }
        if !totals.at_least {
            return Ok(ExitCode::SUCCESS);
        }
        eprintln!(
            "some mailboxes may have forgotten or lost the command, so vehicles may be left out; `wrenfield command feed` gives each result as it comes"
        );
        Ok(ExitCode::from(3))
    }
}

impl Which {
    fn id(&self, target: &Target, paths: &Paths) -> anyhow::Result<Option<CommandId>> {
        let Some(key) = &self.key else {
            return Ok(self.id);
        };
        let signer = sender_folder(target, paths).and_then(|it| Ok(Signer::load(&it)?));
        let hint =
            "a --key means nothing without its sender; use the --id that `command status` shows";
        Ok(Some(signer.context(hint)?.id_of(key)))
    }
}

impl Command {
    pub fn run(self, paths: &Paths) -> anyhow::Result<ExitCode> {
        match self.verb {
            Verb::Send(send) => send.run(paths),
            Verb::Status(selection) => selection.act(Action::Look, paths),
            Verb::Totals(inquiry) => return inquiry.print_totals(paths),
            Verb::Cancel { selection, force } => match force {
                true => selection.act(Action::Abandon, paths),
                false => selection.act(Action::Cancel, paths),
            },
            Verb::Release(selection) => selection.act(Action::Release, paths),
            Verb::Feed(feed) => feed.run(paths),
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

/// The folder that `--credentials` names, or else that of the only sender in the group's directory.
fn sender_folder(target: &Target, paths: &Paths) -> anyhow::Result<PathBuf> {
    let given = target.credentials(paths);
    if given != paths.admin() {
        return Ok(given);
    }
    let folders = fs::read_dir(paths.dir().join("credentials")).into_iter();
    let folders = folders.flatten().flatten().map(|it| it.path());
    let mut senders = folders.filter(|it| it.extension().is_some_and(|it| it == "sender"));
    match (senders.next(), senders.next()) {
        (Some(only), None) => Ok(only),
        (Some(_), Some(_)) => {
            bail!("there are several senders here; choose one with --credentials")
        }
        _ => bail!(
            "only a sender may sign commands; run `wrenfield credential issue sender NAME`, or give a sender's --credentials"
        ),
    }
}

impl Selection {
    fn act(self, action: Action, paths: &Paths) -> anyhow::Result<()> {
        let Inquiry {
            which,
            json,
            target,
        } = self.inquiry;
        let id = which.id(&target, paths)?;
        let mut group = target.connect(paths)?;
        let (mut tally, calls) = if self.held {
            let mut held = held_in(&mut group)?;
            held.retain(|its, _| id.is_none() || *its == id);
            (Tally::of_many(json), held)
        } else {
            let list = self.vehicles.resolve(&group, paths)?;
            let calls = [(id, list.sessions.clone())].into();
            (Tally::new(list, json), calls)
        };
        for (id, sessions) in calls {
            match (id, action, &sessions[..]) {
                (None, Action::Look, &[session]) => {
                    tally.add(group.ask(|it| it.mailbox(session))?)?
                }
                (None, Action::Look | Action::Cancel | Action::Abandon, _) => {
                    bail!(
                        "say which command, with --key or --id; `wrenfield command status NAME` lists a vehicle's"
                    )
                }
                _ => {
                    for chunk in sessions.chunks(MAX_VEHICLES_IN_A_CALL) {
                        let answer = group.ask(|it| it.act_on_command(action, id, chunk));
                        tally.add(answer.context("it is safe to run this again")?)?;
                    }
                }
            }
        }
        tally.print();
        // A command that was stopped part of the way through its list never reached the other mailboxes.
        let is_excused = |why| why == api::commands::Refused::NoSuchCommand && tally.has_commands();
        let failures = tally.failures(is_excused);
        ensure!(
            action != Action::Cancel || tally.count_of(|it| it == State::Queued) == 0,
            "{failures}\nfor 30 days after a restore or an unsafe recovery, any command may repeat one that the lost history sent; to stop offering it, give --force"
        );
        ensure!(failures.is_empty(), "{failures}");
        let without_it = tally.failures(|_| false);
        ensure!(
            without_it.is_empty() || action != Action::Cancel || !tally.has_any_expired(),
            "{without_it}\nthe command has expired and will not be offered, but a mailbox may have forgotten by now that it was done"
        );
        Ok(())
    }
}

fn held_in(group: &mut Group) -> anyhow::Result<BTreeMap<Option<CommandId>, Vec<SessionId>>> {
    let mut states = BTreeMap::new();
    feed::read_to_the_end(group, |page| {
        states.extend(page.iter().map(|it| ((it.id, it.session), it.state)));
    })?;
    let mut held = BTreeMap::<_, Vec<_>>::new();
    for ((id, session), _) in states.into_iter().filter(|it| it.1 == State::Held) {
        held.entry(Some(id)).or_default().push(session);
    }
    Ok(held)
}
