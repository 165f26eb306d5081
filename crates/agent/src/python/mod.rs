//! The Python that runs a script: an environment that is built for its `--requirements`, or that of an earlier release.

mod earlier;
mod environments;
mod hosting;
mod requirements;
mod sections;

pub(crate) use earlier::{Earlier, own};
pub use environments::{Environment, Environments};
pub(crate) use hosting::{equip, expire_for_ever};
pub use requirements::Requirements;
pub use sections::print_loaded_sections;
