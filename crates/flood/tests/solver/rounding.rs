//! Maps that are rounded, as a scenario may ask.

use super::*;

#[test]
fn rounded_maps_are_smaller_and_near_the_exact_ones_and_agree_with_each_other() {
    let mut scenario = scenario(Grid::new(70, 300, 5.0), 300.0, valley);
    (scenario.rain, scenario.snapshots_s, scenario.keep_state) = (vec![rain(0.0, 200.0)], vec![100.0], true);
    let exact = Run::of(&scenario);
    scenario.exact_maps = Some(false);
    let rounded = Run::of(&scenario);
    scenario.solver.block = Some(48);
    let in_other_blocks = Run::of(&scenario);

    for file in ["depth.tif", "depth_000100s.tif", "max_depth.tif", "max_speed.tif", "max_hazard.tif"] {
        assert!(rounded.bytes(file) == in_other_blocks.bytes(file), "{file}");
        assert!(3 * rounded.bytes(file).len() < 2 * exact.bytes(file).len(), "{file}");
        for (exact, rounded) in exact.map(file).into_iter().zip(rounded.map(file)) {
            let is_near = (rounded - exact).abs() <= (0.004 * exact).min(0.0005);
            assert!(is_near || (exact.is_nan() && rounded.is_nan()), "{file} has {rounded} for {exact}");
        }
    }
    for file in ["max_level.tif", "arrival_s.tif", "volume.json", "state/end/depth.tif", "state/end/max_depth.tif"] {
        assert!(rounded.bytes(file) == exact.bytes(file), "{file}");
    }
    let [depths, greatest, arrivals] = ["depth.tif", "max_depth.tif", "arrival_s.tif"].map(|file| rounded.map(file));
    for ((depth, greatest), arrival) in depths.iter().zip(greatest).zip(arrivals).filter(|it| !it.0.0.is_nan()) {
        assert!(greatest >= *depth && (greatest as f32 >= 0.05) == arrival.is_finite());
    }
    let mapped_m3 = 25.0 * depths.iter().filter(|depth| !depth.is_nan()).sum::<f64>();
    assert!((mapped_m3 / rounded.m3("stored") - 1.0).abs() < 1e-4);
}
