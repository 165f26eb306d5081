//! Short stories about one coordinator and scripted nodes. The simulator tries the same code on real nodes' logic.

mod copies;
mod doubts;
mod exports;
mod faults;
mod inputs;
mod machines;
mod notices;
mod races;
mod shares;
mod sick;
mod stage;
mod stalls;
mod strain;
mod times;
mod understudies;
mod zones;
