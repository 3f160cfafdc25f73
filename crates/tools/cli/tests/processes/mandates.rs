//! What an admin can and cannot do to the archive and to retention while the root key is locked away.

use std::fs;

use api::Refusal;
use directory::Archive;

use crate::rig::{Group, assert_mentions, wait_until};

#[test]
fn only_the_root_key_names_a_store_or_shortens_retention() {
    let group = Group::new();
    for store in ["first", "second", "his"] {
        fs::create_dir(group.path(store)).unwrap();
    }
    group.run("archive set first");
    group.run("archive set second");
    group.run("retain 7days --yes");
    group.run("retain 30days");
    let (authority, vault) = (group.paths.authority(), group.path("vault"));
    fs::rename(&authority, &vault).unwrap();

    for line in [
        "archive set his --yes",
        "archive set first --yes",
        "retain 7days --yes",
    ] {
        assert_mentions(
            &group.refuse(line),
            &["needs the root key", "nothing was changed"],
        );
    }
    group.run("archive pause");
    let (api, his) = (
        group.api(1),
        format!("file://{}", group.path("his").display()),
    );
    let is_refused = |answer: Result<_, _>| {
        matches!(
            answer.unwrap_err(),
            api::Error::Refused(Refusal::NotMandated)
        )
    };
    wait_until("the API to refuse both", || {
        is_refused(api.retain(1.try_into().ok()))
            && is_refused(api.set_archive(Some(&Archive::new(his.clone(), 1)), 0))
    });
    assert_eq!(fs::read_dir(group.path("his")).unwrap().count(), 0);

    assert_mentions(&group.run("archive set second --after 1h"), &["second"]);
    assert_mentions(&group.run("retain forever"), &["for ever"]);
    assert_mentions(&group.run("retain 30days --yes"), &["30 days"]);

    fs::rename(&vault, &authority).unwrap();
    let rolled = group.run(&format!(
        "root roll {}",
        group.paths.successor_key(1).display()
    ));
    assert_mentions(&rolled, &["the root allows", "second"]);
    assert_mentions(&group.run("archive"), &["second"]);
    assert_mentions(&group.run("retain"), &["30 days"]);
}
