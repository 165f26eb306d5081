//! Checks that the nodes' programs agree on what they hold outside their tiles.

use std::collections::BTreeMap;

use ledgerline_core::NodeId;
use ledgerline_core::control::Values;

const ADVICE: &str = "Every node runs the program, and must get the same value, also after a restart. So it can't come \
     from a clock, an unseeded generator, a temporary file's name, the process or the machine, or from what \
     kernels leave in variables";

/// The first digest of a value, and the first node that has reported another.
#[derive(Default)]
struct Digests {
    first: Option<(NodeId, u64)>,
    other: Option<NodeId>,
}

impl Digests {
    fn add(&mut self, node: NodeId, digest: u64) {
        if self.first.get_or_insert((node, digest)).1 != digest {
            self.other.get_or_insert(node);
        }
    }

    fn check(&self, what: &str) -> Result<(), String> {
        match self.first.zip(self.other) {
            None => Ok(()),
            Some(((a, _), b)) if a == b => Err(format!("{what} differs between two starts of node {a}. {ADVICE}")),
            Some(((a, _), b)) => Err(format!("{what} differs between nodes {a} and {b}. {ADVICE}")),
        }
    }
}

#[derive(Default)]
struct Variable {
    digests: Digests,
    changed_on: Option<NodeId>,
    /// Whether any node has shown that the function ignores the changes.
    readers: BTreeMap<String, bool>,
}

#[derive(Default)]
pub(crate) struct Comparison {
    fixed: BTreeMap<String, Digests>,
    variables: BTreeMap<String, Variable>,
}

impl Comparison {
    pub fn add(&mut self, node: NodeId, values: Values) -> Result<(), String> {
        for reported in values.variables {
            let variable = self.variables.entry(reported.what).or_default();
            variable.digests.add(node, reported.digest);
            variable.changed_on = variable.changed_on.or(reported.changed.then_some(node));
            for (function, cleared) in reported.readers {
                *variable.readers.entry(function).or_default() |= cleared;
            }
        }
        values.fixed.into_iter().try_for_each(|(what, digest)| {
            let digests = self.fixed.entry(what.clone()).or_default();
            digests.add(node, digest);
            digests.check(&what)
        })
    }

    /// The verdict on the variables, once all nodes have run their tasks.
    pub fn judge(&self) -> Result<(), String> {
        self.variables.iter().try_for_each(|(what, variable)| {
            let Some((reader, _)) = variable.readers.iter().find(|(_, cleared)| !**cleared) else { return Ok(()) };
            match variable.changed_on {
                None => variable.digests.check(&format!("{what}, which {reader} reads,")),
                Some(node) => Err(format!(
                    "{reader} reads {what}, which tasks change on node {node}. Each node would see only its own tasks' \
                     changes. Pass the value in a tile"
                )),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_core::control::Variable;

    use super::*;

    /// Each node's digest, whether it changed the variable, and whether its reader is cleared, if that ran there.
    fn verdict(nodes: &[(u64, bool, Option<bool>)]) -> Result<(), String> {
        let mut comparison = Comparison::default();
        for (node, &(digest, changed, cleared)) in (0..).zip(nodes) {
            let readers = cleared.map(|cleared| ("step".into(), cleared)).into_iter().collect();
            let variables = vec![Variable { what: "`work`".into(), digest, changed, readers }];
            comparison.add(node, Values { variables, ..Values::default() })?;
        }
        comparison.judge()
    }

    #[test]
    fn a_variable_may_differ_if_it_is_work_space_or_no_task_reads_it() {
        assert_eq!(verdict(&[(1, false, Some(false)), (2, true, Some(true))]), Ok(()));
        assert_eq!(verdict(&[(1, false, None), (2, false, None)]), Ok(()));
        let differs = verdict(&[(1, false, Some(false)), (2, false, None)]).unwrap_err();
        assert!(differs.starts_with("`work`, which step reads, differs between nodes 0 and 1"), "{differs}");
        let handed = verdict(&[(1, false, Some(false)), (1, true, None)]).unwrap_err();
        assert!(handed.starts_with("step reads `work`, which tasks change on node 1"), "{handed}");
    }
}
