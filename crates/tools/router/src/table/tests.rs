use std::{collections::BTreeSet, net::Ipv4Addr};

use rand::{SeedableRng, rngs::SmallRng};

use super::*;

const VEHICLES: u32 = 3000;

/// Five sites of three healthy servers, and vehicles whose home is site 3.
struct Bench {
    table: Table,
    rng: SmallRng,
    /// Those of the further address that the vehicles send to, if they do.
    announcers: Option<Vec<Site>>,
}

fn address(site: u16, number: u16) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, site as u8], number))
}

fn vehicle(number: u32) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from(0x0a00_0000 + number), 7000))
}

fn shift(share: f64, to: &[u16]) -> Shift {
    Shift {
        share,
        to: to.iter().copied().map(Site).collect(),
        over: Duration::ZERO,
        hold: None,
        per_packet: false,
    }
}

impl Bench {
    fn new() -> Self {
        let mut bench = Self {
            table: Table::default(),
            rng: SmallRng::seed_from_u64(1),
            announcers: None,
        };
        for site in 1..=5 {
            for number in 1..=3 {
                let name = format!("{site}.{number}");
                bench
                    .table
                    .add_server(Server {
                        name,
                        site: Site(site),
                        address: address(site, number),
                    })
                    .unwrap();
            }
            bench.set_site(site, Health::Healthy);
        }
        let homes = vec![Home {
            sources: vehicle(0).ip()..=vehicle(VEHICLES).ip(),
            site: Site(3),
        }];
        bench.table.set_geography(Geography {
            homes,
            detours: Vec::new(),
        });
        bench
    }

    fn set_site(&mut self, site: u16, health: Health) {
        (1..=3).for_each(|number| self.table.set_health(address(site, number), health));
    }

    fn shift(&mut self, shift: Shift) {
        self.table
            .shift(shift, Duration::ZERO, &mut self.rng)
            .unwrap();
    }

    fn routes(&mut self, now_s: u64) -> Vec<Server> {
        let route = |number| {
            self.table.route(
                vehicle(number),
                self.announcers.as_deref(),
                Duration::from_secs(now_s),
                &mut self.rng,
            )
        };
        (0..VEHICLES)
            .filter_map(route)
            .map(|entry| entry.server.clone())
            .collect()
    }

    fn sites(&mut self) -> Vec<u16> {
        Vec::from_iter(
            self.routes(0)
                .iter()
                .map(|server| server.site.0)
                .collect::<BTreeSet<_>>(),
        )
    }

    /// To the nearest 5.
    fn percent_away(&mut self, now_s: u64) -> usize {
        let away = self
            .routes(now_s)
            .iter()
            .filter(|server| server.site != Site(3))
            .count();
        (away as f64 / f64::from(VEHICLES) * 20.0).round() as usize * 5
    }
}

#[test]
fn a_dead_server_s_vehicles_spread_over_its_site_and_no_others_move() {
    let mut bench = Bench::new();
    let before = bench.routes(0);
    bench.table.set_health(address(3, 2), Health::Silent);

    let mut heirs = BTreeSet::new();
    for (before, after) in before
        .iter()
        .zip(bench.routes(0))
        .filter(|(before, after)| *before != after)
    {
        assert_eq!(before.name, "3.2");
        heirs.insert(after.name);
    }
    assert_eq!(Vec::from_iter(heirs), ["3.1", "3.3"]);
}

#[test]
fn a_withdrawn_site_s_vehicles_go_to_the_closest_and_ties_to_the_lower() {
    let mut bench = Bench::new();
    for (withdrawn, heir) in [(3, 2), (2, 4), (4, 1), (1, 5)] {
        bench.set_site(withdrawn, Health::Silent);
        assert_eq!(bench.sites(), [heir]);
    }
    bench.set_site(5, Health::Silent);
    assert!(bench.routes(0).is_empty());
}

#[test]
fn unhealthy_servers_are_used_only_when_none_is_healthy() {
    let mut bench = Bench::new();
    (1..=4).for_each(|site| bench.set_site(site, Health::Unhealthy));
    assert_eq!(bench.sites(), [5]);
    bench.set_site(5, Health::Unhealthy);
    assert_eq!(bench.sites(), [3]);
}

#[test]
fn sources_with_no_known_home_spread_over_all_sites() {
    let mut bench = Bench::new();
    bench.table.set_geography(Geography::default());
    assert_eq!(bench.sites(), [1, 2, 3, 4, 5]);
}

#[test]
fn a_shift_moves_its_share_in_turn_and_back_after_its_hold() {
    let mut bench = Bench::new();
    let before = bench.routes(0);
    bench.shift(Shift {
        over: Duration::from_secs(2),
        hold: Some(Duration::from_secs(5)),
        ..shift(0.3, &[])
    });

    assert_eq!(
        [0, 1, 2, 5, 6].map(|now_s| bench.percent_away(now_s)),
        [0, 15, 30, 30, 15]
    );
    assert_eq!(bench.routes(7), before);
    assert_eq!(bench.table.shifts(Duration::from_secs(7)).count(), 0);
}

#[test]
fn a_shift_avoids_the_present_site_unless_there_is_no_other() {
    let mut bench = Bench::new();
    bench.shift(shift(1.0, &[3]));
    assert_eq!(bench.sites(), [3]);
    bench.shift(shift(1.0, &[1, 3, 5]));
    assert_eq!(bench.sites(), [1, 5]);
    bench.table.restore(Duration::ZERO, Duration::ZERO);
    assert_eq!(bench.sites(), [3]);
}

#[test]
fn per_packet_one_vehicle_reaches_every_server_of_the_sites() {
    let mut bench = Bench::new();
    bench.shift(Shift {
        per_packet: true,
        ..shift(1.0, &[1, 2])
    });
    let route = |_| {
        &bench
            .table
            .route(vehicle(0), None, Duration::ZERO, &mut bench.rng)
            .unwrap()
            .server
            .name
    };
    assert_eq!(
        Vec::from_iter((0..200).map(route).collect::<BTreeSet<_>>()),
        ["1.1", "1.2", "1.3", "2.1", "2.2", "2.3"]
    );
}

#[test]
fn a_pin_moves_exactly_its_addresses() {
    let mut bench = Bench::new();
    let pinned = [vehicle(4).ip()];
    bench
        .table
        .pin(&pinned, Some(&Route::Site(Site(5))))
        .unwrap();
    let away = bench
        .routes(0)
        .into_iter()
        .enumerate()
        .filter(|(_, server)| server.site != Site(3));
    assert_eq!(
        Vec::from_iter(away.map(|(number, server)| (number, server.site))),
        [(4, Site(5))]
    );
    bench.table.pin(&pinned, None).unwrap();
    assert_eq!(bench.sites(), [3]);
}

#[test]
fn a_further_address_leads_to_the_closest_of_its_own_sites_or_nowhere() {
    let mut bench = Bench::new();
    bench.announcers = Some(vec![Site(1), Site(4)]);
    assert_eq!(sites_of(&mut bench), [4]);
    bench.set_site(4, Health::Silent);
    assert_eq!(sites_of(&mut bench), [1]);
    bench.set_site(1, Health::Silent);
    assert!(sites_of(&mut bench).is_empty());
}

#[test]
fn a_site_steps_round_its_own_dead_servers_before_other_networks_hear_of_them() {
    let mut bench = Bench::new();
    let mut die_unheard = |number| {
        let table = &mut bench.table;
        table.set_beliefs(address(3, number), Health::Silent, Health::Healthy);
        BTreeSet::from_iter(bench.routes(0).into_iter().map(|server| server.name))
    };
    assert!(die_unheard(1).iter().eq(["3.2", "3.3"]));
    assert!(die_unheard(2).iter().eq(["3.3"]));
    assert!(die_unheard(3).iter().eq(["3.1", "3.2", "3.3"]));

    bench.set_site(3, Health::Silent);
    (bench.table).set_beliefs(address(3, 1), Health::Healthy, Health::Silent);
    assert_eq!(sites_of(&mut bench), [2]);
}

fn sites_of(bench: &mut Bench) -> Vec<u16> {
    Vec::from_iter(BTreeSet::from_iter(
        bench.routes(0).iter().map(|it| it.site.0),
    ))
}
