//! Says what an operator has left to do of an upgrade.

use directory::ServerId;
use health::Upgrade;

use crate::text;

/// In the order to take them. There are none once the upgrade is finalised and every server runs this release.
pub fn upgrade_steps(upgrade: &Upgrade) -> Vec<String> {
    let named = |ids: &[ServerId]| (!ids.is_empty()).then(|| text::servers(ids));
    let (outdated, release) = (named(&upgrade.outdated), env!("CARGO_PKG_VERSION"));
    if upgrade.is_finalised() {
        return Vec::from_iter(outdated.map(|servers| {
            format!(
                "The upgrade has been finalised, so the previous release cannot take part, but it runs on {servers}. \
                 Install wrenfield {release} there, and restart it."
            )
        }));
    }
    if upgrade.group_version.needs_migration() {
        return migration_steps(upgrade, outdated, named(&upgrade.silent));
    }
    let replace = outdated.map(|servers| {
        format!(
            "The previous release runs on {servers}. To upgrade, install wrenfield {release} on one server at a time, \
             and restart it after `wrenfield safe-to stop --wait`."
        )
    });
    let find = named(&upgrade.silent).map(|servers| {
        format!(
            "The upgrade cannot be finalised while it is not known which release runs on {servers}. Start each, or \
             remove it with `wrenfield remove`."
        )
    });
    let finalise = upgrade.is_ready().then(|| {
        "Every server runs the new release, but the upgrade is not finalised, so some new features are off. Run \
         `wrenfield upgrade --finalise`, after which no server can go back."
            .into()
    });
    [replace, find, finalise].into_iter().flatten().collect()
}

fn migration_steps(
    upgrade: &Upgrade,
    outdated: Option<String>,
    silent: Option<String>,
) -> Vec<String> {
    let (version, release) = (upgrade.group_version, env!("CARGO_PKG_VERSION"));
    let replace = outdated.map(|servers| {
        format!(
            "An earlier release runs on {servers}. A group on {version} cannot be upgraded one server at a time. Stop \
             every old server, and start wrenfield {release} on its disk. Or go back, by starting the old release on all."
        )
    });
    let find = silent.map(|servers| {
        format!(
            "The upgrade cannot be finalised while it is not known which release runs on {servers}. Start wrenfield \
             {release} there, or name any that is lost with `--without`."
        )
    });
    let finalise = format!(
        "Servers of wrenfield {release} acknowledge and answer nothing on {version}. Once no other release runs, run \
         `wrenfield upgrade --finalise`, after which no server can go back."
    );
    replace.into_iter().chain(find).chain([finalise]).collect()
}
