//! Runs a range of the simulator's seeds.

use std::process::ExitCode;

use clap::Parser;
use ledgerline_core::Rules;
use ledgerline_sim::{Focus, RULES, Setup, simulate, simulate_all};

/// Runs seeds of Ledgerline's simulator on all cores, or on RAYON_NUM_THREADS of them.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Print every event of this one seed.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["from", "seeds"])]
    trace: Option<u64>,
    /// Switch off one of the protocol's rules, by its number.
    #[arg(long, value_name = "RULE", value_parser = clap::value_parser!(u8).range(1..=RULES.len() as i64))]
    without: Option<u8>,
    /// Give every seed many faults of the kinds that are hard on one part of recovery.
    #[arg(long)]
    focus: Option<Focus>,
    /// Give every seed a program that is mostly sweeps.
    #[arg(long)]
    sweeps: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let rules = args.without.map_or(Rules::ALL, |rule| Rules::without(RULES[usize::from(rule) - 1]));
    let setup = Setup { rules, focus: args.focus, sweeps: args.sweeps, trace: args.trace.is_some() };
    if let Some(seed) = args.trace {
        let outcome = simulate(seed, setup);
        println!("{}", outcome.as_ref().map_or_else(String::clone, ToString::to_string));
        return u8::from(outcome.is_err()).into();
    }
    // A panic is reported with its seed below.
    std::panic::set_hook(Box::new(|_| {}));
    let (tally, failures) = simulate_all(args.from..args.from.saturating_add(args.seeds), setup);
    print!("{tally}");
    failures.iter().take(30).for_each(|(seed, failure)| println!("seed {seed}: {failure}"));
    println!("{} of {} seeds failed", failures.len(), args.seeds);
    u8::from(!failures.is_empty()).into()
}
