//! Naming zones in a running group, and what it then says that it would survive.

use crate::rig::{Group, Shell, assert_mentions, wait_until};

#[test]
fn a_running_group_names_its_zones_and_moves_until_it_would_survive_any() {
    let group = Group::with("--vehicles 0");
    let status = group.wait_until_healthy();
    let site = |server: usize| status["servers"][server]["site"].as_str().unwrap();
    let [first, second, third] = [0, 2, 4].map(site);
    assert_mentions(
        &group.run("status"),
        &["survives the loss of any one site; not of two sites"],
    );
    for (flags, complaint) in [
        ("--zone west=nowhere".into(), "no site named \"nowhere\""),
        (format!("--zone a/b={first}"), "a zone's name is"),
        (
            format!("--zone a={first} --no-zone {first}"),
            "only one zone",
        ),
        ("--spread far".into(), "wide, quick, paired or nearest"),
    ] {
        let mut refused = group.start(&format!("placement {flags}"), "");
        assert!(!refused.wait().success());
        assert_mentions(&refused.stderr(), &[complaint]);
    }

    group.run(&format!(
        "placement --zone West={first},{second} --zone east={third}"
    ));
    let said = group.run("placement");
    assert_mentions(
        &said,
        &["a zone such as west", "6 shards and the control group"],
    );
    let moved = format!("add --site {first} --zone east");
    assert_mentions(&group.refuse(&moved), &["wrenfield placement --zone"]);

    group.under_load(|_| {
        group.run("add --site north --location 2,1 --zone north");
        wait_until("no zone has a majority", || {
            group.run("placement").contains("of any zone")
        });
    });

    group.run("placement --spread paired --zone pole=north");
    group.run("recover");
    assert_mentions(&group.run("placement"), &["paired", "pole has north"]);
}

#[test]
fn init_takes_zones_and_a_spread_and_says_what_the_group_would_survive() {
    let shell = Shell::new();
    let write = |spread: &str, zones: &str| {
        let site = |(x, zone)| {
            format!("site s{x} {x} 0 zone {zone}\nserver 127.0.{x}.1\nserver 127.0.{x}.2\n")
        };
        let sites = String::from_iter((1..).zip(zones.chars()).map(site));
        std::fs::write(shell.path("list"), format!("spread {spread}\n{sites}")).unwrap();
    };
    write("wide", "aaabbbcccc");
    let everything = "any two sites, or of any three neighbouring sites, or of any zone\n";
    assert_mentions(&shell.run("--dir wide init list"), &[everything]);
    write("paired", "aaabbbcccc");
    assert_mentions(
        &shell.run("--dir paired init list"),
        &["any one site, or of any zone; not of two sites"],
    );
    write("wide", "aab?c");
    assert_mentions(
        &shell.refuse("--dir bad init list"),
        &["line 11", "a zone's name"],
    );
}
