//! The list of addresses through a group's life: a change, a theft of the root, and a restore.

use std::{fs, net::SocketAddr};

use api::Refusal;
use authority::Authority;
use directory::{Published, Signed};
use wire::{AddressList, RootKey};

use crate::rig::{Group, assert_mentions, wait_until};

fn list_in(group: &Group, file: &str) -> AddressList {
    AddressList(fs::read(group.path(file)).unwrap().try_into().unwrap())
}

fn addresses(list: &AddressList) -> Vec<SocketAddr> {
    list.addresses().map(Into::into).collect()
}

/// Has the van report until it has kept the group's list, which each handshake may bring.
fn fetched(group: &Group) -> AddressList {
    group.run("addresses save list");
    let (list, kept) = (list_in(group, "list"), "van/credentials.outbox/addresses");
    wait_until("the van to fetch the list", || {
        group
            .start(
                "send --credentials van/credentials.json --new --patience 300",
                "hello\n",
            )
            .succeeds();
        list_in(group, kept) == list
    });
    list
}

/// Takes the plan's table for one further address out, or puts `other` in that address's place.
fn change_plan(group: &Group, folder: &str, address: SocketAddr, other: Option<&str>) {
    let plan = fs::read_to_string(group.path(folder).join("authority/plan.toml")).unwrap();
    let address = address.to_string();
    let tables = plan
        .split_inclusive("\n\n")
        .filter_map(|it| match it.contains(&address) {
            true => Some(it.replace(&address, other?)),
            false => Some(it.into()),
        });
    fs::write(group.path("new.toml"), String::from_iter(tables)).unwrap();
    let said = group.run(&format!("--dir {folder} init --update new.toml"));
    assert_mentions(&said, &["addresses publish"]);
}

#[test]
fn vehicles_follow_the_roots_list_through_a_change_a_theft_and_a_restore() {
    let mut group = Group::new();
    assert_mentions(
        &group.run("status"),
        &["a path after the loss of any two sites"],
    );
    group.run("enroll van");
    group.copy("wrenfield-group/vehicles/van", "van");
    let first = list_in(&group, "van/addresses.bin");
    let probed = group.run("addresses probe van/addresses.bin");
    assert_eq!(probed.matches("answers\n").count(), 4);
    fs::write(group.path("zeros"), [0; AddressList::BYTES]).unwrap();
    assert_mentions(&group.refuse("addresses probe zeros"), &["not a list"]);

    change_plan(&group, "wrenfield-group", addresses(&first)[3], None);
    assert_mentions(
        &group.run("addresses"),
        &["the plan here has other addresses"],
    );
    let given_up = addresses(&first)[3].to_string();
    assert_mentions(&group.refuse("addresses publish"), &[&given_up, "--yes"]);
    group.run("addresses publish --yes");
    let second = fetched(&group);
    assert_eq!(addresses(&second), addresses(&first)[..3]);
    wait_until("`status` to say what is not covered", || {
        group.status()["addresses"]["uncovered"] == serde_json::json!(["1", "2"])
    });

    // An admin has no root key, and an old list is no news.
    let (api, founding) = (group.api(1), group.paths.read_founding_file().unwrap());
    let thief = RootKey::from_seed(&[6; 32]);
    let forged = Published {
        list: thief.sign_addresses(u32::MAX.try_into().unwrap(), &addresses(&first)),
        sites: Vec::new(),
    };
    assert!(matches!(
        api.publish_addresses(&Signed::new(forged, founding.group, &thief)),
        Err(api::Error::Refused(Refusal::Invalid(_)))
    ));
    _ = api
        .publish_addresses(founding.signed.addresses.as_ref().unwrap())
        .unwrap();
    assert_eq!(fetched(&group), second);

    group.copy("wrenfield-group", "stolen");
    change_plan(&group, "stolen", addresses(&first)[1], Some("127.0.0.1:9"));
    group.run("--dir stolen addresses publish --yes");
    assert_ne!(addresses(&fetched(&group)), addresses(&second));
    group.run("root roll wrenfield-group/successor/root-1.key --stolen");
    let cured = fetched(&group);
    assert_eq!((addresses(&cured), cured.serial()), (addresses(&second), 1));
    let folders = Authority::open(group.paths.dir()).unwrap().address_list();
    assert_eq!(folders.unwrap().as_ref(), Some(&cured));

    group.restore("--to new-lake --revoked /dev/null");
    let restored = fetched(&group);
    assert!(restored.serial() > cured.serial() && addresses(&restored) == addresses(&cured));
}

/// Bug 3303.
#[test]
fn a_new_root_signs_no_address_that_its_plan_lacks_though_it_is_not_told_of_a_theft() {
    let group = Group::new();
    let mut ours = addresses(&list_in(&group, "wrenfield-group/authority/addresses.bin"));
    group.copy("wrenfield-group", "stolen");
    change_plan(&group, "stolen", ours.remove(1), Some("127.0.0.1:9"));
    group.run("--dir stolen addresses publish --yes");
    group.run("--dir stolen credential issue reader spy");
    let for_new_vehicles = || {
        let authority = Authority::open(group.paths.dir()).unwrap();
        authority.address_list().unwrap()
    };

    let roll = "root roll wrenfield-group/successor/root-1.key";
    assert_mentions(&group.refuse(&format!("{roll} --stolen")), &["--yes"]);
    let after_the_refusal = for_new_vehicles();
    assert_mentions(&group.run(roll), &["127.0.0.1:9"]);

    group.run("addresses save list");
    let list = list_in(&group, "list");
    assert_eq!(addresses(&list), ours);
    assert_eq!((after_the_refusal, for_new_vehicles()), (None, Some(list)));
}
