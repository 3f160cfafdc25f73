//! The files that put a group on anycast, and what `health` proves of them. testing/anycast tries them with BIRD.

use std::{fs, net::UdpSocket};

use serde_json::Value;

use crate::rig::{ManualGroup, Shell, assert_mentions, wait_until};

const LIST: &str = "\
# The fleet's servers
anycast 192.0.2.1/24
site évora 38.6 -7.9
bgp as 65101 neighbor 10.0.1.1 as 65001
server 10.0.1.11
server 10.0.1.12
site madrid 40.4 -3.7
bgp as 65102 neighbor 10.0.2.1 as 65002
server 10.0.2.11
server 10.0.2.12
site paris 48.9 2.4
bgp as 65103 neighbor 10.0.3.1 as 65003
server 10.0.3.11
";

fn read(shell: &Shell, file: &str) -> String {
    fs::read_to_string(shell.path(file)).unwrap()
}

fn targets(shell: &Shell) -> Vec<String> {
    let groups: Value = serde_json::from_str(&read(shell, "wrenfield-group/targets.json")).unwrap();
    serde_json::from_value(groups[0]["targets"].clone()).unwrap()
}

#[test]
fn a_list_as_people_save_it_gives_the_same_plan_as_a_clean_one() {
    let plan_from = |list: &[u8]| {
        let shell = Shell::new();
        fs::write(shell.path("machines.txt"), list).unwrap();
        shell.run("init machines.txt");
        read(&shell, "wrenfield-group/authority/plan.toml")
    };
    let clean = plan_from(LIST.as_bytes());
    assert_mentions(
        &clean,
        &[
            "évora",
            "[38.6, -7.9]",
            "10.0.3.11:7102",
            "local_as = 65103",
        ],
    );
    let marked = format!("\u{feff}{LIST}");
    for saved in [
        marked.clone(),
        LIST.replace('\n', "\r\n"),
        LIST.replace('\n', "\r"),
        LIST.replace('\n', "  # rack = 4\n\n"),
        LIST.replace(' ', "\t"),
        LIST.replace(' ', "\u{a0}"),
        LIST.replace('-', "\u{2212}"),
        LIST.replace("server ", "  Server ").replace(" as ", " AS "),
    ] {
        assert_eq!(plan_from(saved.as_bytes()), clean, "{saved:?}");
    }
    let utf16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(plan_from(&utf16), clean);
}

#[test]
fn a_list_that_would_strand_vehicles_is_refused_with_its_cause() {
    let shell = Shell::new();
    for (right, wrong, cause) in [
        ("38.6 ", "38,6 ", "line 3"),
        ("10.0.1.12", "lisbon-2", "\"lisbon-2\" is not an IP address"),
        ("192.0.2.1/24", "192.0.2.1:7100", "with no port"),
        ("192.0.2.1/24", "192.0.2.1 2001:db8::1", "no IPv6 neighbor"),
        ("anycast 192.0.2.1/24", "", "no IPv4 anycast address"),
        ("10.0.1.12", "10.0.1.12 7110", "the same port"),
        ("10.0.1.12", "192.0.2.1", "an address of its own"),
        ("10.0.1.1 ", "10.0.1.11 ", "its own BGP neighbor"),
        ("10.0.1.1 ", "192.0.2.1 ", "its own BGP neighbor"),
        ("10.0.1.1 ", "0.0.0.0 ", "its own BGP neighbor"),
        ("65102", "65002", "its router's AS number"),
        ("bgp as 65102", "# ", "server 3, in site madrid, has no BGP"),
        (
            "site paris",
            "bgp as 1 neighbor 10.0.0.1 as 2\nsite paris",
            "put it above",
        ),
        ("site paris", "router 10.0.0.1\nsite paris", "not both"),
    ] {
        fs::write(shell.path("machines.txt"), LIST.replace(right, wrong)).unwrap();
        assert_mentions(&shell.refuse("init machines.txt"), &[cause]);
    }
    fs::write(shell.path("machines.txt"), LIST).unwrap();
    shell.run("init machines.txt");
}

#[test]
fn a_running_group_is_given_an_anycast_address_and_health_fails_until_it_answers_there() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    let health = "health --config wrenfield-group/servers/1/server.toml";
    let health_says = |group: &ManualGroup, passes: bool, words: &str| {
        wait_until(words, || {
            let mut health = group.shell.start(health, "");
            health.wait().success() == passes
                && (health.stdout() + &health.stderr()).contains(words)
        });
    };
    health_says(&group, true, "hears vehicles only at");

    // On anycast it binds every address, so it needs a port that no other test uses.
    let port = (21100..21200)
        .find(|&it| UdpSocket::bind(("0.0.0.0", it)).is_ok())
        .unwrap();
    let file = "wrenfield-group/servers/1/server.toml";
    let config = read(&group.shell, file).replace(":17100", &format!(":{port}"));
    fs::write(group.shell.path(file), &config).unwrap();
    let host = |id| group.addresses(id)[0].replace(":17100", "");
    let (anycast, router) = (host(200), host(201));
    let site = |id| {
        format!(
            "site s{id} {id} 0\nbgp as 6510{id} neighbor {router} as 65001\nserver {} 17100\n",
            host(id)
        )
    };
    let list = format!("anycast {anycast}\n{}", [4, 3, 2, 1].map(site).concat());
    fs::write(group.shell.path("machines.txt"), &list).unwrap();
    let update = "init --update machines.txt";
    assert_mentions(
        &group.shell.refuse(update),
        &[&group.addresses(5)[2], "list it too"],
    );
    fs::write(group.shell.path("machines.txt"), list + &site(5)).unwrap();
    group.shell.run(update);
    assert_eq!(read(&group.shell, file), config);

    health_says(
        &group,
        false,
        &format!("does not answer at the anycast address {anycast}:{port}"),
    );
    group.kill(&[1]);
    group.start(&[1]);
    health_says(&group, true, &format!("answers at {anycast}"));
    group
        .shell
        .start(
            &format!("send van --to {anycast}:{port} --patience 60"),
            "hello\n",
        )
        .succeeds();

    let apis = |ids: &[u16]| Vec::from_iter(ids.iter().map(|&id| group.addresses(id)[2].clone()));
    assert_eq!(targets(&group.shell), apis(&[1, 2, 3, 4, 5]));
    let add = |id, site| {
        format!(
            "add --site {site} --listen {}",
            group.addresses(id).join(",")
        )
    };
    assert_mentions(
        &group.shell.refuse(&add(6, "new --location 9,9")),
        &["--bgp"],
    );
    group.shell.run(&add(6, "s2"));
    let file_of = |id, name| {
        read(
            &group.shell,
            &format!("wrenfield-group/servers/{id}/{name}"),
        )
    };
    assert_eq!(file_of(6, "anycast.toml"), file_of(2, "anycast.toml"));
    assert_mentions(
        &file_of(6, "bird.conf"),
        &["local as 65102", &format!("route {anycast}/32")],
    );
    assert_eq!(targets(&group.shell), apis(&[1, 2, 3, 4, 5, 6]));
    group.shell.run("remove 6 --yes");
    assert_eq!(targets(&group.shell), apis(&[1, 2, 3, 4, 5]));
}
