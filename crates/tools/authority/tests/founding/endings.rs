//! The operator's list of endings gives back what its admins have signed, and nothing else.

use std::{fs, path::Path};

use api::{Ending, GroupTime, Identity, KeyRecord, endings::Entry};
use wire::SessionId;
use wrenfield_authority::{Authority, EndingList, Paths};

use super::found;

fn revocation(group: u64, session: u64) -> Ending {
    Ending {
        group,
        recovery: 0,
        at: GroupTime(1),
        key: KeyRecord {
            session: SessionId(session),
            name: None,
            public_key: None,
            key_serial: 0,
            revoked: true,
            replacements: Vec::new(),
        },
        erased: None,
    }
}

fn add(list: &EndingList, endings: &[Ending], signer: &Path) {
    list.add(&Entry::sign_all(endings, signer).unwrap())
        .unwrap();
}

#[test]
fn a_list_outlasts_a_crash_and_an_editor_but_names_a_damaged_line() {
    let (folder, authority) = found();
    let named = Paths::new(folder.path()).with_endings_in(Some(folder.path().join("list")));
    let (list, admin) = (named.endings(), authority.paths().admin());
    assert!(list.of_group(1).is_err());

    add(&list, &[revocation(1, 7), revocation(2, 8)], &admin);
    let text = fs::read_to_string(&list.file).unwrap();
    let saved = format!("\u{feff}{}{}", text.replace('\n', "\r\n"), &text[1..30]);
    fs::write(&list.file, saved).unwrap();
    add(&list, &[revocation(1, 9)], &admin);
    assert_eq!(
        list.of_group(1).unwrap(),
        [revocation(1, 7), revocation(1, 9)]
    );

    for (from, to) in [("revoked", "revolted"), ("\"session\":7", "\"session\":6")] {
        fs::write(&list.file, text.replace(from, to)).unwrap();
        assert!(list.of_group(1).unwrap_err().to_string().contains("line 2"));
    }
}

#[test]
fn a_line_counts_only_if_one_of_the_groups_own_admins_has_signed_it() {
    let ((_ours, authority), (_theirs, stranger)) = (found(), found());
    let list = authority.paths().endings();
    for signer in [authority.paths().reader(), stranger.paths().admin()] {
        add(&list, &[revocation(1, 7)], &signer);
        let refusal = list.of_group(1).unwrap_err().to_string();
        assert!(refusal.contains("not signed by an admin"), "{refusal}");
        fs::remove_file(&list.file).unwrap();
    }
}

#[test]
fn a_line_outlasts_its_admins_key_and_two_roots() {
    let (folder, mut authority) = found();
    let (paths, mut signed) = (authority.paths().clone(), Vec::new());
    for root in 1..=2 {
        signed.push(revocation(1, root.into()));
        add(
            &paths.endings(),
            &[revocation(1, root.into())],
            &paths.admin(),
        );
        authority = Authority::roll(folder.path(), &paths.successor_key(root), None).unwrap();
        let admin = Identity::Admin("operator".into());
        authority.issue(admin, &paths.admin()).unwrap();
        (authority.note_retirement(&authority.retirement().unwrap())).unwrap();
    }
    assert_eq!(paths.endings().of_group(1).unwrap(), signed);
}
