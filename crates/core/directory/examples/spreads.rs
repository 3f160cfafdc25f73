//! What each spread survives and costs on several maps, and how long a plan holds up its server:
//!
//! ```text
//! cargo run --release -p wrenfield-directory --example spreads
//! ```

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use wrenfield_directory::{
    Addresses, Autosplit, Layout, LoadHistory, LoadSample, LogId, Member, Observed, ServerId, Site,
    SiteId, Spread,
};

fn main() {
    let row = |sites: u16| Vec::from_iter((0..sites).map(|x| [x.into(), 0.0]));
    // Evenly scattered, with about one site in each unit of area.
    let map = |sites: u16| {
        let point =
            |nth| [0.754_877_666, 0.569_840_291].map(|it: f64| (it * f64::from(nth)).fract());
        Vec::from_iter((1..=sites).map(|nth| point(nth).map(|it| it * f64::from(sites).sqrt())))
    };
    println!(
        "map, spread: most shards that three neighbours stop (whose home is up); distance of a majority; most replicas"
    );
    let rows = [6, 7, 10, 60].map(|it| ("row", row(it)));
    for (name, points) in rows
        .into_iter()
        .chain([7, 10, 60].map(|it| ("map", map(it))))
    {
        for spread in Spread::ALL {
            print!("{name} of {}, {spread}: ", points.len());
            weigh(&found(&points, 2, spread));
        }
    }
    let began = Instant::now();
    let mut large = found(&map(125), 8, Spread::default());
    large.begin_gathered();
    println!("1,000 servers are founded in {:.0?}", began.elapsed());
    time_plans(large);
}

fn found(points: &[[f64; 2]], servers_a_site: usize, spread: Spread) -> Layout {
    let sites = points.iter().map(|&it| Site::new("", it));
    let sites = BTreeMap::from_iter((1..).map(SiteId).zip(sites));
    let member = |&site| {
        let [name, vehicles, peers, api] = Default::default();
        let addresses = Addresses {
            vehicles,
            peers,
            api,
        };
        vec![
            Member {
                name,
                site,
                addresses,
                draining: false
            };
            servers_a_site
        ]
    };
    let members = (1..)
        .map(ServerId)
        .zip(sites.keys().flat_map(member))
        .collect();
    Layout::found_with(sites, members, spread).expect("it is large enough")
}

fn weigh(layout: &Layout) {
    let (mut stopped, mut elsewhere) = (0, 0);
    for (lost, mut logs) in layout.survival().three_neighbours {
        logs.remove(&LogId::Control);
        stopped = stopped.max(logs.len());
        logs.retain(|log| {
            layout
                .placement(*log)
                .is_some_and(|it| !lost.contains(&it.home))
        });
        elsewhere = elsewhere.max(logs.len());
    }
    let (mut distances, mut replicas) = (Vec::new(), BTreeMap::<_, usize>::new());
    for placement in layout.shards.values().map(|it| &it.placement) {
        let third = layout.members[&placement.target[2]].site;
        let [a, b] = [placement.home, third].map(|it| layout.sites[&it].location);
        distances.push((a[0] - b[0]).hypot(a[1] - b[1]));
        for id in placement.target {
            *replicas.entry(id).or_default() += 1;
        }
    }
    let shards = layout.shards.len();
    println!(
        "{}% ({}%); mean {:.2}, most {:.2}; {}",
        100 * stopped / shards,
        100 * elsewhere / shards,
        distances.iter().sum::<f64>() / shards as f64,
        distances.into_iter().fold(0.0, f64::max),
        replicas.into_values().max().unwrap_or(0)
    );
}

/// Splits it until it has 5,000 shards, of which 3,000 are open.
fn time_plans(mut layout: Layout) {
    while layout.shards.len() < 5000 {
        for parent in Vec::from_iter(layout.open_shards().take(1000)) {
            let target = layout.shards[&parent].placement.target;
            layout
                .begin_split(parent, [target; 2], 0)
                .expect("it is open");
            for child in layout.shards[&parent].children.into_iter().flatten() {
                layout.make_ready(child, 1);
                layout.note_open(child);
            }
        }
    }
    let (mut history, autosplit) = (LoadHistory::default(), Autosplit::default());
    let mut times = Vec::new();
    for turn in 0..=100 {
        let now = Duration::from_secs(turn as u64);
        for id in layout.open_shards() {
            let sites = vec![layout.shards[&id].placement.home];
            history.hear(
                id,
                &LoadSample {
                    reports_per_min: [9000; 2],
                    sites,
                    ..LoadSample::default()
                },
                now,
            );
        }
        let (away, present) = layout
            .members
            .keys()
            .partition(|id| turn == 100 && id.0 <= 24);
        let began = Instant::now();
        history.tick(&layout, autosplit, now);
        let loads = history.loads(autosplit, now);
        layout.plan(&Observed {
            present,
            away,
            loads,
            turn,
            ..Observed::default()
        });
        times.push(began.elapsed());
    }
    let repair = times.pop().unwrap_or_default();
    times.sort_unstable();
    println!(
        "a plan for 5,000 shards takes {:.1?} at the median, {:.1?} at most, and {repair:.1?} to replace three sites",
        times[50], times[99]
    );
}
