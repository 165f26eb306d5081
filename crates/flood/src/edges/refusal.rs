//! What is wrong with a scenario's edges, apart from a failure to read its terrain.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The message for the user.
#[derive(Debug, Serialize, Deserialize)]
pub struct Refusal(String);

/// An error that is one.
pub fn refusal(message: String) -> ledgerline::Error {
    Refusal(message).into()
}

impl fmt::Display for Refusal {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0)
    }
}

impl std::error::Error for Refusal {}
