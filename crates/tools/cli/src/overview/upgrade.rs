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
