//! A standing cluster of real agents, used through the real commands.

mod commands;
mod copies;
mod cut_off;
mod deletion;
mod deploying;
mod faults;
mod founding;
mod full_disks;
mod hosting;
mod machines;
mod network;
mod no_room;
mod own_folder;
mod ports;
mod printed;
mod priorities;
mod privacy;
mod proof;
mod recount;
mod refit;
mod repair;
mod resume;
mod salvage;
mod shared_inputs;
mod shares;
mod shown;
mod sizes;
mod small_runs;
mod stand_in;
#[path = "../support/mod.rs"]
mod support;
mod surplus;
mod tokens;
mod upgrade;
mod votes;
mod working_copies;
