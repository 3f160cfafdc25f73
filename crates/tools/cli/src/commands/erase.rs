//! `erase`: destroys vehicles' reports.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use api::commands::CommandStatus;
use api::{Client, Refusal, Summary};
use authority::{Name, Paths};
use directory::{Erasure, GroupVersion, ServerId};
use keys::WallTime;
use server::mail::State;
use wire::SessionId;

use crate::{
    consent::Consent,
    group::{Group, Target, is_given_up, unknown_vehicle},
    handover,
    purging::{GONE, destroy, destroy_all, purge},
    text, times,
    unconfirmed::Unconfirmed,
    vehicle_list::{self, at_once},
};

const CHANGE: &str = "the erasure";

/// Erase a vehicle's reports, or those of a list of vehicles, for good. It says how many, and asks first
///
/// No reader is given them once it returns. Their bytes leave the servers' disks and the archive within 30 days, and
/// `wrenfield status` shows what is outstanding. The vehicle can go on reporting: to stop that, `revoke` it first.
#[derive(clap::Args)]
pub struct Erase {
    /// The name that it was enrolled under, or its session id
    #[arg(required_unless_present = "vehicles")]
    name: Option<Name>,
    /// Erase every vehicle in this CSV file. Its header is `name`, and if you like `session`
    #[arg(long, value_name = "FILE", conflicts_with = "name")]
    vehicles: Option<PathBuf>,
    /// Erase only the reports received before this time, like 2027-01-04T16:00:00Z, or this long ago, like 7days
    #[arg(long = "until", id = "until", value_name = "WHEN", value_parser = times::past)]
    given_until: Option<times::Past>,
    #[arg(skip)]
    until: Option<WallTime>,
    /// Destroy the bytes now, and wait until they are gone, or fail and say where they may be. That writes the history of its shard again
    // It destroys the bytes without the wait of up to 30 days. The gain was not measured. Off by default, since each
    // purge writes all of a shard's history again, so erasures are batched. Turn it on when a deadline is nearer than
    // that. See journal/erasure.md.
    #[arg(long)]
    now: bool,
    #[arg(skip = times::now())]
    began: WallTime,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Erase {
    pub fn run(mut self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let directory = group.latest_directory()?;
        if let Some(given) = self.given_until {
            self.until = Some(handover::date_of(&mut group, given)?);
        }
        // A group that is founded from the archive numbers its servers after the former group's.
        if !group
            .ask(Client::directory)?
            .layout
            .members
            .contains_key(&ServerId(1))
        {
            eprintln!(
                "note: if this group was restored, the former group's folder there may have reports of \
                 {}, even if this group knows of none. No erasure reaches that, so delete it, as `restore` said",
                self.name.as_ref().map_or("these vehicles", Name::as_str)
            );
        }
        match &self.vehicles {
            Some(file) => self.erase_all(group, paths, &directory, file),
            None => self.erase_one(group, paths, &directory),
        }
    }

    fn name(&self) -> &Name {
        self.name.as_ref().expect("it is required without a list")
    }

    fn erase_one(
        &self,
        mut group: Group,
        paths: &Paths,
        directory: &api::PublicDirectory,
    ) -> anyhow::Result<()> {
        let name = self.name();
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
        let doomed = Doomed::of(&mut group, (session, &summary), self.until, directory)?;
        let (count, mail) = (doomed.count, &doomed.mail);
        let reports = text::count(count, "report");
        let may_have_uncounted = count == 0 && doomed.reaches_lost_histories;
        let which = self.which_reports();
        let mut harms = Vec::new();
        if may_have_uncounted {
            let dated = (doomed.call.until_ms).map_or(String::new(), |_| format!(" from{which}"));
            harms.push(format!(
                "This destroys any reports of {name} (session {session}){dated} that a restore or an unsafe recovery has \
                 left in the archive, for good. It has no others{dated} that are not erased already."
            ));
        } else if count > 0 {
            harms.push(format!(
                "This destroys {reports} of {name} (session {session}), for good: all that it has saved{which}, less any that have expired."
            ));
            harms.extend(self.about_lost_histories([&doomed]));
        }
        if let Some(mail) = &mail.doomed {
            harms.push(format!("This destroys {mail} in the mailbox of {name}."));
        }
        if !harms.is_empty() {
            self.consent.ask(&harms.join(" "))?;
        }
        mail.ensure_no_more(&mut group, session)?;
        // Even if all are erased already, since the first attempt may have ended before that was safe to say.
        let changes = self.hide(&mut group, session, &doomed.call)?;
        match count {
            0 if may_have_uncounted => {
                println!("erased whatever was left of the reports of {name}")
            }
            0 => println!("{name} has no reports{which} that are not erased already"),
            _ => println!("erased {reports} of {name}"),
        }
        if let Some(mail) = &mail.doomed {
            println!("erased {mail} in its mailbox");
        }
        if self.until.is_some() {
            let first = doomed.call.below.max(summary.erased);
            println!(
                "its reports from number {first} on stay. {}",
                handover::STILL_ON_BOARD
            );
        }
        // An earlier release's bootstrap left them, and so does one from another copy of the folder.
        super::bootstrap::delete_first_checkpoints(paths, directory.group)?;
        if self.now {
            self.finish_now(&mut group, &[session], &changes)?;
            println!("{GONE}");
        } else if !harms.is_empty() {
            self.say_when_they_go();
        }
        if !summary.revoked && self.until.is_none() {
            println!(
                "its later reports are still saved; to stop that, run `wrenfield revoke {name}`"
            );
        }
        Ok(())
    }

    fn erase_all(
        &self,
        mut group: Group,
        paths: &Paths,
        directory: &api::PublicDirectory,
        file: &Path,
    ) -> anyhow::Result<()> {
        let listed = vehicle_list::read(file, &group, paths).context("nothing was erased")?;
        let doomed = at_once(&group, &listed, |group, it| {
            Doomed::of(group, (it.session, &it.summary), self.until, directory)
                .with_context(|| format!("nothing was erased: {}", it.name))
        })?;
        let count: u64 = doomed.iter().map(|it| it.count).sum();
        let mail: usize = doomed.iter().map(|it| it.mail.counted.len()).sum();
        let mut what = text::count(count, "report");
        if mail > 0 {
            what += &format!(", and {} or held commands,", text::count(mail, "result"));
        }
        let what = format!("{what} of {}", text::count(listed.len(), "vehicle"));
        let does_harm = count > 0 || mail > 0 || doomed.iter().any(|it| it.reaches_lost_histories);
        if does_harm {
            let names = Vec::from_iter(listed.iter().map(|it| &it.name));
            let harm = format!(
                "This destroys {what}, for good: all that they have saved{}, less any that have expired. They are {}.",
                self.which_reports(),
                text::list(&names)
            );
            let harms =
                Vec::from_iter([harm].into_iter().chain(self.about_lost_histories(&doomed)));
            self.consent.ask(&harms.join(" "))?;
        }
        at_once(&group, &doomed, |group, it| {
            (it.mail.ensure_no_more(group, it.session))
                .with_context(|| format!("session {}", it.session))
        })?;
        let changes = Unconfirmed::of_each(
            &mut group,
            &doomed,
            ("some erasures", &self.how_to_repeat()),
            |group, it, changes| {
                group.finish(|server| {
                    changes.call(server, it.session, |to| to.erase_as(it.session, &it.call))
                })
            },
        )?;
        self.confirm_unless_now(&changes, &mut group)?;
        println!("erased {what}");
        if self.until.is_some() {
            println!("their later reports stay. {}", handover::STILL_ON_BOARD);
        }
        super::bootstrap::delete_first_checkpoints(paths, directory.group)?;
        if self.now {
            let sessions = Vec::from_iter(doomed.iter().map(|it| it.session));
            self.finish_now(&mut group, &sessions, &changes)?;
            println!("{GONE}");
        } else if does_harm {
            self.say_when_they_go();
        }
        if self.until.is_none() && listed.iter().any(|it| !it.summary.revoked) {
            println!(
                "later reports are still saved; to stop that, run `wrenfield revoke --vehicles {}`",
                file.display()
            );
        }
        Ok(())
    }

    fn which_reports(&self) -> String {
        (self.until).map_or(String::new(), |it| format!(" before {}", times::date(it)))
    }

    /// Without --until, nobody would expect those reports to stay.
    fn about_lost_histories<'a>(
        &self,
        doomed: impl IntoIterator<Item = &'a Doomed>,
    ) -> Option<String> {
        let first = doomed.into_iter().find(|it| it.reaches_lost_histories)?;
        let is_news = self.until.is_some() || self.vehicles.is_some();
        is_news.then(|| match first.call.until_ms {
            Some(_) => "It also destroys any from before that time that a restore or an unsafe recovery has left in the \
                        archive."
                .into(),
            None => "Where that is all of a vehicle's reports, it also destroys any that a restore or an unsafe recovery has \
                     left in the archive, whatever their dates."
                .into(),
        })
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
        self.confirm_unless_now(&changes, group)?;
        Ok(changes)
    }

    fn confirm_unless_now(&self, changes: &Unconfirmed, group: &mut Group) -> anyhow::Result<()> {
        match self.now {
            true => changes.warn_if_slow(group, CHANGE, "Its purge goes on meanwhile"),
            false => {
                let confirm = |name| format!("Once that is mended, run `wrenfield confirm {name}`");
                let next_step = (self.name.as_ref()).map_or_else(|| self.how_to_repeat(), confirm);
                changes.confirm(group, CHANGE, &next_step)?
            }
        }
        Ok(())
    }

    /// What --now adds to an erasure that is in force.
    fn finish_now(
        &self,
        group: &mut Group,
        sessions: &[SessionId],
        changes: &Unconfirmed,
    ) -> anyhow::Result<()> {
        let again = format!("run {}", self.purge_command());
        destroy_all(group, sessions, &again)?;
        changes.confirm(group, CHANGE, &format!("Once that is mended, {again}"))
    }

    fn say_when_they_go(&self) {
        println!(
            "their bytes will be gone within 30 days. {} destroys them at once, as --now would have, and erases nothing more",
            self.purge_command()
        );
    }

    /// No advice may be a bare repeat of this command, which would take the reports that have come since.
    fn purge_command(&self) -> String {
        match &self.vehicles {
            Some(file) => format!("`wrenfield purge --vehicles {}`", file.display()),
            None => format!("`wrenfield purge {}`", self.name()),
        }
    }

    fn how_to_repeat(&self) -> String {
        let until = std::time::UNIX_EPOCH + self.until.unwrap_or(self.began).since(WallTime(0));
        format!(
            "Once that is mended, repeat this command. If later reports are to stay, give it --until {}",
            humantime::format_rfc3339_millis(until)
        )
    }

    /// For a vehicle whose reports the group cannot count.
    fn ensure_all_are_meant(&self) -> anyhow::Result<()> {
        ensure!(
            self.until.is_none(),
            "the group has lost the reports of {}, so it cannot tell which came before that time. Nothing was erased. \
             Without --until, this erases whatever is left of them",
            self.name()
        );
        Ok(())
    }

    /// A shard whose log was lost or taken back may have forgotten a vehicle whose reports are in its parent, or in the store.
    fn erase_uncounted(
        &self,
        group: &mut Group,
        session: SessionId,
        below: u64,
        why: &str,
    ) -> anyhow::Result<()> {
        self.ensure_all_are_meant()?;
        let name = self.name();
        self.consent.ask(&format!(
            "This destroys whatever is left of the reports of {name} (session {session}), {why}."
        ))?;
        let erase = api::Erase {
            below,
            all: true,
            commands_before_ms: None,
            until_ms: None,
        };
        let changes = self.hide(group, session, &erase)?;
        println!("erased whatever was left of the reports of {name}");
        if self.now {
            self.finish_now(group, &[session], &changes)?;
        }
        Ok(())
    }

    /// No shard has its prefix, so the group answers only once the bytes are gone.
    fn erase_in_a_lost_site(&self, group: &mut Group, session: SessionId) -> anyhow::Result<()> {
        self.ensure_all_are_meant()?;
        let name = self.name();
        self.consent.ask(&format!(
            "This destroys whatever the archive has of the reports of {name} (session {session}), whose site a restore \
             or an unsafe recovery has lost. It does so now, and waits for that."
        ))?;
        let erase = api::Erase {
            below: 0,
            all: true,
            commands_before_ms: None,
            until_ms: None,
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
        destroy(group, session, &format!("run `wrenfield purge {session}`"))?;
        println!(
            "their bytes are gone from this group's folder in the archive; wipe the disks of any server that the restore left out"
        );
        Ok(())
    }
}

/// What an erasure would take from a vehicle that the group knows.
struct Doomed {
    session: SessionId,
    call: api::Erase,
    /// Of its reports that are not erased already.
    count: u64,
    mail: Mail,
    /// The group takes an erasure of every report to mean those of other histories too, and one with a date likewise.
    reaches_lost_histories: bool,
}

impl Doomed {
    fn of(
        group: &mut Group,
        (session, summary): (SessionId, &Summary),
        until: Option<WallTime>,
        directory: &api::PublicDirectory,
    ) -> anyhow::Result<Self> {
        let below = until.map(|it| handover::first_report_since(group, session, it));
        let below = below.transpose()?.unwrap_or(summary.reports);
        let mail = Mail::of(group, session, until, directory.group_version)?;
        let until_ms = until.filter(|_| directory.group_version >= GroupVersion::V5);
        Ok(Self {
            session,
            call: api::Erase {
                below,
                all: until.is_none(),
                commands_before_ms: mail.before,
                until_ms,
            },
            count: below.saturating_sub(summary.erased),
            mail,
            reaches_lost_histories: (below >= summary.reports || until_ms.is_some())
                && directory.has_lost_a_history(),
        })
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
    fn of(
        group: &mut Group,
        session: SessionId,
        until: Option<WallTime>,
        version: GroupVersion,
    ) -> anyhow::Result<Self> {
        let mut commands = Self::erasable(group, session)?;
        commands.retain(|it| until.is_none_or(|until| it.changed_ms < until));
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
