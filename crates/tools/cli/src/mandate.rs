//! Keeps the root's [`Mandate`] in step with the settings that an operator makes.
//!
//! A command widens it, makes its change, and then narrows it. So it allows the present settings at every step, and a
//! command that is interrupted leaves nothing allowed that the root did not choose.

use std::{thread, time::Duration};

use anyhow::{Context, bail};
use api::{PublicDirectory, Refusal};
use authority::{Authority, Paths};
use directory::{Mandate, Signed};
use orders::Verified;

use crate::{group::Group, survey::Survey, text};

/// Each is lost only to another operator's change, or to a server that had yet to hear of the last one.
const MAX_TRIES: usize = 10;

/// Fails unless the root key is here. `what` needs it.
pub fn root_key(paths: &Paths, what: &str) -> anyhow::Result<Authority> {
    Authority::open(paths.dir())
        .with_context(|| format!("{what} needs the root key, so nothing was changed"))
}

/// Signs what `edit` makes of the group's mandate, and returns once the group has that.
pub fn amend(
    authority: &Authority,
    group: &mut Group,
    edit: impl Fn(&mut Mandate, &PublicDirectory),
) -> anyhow::Result<()> {
    despite_races(|| {
        let survey = Survey::take(authority, group)?;
        authority.check_root(&survey.statements())?;
        match amended(authority, &survey.signed(authority), |it| {
            edit(it, survey.latest())
        }) {
            Some(signed) => group.finish(|server| server.set_mandate(&signed)),
            None => Ok(()),
        }
    })
}

/// Like [`amend`], after a change that needed no root key. Returns what the root still allows, if that is more than
/// `edit` would, and its key is not here.
pub fn narrow(
    paths: &Paths,
    group: &mut Group,
    edit: impl Fn(&mut Mandate, &PublicDirectory),
) -> anyhow::Result<Option<Mandate>> {
    let seen = group.latest_directory()?;
    let Some(mut narrowed) = seen.mandate.clone() else {
        return Ok(None);
    };
    edit(&mut narrowed, &seen);
    if seen.mandate == Some(narrowed) {
        return Ok(None);
    }
    match Authority::open(paths.dir()) {
        Ok(authority) => amend(&authority, group, edit)
            .map(|()| None)
            .context("the setting has been made, but an admin could still undo it; run this again"),
        Err(_) => Ok(seen.mandate),
    }
}

/// The successor of the mandate in `signed`. `None` if it needs none.
pub fn amended(
    authority: &Authority,
    signed: &Verified,
    edit: impl FnOnce(&mut Mandate),
) -> Option<Signed<Mandate>> {
    let present = signed.mandate.as_ref().map(|it| it.value.clone());
    let mut next = present.clone().unwrap_or_default();
    edit(&mut next);
    (present.as_ref() != Some(&next))
        .then(|| authority.sign(next.following(&present.unwrap_or_default(), signed.series())))
}

/// The group takes a change only in place of what was checked. If it has something else by then, `procedure` begins again.
pub fn despite_races(mut procedure: impl FnMut() -> anyhow::Result<()>) -> anyhow::Result<()> {
    use Refusal::{ArchiveChanged, NotFinalised, NotMandated};
    for _ in 0..MAX_TRIES {
        match procedure() {
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(api::Error::Refused(
                        ArchiveChanged | NotMandated | NotFinalised
                    ))
                ) =>
            {
                thread::sleep(Duration::from_millis(rand::random_range(100..1000)))
            }
            outcome => return outcome,
        }
    }
    bail!(ArchiveChanged)
}

/// For a command that has signed settings which its operator did not give. `None` if they allow nothing.
pub fn describe(mandate: &Mandate) -> Option<String> {
    let stores = mandate
        .stores
        .iter()
        .map(|(_, url)| format!("history to go to {}", url.escape_debug()));
    let expiry = mandate
        .min_age_s
        .map(|it| format!("reports to expire after {} seconds", text::number(it)));
    let allowed = Vec::from_iter(stores.chain(expiry));
    (!allowed.is_empty()).then(|| {
        format!(
            "the root allows {}; if you did not choose that, run `wrenfield archive set` and `wrenfield retain`",
            text::list(&allowed)
        )
    })
}
