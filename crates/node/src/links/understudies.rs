//! Links to and from understudies, which redo a late node's work before that node has been given up.
//!
//! Rule 23: an understudy asks the run's nodes for versions, and tells them nothing. So to them it is only a break in the link
//! to the late node, which they don't fence off. Understudies of one machine treat each other as ordinary peers.

use ledgerline_core::engine::Message;
use ledgerline_core::{Incarnation, NodeId, Rule};

use super::Links;
use crate::{Named, Node};

impl Links {
    /// Whether this process is an understudy.
    pub fn is_understudy(&self) -> bool {
        !self.cast.is_empty()
    }

    /// Whether this incarnation of a peer is an understudy, or was one and has been dismissed.
    pub fn knows_as_understudy(&self, peer: NodeId, incarnation: Incarnation) -> bool {
        self.table.get(usize::from(peer)).is_some_and(|link| link.is_understudy(incarnation))
    }

    #[inline]
    fn only_takes_from(&self, peer: NodeId) -> bool {
        self.is_understudy() && !self.cast.contains(&peer) && self.rules.on(Rule::UnderstudiesOnlyTake)
    }

    #[inline]
    pub(super) fn withholds(&self, peer: NodeId, message: &Message) -> bool {
        self.only_takes_from(peer) && !matches!(message, Message::Want(..))
    }
}

impl<K: Named> Node<K> {
    /// These processes are the understudies from now on.
    pub(crate) fn learn_of_understudies(&mut self, cast: &[(NodeId, Incarnation)]) {
        if cast.contains(&(self.config.me.node, self.config.me.incarnation)) {
            self.links.cast = cast.iter().map(|&(node, _)| node).collect();
            return;
        }
        for peer in 0..self.links.table.len() as NodeId {
            let understudy = cast.iter().find(|&&(node, _)| node == peer).map(|&(_, incarnation)| incarnation);
            let understudy = understudy.filter(|_| self.links.rules.on(Rule::UnderstudiesOnlyTake));
            if self.links.table[usize::from(peer)].welcome(understudy) {
                self.reset(peer);
            }
        }
    }

    /// The coordinator has named this process as its node. If it was an understudy, both ends of each link repeat what is open.
    pub(super) fn take_over(&mut self) {
        let cast = std::mem::take(&mut self.links.cast);
        if !cast.is_empty() {
            (0..self.links.table.len() as NodeId).filter(|peer| !cast.contains(peer)).for_each(|peer| self.reset(peer));
        }
    }
}
