//! What data teams do: find vehicles, follow the feed, export, and let old reports go.

use crate::rig::{Group, assert_mentions};

/// The flags of someone who has a reader's credentials and one server's address, and no other file.
fn as_reader(group: &Group) -> String {
    format!("--dir nowhere --credentials wrenfield-group/reader --api {}", group.api_address(1))
}

#[test]
fn a_reader_finds_a_vehicle_by_name_without_the_authoritys_files() {
    let group = Group::new();
    let (mut van, reader) = (group.enroll("van"), as_reader(&group));
    assert_mentions(&group.refuse(&format!("query van {reader}")), &["no vehicle called van has connected"]);

    van.report(group.router());

    assert_eq!(group.query(&format!("van {reader}")), van.reports);
    for server in 1..=6 {
        assert_eq!(group.api(server).find("van").unwrap(), Some(van.vehicle.session()));
    }
}
