//! A command that a run's program starts, as a calibration's kernel does, is no part of that run.

use std::env;

/// Every process of a run has this.
const LAUNCHED: &str = "LEDGERLINE_LAUNCHED";
const OURS: &str = "LEDGERLINE_";
/// Those of our variables that users set. The others are what a run tells its own processes.
const USERS: [&str; 5] = ["CLUSTER", "CREDENTIALS", "PATIENCE", "PYTHON", "SIMD"];

/// Call it before any thread is started.
pub fn forget_the_outer_run() {
    if env::var_os(LAUNCHED).is_none() {
        return;
    }
    for name in env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        if name.strip_prefix(OURS).is_some_and(|rest| !USERS.contains(&rest)) {
            // SAFETY: the process has one thread.
            unsafe { env::remove_var(name) };
        }
    }
}
