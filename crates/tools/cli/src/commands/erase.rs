//! `erase`: destroys one vehicle's reports.

use anyhow::{anyhow, ensure};
use api::commands::CommandStatus;
use api::{Client, Refusal};
use authority::{Name, Paths};
use directory::{Erasure, GroupVersion, ServerId};
use keys::WallTime;
use server::mail::State;
use wire::SessionId;

use crate::{
    consent::Consent,
    group::{Group, Target, is_given_up, unknown_vehicle},
    purging::{destroy, purge},
    text,
    unconfirmed::{REPEAT, Unconfirmed},
};

const CHANGE: &str = "the erasure";

/// Erase all of one vehicle's reports, for good. It says how many, and asks first
///
/// No reader is given them once it returns. Their bytes leave the servers' disks and the archive within 30 days, and
/// `wrenfield status` shows what is outstanding. The vehicle can go on reporting: to stop that, `revoke` it first.
#[derive(clap::Args)]
pub struct Erase {
    /// The name that it was enrolled under, or its session id
    name: Name,
    /// Destroy the bytes now, and wait until they are gone, or fail and say where they may be. That writes the history of its shard again
    // It destroys the bytes without the wait of up to 30 days. The gain was not measured. Off by default, since each
    // purge writes all of a shard's history again, so erasures are batched. Turn it on when a deadline is nearer than
    // that. See journal/erasure.md.
    #[arg(long)]
    now: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Erase {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (mut group, name) = (self.target.connect(paths)?, &self.name);
        let directory = group.latest_directory()?;
        // A group that is founded from the archive numbers its servers after the former group's.
        if !group
            .ask(Client::directory)?
            .layout
            .members
            .contains_key(&ServerId(1))
        {
            eprintln!(
                "note: if this group was restored, the former group's folder there may have reports of \
                 {name}, even if this group knows of none. No erasure reaches that, so delete it, as `restore` said"
            );
        }
        if let Some(session) = of_a_lost_site(&mut group, paths, name)? {
            return self.erase_in_a_lost_site(&mut group, session);
        }
        let session = match name.as_session() {
            Some(id)
                if group.look_up_vehicle(paths, name)?.is_none()
                    && may_be_forgotten(&mut group, id)? =>
            {
                id
            }
            _ => group.find_session(paths, name)?,
        };
        let summary = group.ask(|server| match server.summary(session) {
            answer if is_given_up(&answer) => Ok(None),
            answer => answer.map(Some),
        })?;
        let Some(summary) = summary else {
            return self.erase_uncounted(&mut group, session, u64::MAX, "whose shard was given up");
        };
        let Some(summary) = summary else {
            ensure!(
                may_be_forgotten(&mut group, session)?,
                unknown_vehicle(name)
            );
            let why = "which the group does not know, but a history that it has lost may have";
            return self.erase_uncounted(&mut group, session, 0, why);
        };
        // If its shard was silent just now, the look-up had only the files here to go by.
        ensure!(
            name.as_session() == Some(session) || summary.name.as_ref().is_none_or(|it| it == name),
            "session {session} is another vehicle's, whose name has the same hash as {name}"
        );
        let count = summary.reports.saturating_sub(summary.erased);
        let reports = text::count(count, "report");
        let may_have_uncounted = count == 0 && directory.has_lost_a_history();
        let mail = Mail::of(&mut group, session, directory.group_version)?;
        let mut harms = Vec::new();
        if may_have_uncounted {
            harms.push(format!(
                "This destroys any reports of {name} (session {session}) that a restore or an unsafe recovery has left \
                 in the archive, for good. It has no others that are not erased already."
            ));
        } else if count > 0 {
            harms.push(format!(
                "This destroys {reports} of {name} (session {session}), for good: all that it has saved, less any that have expired."
            ));
        }
        if let Some(mail) = &mail.doomed {
            harms.push(format!("This destroys {mail} in the mailbox of {name}."));
        }
        if !harms.is_empty() {
            self.consent.ask(&harms.join(" "))?;
        }
        mail.ensure_no_more(&mut group, session)?;
        let erase = api::Erase {
            below: summary.reports,
            all: true,
            commands_before_ms: mail.before,
        };
        // Even if all are erased already, since the first attempt may have ended before that was safe to say.
        let changes = self.hide(&mut group, session, &erase)?;
        match count {
            0 if may_have_uncounted => {
                println!("erased whatever was left of the reports of {name}")
            }
            0 => println!("{name} has no reports that are not erased already"),
            _ => println!("erased {reports} of {name}"),
        }
        if let Some(mail) = &mail.doomed {
            println!("erased {mail} in its mailbox");
        }
        // An earlier release's bootstrap left them, and so does one from another copy of the folder.
        super::bootstrap::delete_first_checkpoints(paths, directory.group)?;
        if self.now {
            destroy(&mut group, session)?;
            changes.confirm(&mut group, CHANGE, REPEAT)?;
            // The store may have folders that no note leads to, such as an operator's own copy.
            println!(
                "their bytes are gone from the group's servers, and from its folder in the archive"
            );
        } else if !harms.is_empty() {
            println!(
                "their bytes will be gone within 30 days; to destroy them now, repeat this with --now"
            );
        }
        if !summary.revoked {
            println!(
                "its later reports are still saved; to stop that, run `wrenfield revoke {name}`"
            );
        }
        Ok(())
    }

    /// A purge must not wait for the store. So with --now, the caller confirms the erasure after that.
    fn hide(
        &self,
        group: &mut Group,
        session: SessionId,
        erase: &api::Erase,
    ) -> anyhow::Result<Unconfirmed> {
        let mut changes = Unconfirmed::default();
        group.finish(|server| changes.call(server, session, |it| it.erase_as(session, erase)))?;
        match self.now {
            true => changes.warn_if_slow(group, CHANGE, "Its purge goes on meanwhile"),
            false => changes.confirm(group, CHANGE, REPEAT)?,
        }
        Ok(changes)
    }

    /// A shard whose log was lost or taken back may have forgotten a vehicle whose reports are in its parent, or in the store.
    fn erase_uncounted(
        &self,
        group: &mut Group,
        session: SessionId,
        below: u64,
        why: &str,
    ) -> anyhow::Result<()> {
        let name = &self.name;
        self.consent.ask(&format!(
            "This destroys whatever is left of the reports of {name} (session {session}), {why}."
        ))?;
        let erase = api::Erase {
            below,
            all: true,
            commands_before_ms: None,
        };
        let changes = self.hide(group, session, &erase)?;
        println!("erased whatever was left of the reports of {name}");
        if self.now {
            destroy(group, session)?;
            changes.confirm(group, CHANGE, REPEAT)?;
        }
        Ok(())
    }

    /// No shard has its prefix, so the group answers only once the bytes are gone.
    fn erase_in_a_lost_site(&self, group: &mut Group, session: SessionId) -> anyhow::Result<()> {
        let name = &self.name;
        self.consent.ask(&format!(
            "This destroys whatever the archive has of the reports of {name} (session {session}), whose site a restore \
             or an unsafe recovery has lost. It does so now, and waits for that."
        ))?;
        let erase = api::Erase {
            below: 0,
            all: true,
            commands_before_ms: None,
        };
        purge(group, |server| server.erase_as(session, &erase)).map_err(|error| {
            match error.downcast_ref() {
                Some(api::Error::Refused(Refusal::NoSuchShard(_))) => anyhow!(
                    "no shard looks after what that site left in the archive; run `wrenfield archive set` if no store is \
                     set, or add the site again, and repeat this. If the restore lost its whole region, add that again, \
                     and set its store"
                ),
                _ => error,
            }
        })?;
        println!("erased whatever was left of the reports of {name}");
        // The site may have been added again meanwhile, and its own shard then has the erasure.
        destroy(group, session)?;
        println!(
            "their bytes are gone from this group's folder in the archive; wipe the disks of any server that the restore left out"
        );
        Ok(())
    }
}

/// What an erasure would take from a vehicle's mailbox.
#[derive(Default)]
struct Mail {
    /// In words, if there is anything.
    doomed: Option<String>,
    /// Spares what comes after the operator was asked.
    before: Option<WallTime>,
    counted: Vec<CommandStatus>,
}

impl Mail {
    fn of(group: &mut Group, session: SessionId, version: GroupVersion) -> anyhow::Result<Self> {
        let commands = Self::erasable(group, session)?;
        let held = commands.iter().filter(|it| it.state == State::Held).count();
        let counts = [(commands.len() - held, "result"), (held, "held command")];
        let counts = counts.iter().filter(|(count, _)| *count > 0);
        let words = Vec::from_iter(counts.map(|&(count, what)| text::count(count as u64, what)));
        // Even if the mailbox has none, the disks may have those that it has forgotten.
        let latest = commands.iter().map(|it| it.changed_ms.0).max();
        let before = match latest {
            None if version >= GroupVersion::V4 => Erasure::NO_MAIL_ANEW,
            latest => WallTime(latest.unwrap_or(0) + 1),
        };
        Ok(Self {
            doomed: (!words.is_empty()).then(|| words.join(" and ")),
            before: Some(before),
            counted: commands,
        })
    }

    fn erasable(group: &mut Group, session: SessionId) -> anyhow::Result<Vec<CommandStatus>> {
        let mut commands = group.ask(|server| server.mailbox(session))?.commands;
        commands.retain(|it| it.result.is_some() || it.state == State::Held);
        Ok(commands)
    }

    /// If fast clocks dated one that was counted, `before` takes in some that have come while the question was open.
    fn ensure_no_more(&self, group: &mut Group, session: SessionId) -> anyhow::Result<()> {
        let is_more = |it: &CommandStatus| {
            Some(it.changed_ms) < self.before && !self.counted.iter().any(|known| known.id == it.id)
        };
        ensure!(
            self.counted.is_empty() || !Self::erasable(group, session)?.iter().any(is_more),
            "its mailbox has more results or held commands now, so nothing was erased; run this again"
        );
        Ok(())
    }
}

/// The vehicle's session, if its prefix is kept for a site that has yet to be added again.
fn of_a_lost_site(
    group: &mut Group,
    paths: &Paths,
    name: &Name,
) -> anyhow::Result<Option<SessionId>> {
    let Some(session) = paths.look_up(name)?.or(name.as_session()) else {
        return Ok(None);
    };
    let (seen, prefix) = (group.ask(Client::directory)?, session.prefix());
    if !seen.signed.prefixes.is_reserved(prefix) || seen.layout.shards.contains_key(&prefix.root())
    {
        return Ok(None);
    }
    // To this history the name was free.
    if name.as_session() != Some(session)
        && let Some(theirs) = group.look_up_by_hash(paths, name, None)?
    {
        return Err(Refusal::AmbiguousName(vec![session, theirs]).into());
    }
    Ok(Some(session))
}

/// Whether a lost history may have known a session that neither the group nor the files here do.
fn may_be_forgotten(group: &mut Group, session: SessionId) -> anyhow::Result<bool> {
    let directory = group.latest_directory()?;
    Ok(directory.has_lost_a_history() && directory.layout.shard_of(session).is_some())
}
