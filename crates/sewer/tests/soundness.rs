//! What must hold in any network, on harsh random ones. `SEEDS=1000` tries more of them.

use ledgerline_sewer::{Network, Node, Piece, Sewer, Store, Top, Water};

/// A tree of 2 to 12 nodes with some loops, and the level of its river. Pipes are short and long, steep and adverse.
fn network(seed: u64, is_fed: bool) -> (String, f64) {
    let mut dice = fastrand::Rng::with_seed(seed);
    let (count, size_m) = (dice.usize(2..=12), dice.choice([0.3, 0.45, 0.6, 0.9, 1.5, 2.4]).unwrap());
    let (river_m, has_structures) = (10.0 + size_m * (0.7 + 0.7 * dice.f64()), seed % 2 == 1);
    let option = dice.choice(["", "", "", "", "MIN_SURFAREA 0.01", "SURCHARGE_METHOD SLOT"]).unwrap();
    let outfall = if is_fed && dice.bool() { "FREE".into() } else { format!("FIXED {river_m}") };
    let mut text = format!("[OPTIONS]\nFLOW_UNITS CMS\nFLOW_ROUTING DYNWAVE\n{option}\n[OUTFALLS]\nn0 9.8 {outfall}\n");
    let (mut floors_m, mut links, mut rest) = (vec![9.8], Vec::new(), String::new());
    let m3_s = size_m.powf(2.5) * (0.2 + 1.8 * dice.f64());
    for node in 1..=count {
        let next = if node == 1 { 0 } else { dice.usize(node.saturating_sub(3).max(1)..node) };
        let length_m = dice.choice([2.0, 5.0, 20.0, 20.0, 60.0, 60.0, 150.0, 600.0]).unwrap();
        let slope = dice.choice([-0.002, 0.0, 0.001, 0.003, 0.003, 0.01, 0.08]).unwrap();
        floors_m.push(if is_fed { floors_m[next] + f64::min(slope * length_m, 12.0) } else { 10.0 + 0.2 * dice.f64() });
        let (floor_m, uneven_m) = (floors_m[node], 0.3 * size_m * (dice.f64() - 0.5));
        let first_m = if is_fed { 0.0 } else { (river_m + uneven_m - floor_m).max(0.01) };
        text += &match dice.u8(..10) {
            0 => format!("[STORAGE]\nn{node} {floor_m} 40 {first_m} FUNCTIONAL 0 0 {}\n", 2.0 + 30.0 * dice.f64()),
            _ => format!("[JUNCTIONS]\nn{node} {floor_m} 40 {first_m}\n"),
        };
        if is_fed && (node == count || dice.u8(..3) == 0) {
            rest += &format!("[INFLOWS]\nn{node} FLOW q FLOW 1 {}\n", if node == count { m3_s } else { 0.1 * m3_s });
        }
        links.push((node, next, length_m));
    }
    for _ in 0..dice.usize(..3) {
        let ends = [dice.usize(1..=count), dice.usize(1..=count)];
        let length_m =
            dice.choice([5.0, 20.0, 60.0, 150.0]).unwrap() + 10.0 * (floors_m[ends[0]] - floors_m[ends[1]]).abs();
        links.extend((ends[0] != ends[1]).then_some((ends[0], ends[1], length_m)));
    }
    for (link, (from, to, length_m)) in links.into_iter().enumerate() {
        let (ends, shape) = (format!("c{link} n{from} n{to}"), format!("[XSECTIONS]\nc{link}"));
        let (drop_m, crest_m) = (size_m * dice.choice([0.0, 0.0, 0.0, 0.05, 0.3]).unwrap(), 1.3 * size_m * dice.f64());
        text += &match dice.u8(..10) {
            0 if has_structures => {
                format!("[WEIRS]\n{ends} TRANSVERSE {crest_m} 1.84\n{shape} RECT_OPEN 1.5 {} 0 0\n", 4.0 * size_m)
            }
            1 if has_structures => format!("[ORIFICES]\n{ends} SIDE {drop_m} 0.65\n{shape} CIRCULAR {size_m} 0 0 0\n"),
            2 => format!("[CONDUITS]\n{ends} {length_m} 0.013 0 {drop_m}\n{shape} RECT_CLOSED {size_m} {size_m} 0 0\n"),
            _ => format!("[CONDUITS]\n{ends} {length_m} 0.013 0 {drop_m}\n{shape} CIRCULAR {size_m} 0 0 0\n"),
        };
    }
    (text + &rest + "[TIMESERIES]\nq 0 0 0.25 1 99 1\n", river_m)
}

/// The potential energy of a node's water about the river's level, over its weight by volume, every centimetre of 40 m.
fn energies(sewer: &Sewer, node: usize, river_m: f64) -> Vec<[f64; 3]> {
    let over_m = |m3: f64| {
        let mut store = Store::default();
        store.m3 = m3;
        sewer.level_m(node, &store, 0.0) - river_m
    };
    let (mut all, mut more_m3) = (vec![[0.0, over_m(0.0), 0.0]], 1e-4);
    while let Some(&[m3, m, m4]) = all.last().filter(|it| it[1] < 40.0 && all.len() < 99_999) {
        while over_m(m3 + more_m3) - m > 0.001 + 0.01 * m.abs() {
            more_m3 *= 0.5;
        }
        all.push([m3 + more_m3, over_m(m3 + more_m3), m4 + more_m3 * m.midpoint(over_m(m3 + more_m3))]);
        more_m3 *= 1.5;
    }
    let least = all.iter().map(|it| it[2]).fold(0.0, f64::min);
    all.into_iter().map(|[m3, m, m4]| [m3, m, m4 - least]).collect()
}

/// A network and its water.
struct Routing {
    sewer: Sewer,
    whole: Piece,
    water: Water,
    first_m3: f64,
}

impl Routing {
    fn new(text: &str, top: impl Fn(&Node) -> Top, opening_m2: f64) -> Self {
        let network = Network::read(text, false).unwrap();
        let nodes = Vec::from_iter(0..network.nodes.len());
        let tops = Vec::from_iter(network.nodes.iter().map(top));
        let sewer = Sewer::new(network.into(), &tops, opening_m2);
        let (whole, first) = (sewer.piece(&nodes, 0), sewer.first_water());
        let water = Water { links: whole.links.iter().map(|&link| first.links[link]).collect(), ..first };
        Self { first_m3: water.nodes.iter().map(|store| store.m3).sum(), sewer, whole, water }
    }

    /// Takes ten minutes, checks the balance, and returns the widest swing of a level in them.
    /// `street` may show each node its street every few steps, and `watch` gets the water after each step.
    fn round(
        &mut self,
        round: u32,
        mut street: impl FnMut(&Node, &mut Store),
        mut watch: impl FnMut(&Sewer, &Water),
    ) -> f64 {
        let Self { sewer, whole, water, first_m3 } = self;
        let (mut ranges_m, start_s) = (vec![[f64::MAX, f64::MIN]; water.nodes.len()], 600.0 * f64::from(round));
        for period in sewer.periods(start_s..start_s + 600.0, 3) {
            sewer.network.nodes.iter().zip(&mut water.nodes).for_each(|(node, store)| street(node, store));
            whole.advance(sewer, water, period, |_, water| {
                watch(sewer, water);
                for (node, [low, high]) in ranges_m.iter_mut().enumerate() {
                    let level_m = sewer.level_m(node, &water.nodes[node], 0.0);
                    (*low, *high) = (low.min(level_m), high.max(level_m));
                }
            });
        }
        let m3: f64 = water.nodes.iter().map(|it| it.m3 + it.given_m3 + it.left_m3 - it.entered_m3).sum();
        assert!((m3 - *first_m3).abs() < 1e-4, "{first_m3} m³ have become {m3}");
        ranges_m.iter().map(|[low, high]| high - low).fold(0.0, f64::max)
    }

    /// The swing at the end. A network that still fills, or still sloshes, gets up to six hours.
    fn last_swing_m(
        &mut self,
        mut street: impl FnMut(&Node, &mut Store),
        mut watch: impl FnMut(&Sewer, &Water),
    ) -> f64 {
        let mut swings_m = (0..36).map(|round| (round, self.round(round, &mut street, &mut watch)));
        swings_m.find(|&(round, swing_m)| round == 35 || round > 2 && swing_m < 0.002).unwrap().1
    }
}

/// Asserts that no seed's figure is over a limit.
#[track_caller]
fn assert_all_within(limit: f64, figure: impl Fn(u64) -> f64) {
    let seeds = 0..std::env::var("SEEDS").map_or(150, |count| count.parse().unwrap());
    let over = Vec::from_iter(seeds.map(|seed| (seed, figure(seed))).filter(|(_, it)| it.is_nan() || *it > limit));
    assert!(over.is_empty(), "{} seeds are over {limit}: {over:.3?}", over.len());
}

#[test]
fn water_that_starts_still_never_has_more_energy_and_comes_to_rest() {
    assert_all_within(0.1, |seed| {
        let (text, river_m) = network(seed, false);
        let mut routing = Routing::new(&text, |_| Top::Away, 1.0);
        // The first node is the river.
        let tables =
            Vec::from_iter((1..routing.water.nodes.len()).map(|it| (it, energies(&routing.sewer, it, river_m))));
        let energy = |sewer: &Sewer, water: &Water| -> f64 {
            let of_node = |(node, table): &(usize, Vec<[f64; 3]>)| {
                let own_m3 = water.nodes[*node].m3;
                let [m3, m, m4] = table[table.partition_point(|it| it[0] <= own_m3).saturating_sub(1)];
                m4 + (own_m3 - m3) * m.midpoint(sewer.level_m(*node, &water.nodes[*node], 0.0) - river_m)
            };
            tables.iter().map(of_node).sum()
        };
        let first_m4 = energy(&routing.sewer, &routing.water);
        routing.last_swing_m(|_, _| (), |sewer, water| assert!(energy(sewer, water) <= 1.01 * first_m4, "seed {seed}"))
    });
}

/// Under a street that takes whatever is spilt, if it is so far over each node's floor.
fn steady_swing_m(seed: u64, street_m: Option<f64>) -> f64 {
    let top = |node: &Node| street_m.map_or(Top::Away, |street_m| Top::Open(node.invert_m + street_m));
    let mut routing = Routing::new(&network(seed, true).0, top, 1.0);
    routing.last_swing_m(|_, store| store.see_still_street(street_m.unwrap_or_default(), 1e4), |_, _| ())
}

#[test]
fn a_steady_inflow_ends_in_steady_levels() {
    assert_all_within(0.1, |seed| steady_swing_m(seed, None));
}

#[test]
fn a_steady_inflow_ends_in_steady_levels_under_a_street() {
    assert_all_within(0.1, |seed| steady_swing_m(seed, Some(2.0)));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_torrent_in_a_very_short_conduit_ends_steady() {
    let swing_m = steady_swing_m(5284, None);
    assert!(swing_m < 0.1, "known issue: it swings by {swing_m} m");
}

#[test]
fn a_sewer_under_a_rippling_pond_stays_at_its_level() {
    assert_all_within(0.02, |seed| {
        let ((text, pond_m), mut dice) = (network(seed, false), fastrand::Rng::with_seed(seed));
        let (mut routing, mut furthest_m) =
            (Routing::new(&text, |_| Top::Open(10.0), 1.0 + 20.0 * dice.f64()), 0.0_f64);
        let mut pond = |node: &Node, store: &mut Store| {
            store.see_still_street(pond_m - node.invert_m + 0.004 * (dice.f64() - 0.5), 400.0);
        };
        (0..2).for_each(|round| _ = routing.round(round, &mut pond, |_, _| ()));
        routing.round(2, &mut pond, |sewer, water| {
            let levels_m = water.nodes.iter().enumerate().map(|(node, store)| sewer.level_m(node, store, 0.0));
            furthest_m = levels_m.fold(furthest_m, |most_m, level_m| most_m.max((level_m - pond_m).abs()));
        });
        furthest_m
    });
}
