//! Moving groups to other nodes in the course of a list.

use crate::{Flow, Group};

impl Flow {
    /// Moves `group` to `node`, modulo the number of nodes: later tasks whose first output is in the group run there,
    /// and so do the recipes of tiles declared in it later. Each tile follows when it is next written.
    ///
    /// A move changes speed, and never results, stamps or the list's hash. Like any call, it must be the same on every
    /// node, so work it out from values that [`Flow::read`] returned, and never from a clock.
    pub fn place(&mut self, group: impl Into<Group>, node: usize) {
        self.walk.place(Group::on(group.into().id(), node));
    }
}
