//! `--requirements`: building the Python environment that a script asks for.

mod environments;
mod hosting;
mod requirements;
mod sections;

pub use environments::{Environment, Environments};
pub(crate) use hosting::{equip, expire_for_ever};
pub use requirements::Requirements;
pub use sections::print_loaded_sections;
