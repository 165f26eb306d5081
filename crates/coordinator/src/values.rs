//! Checks that the nodes' programs agree on what they hold outside their tiles.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_core::NodeId;
use ledgerline_core::control::{Values, Variable};

const ADVICE: &str = "Every node runs the program, and must get the same value, also after a restart. So it can't come \
     from a clock, an unseeded generator, a temporary file's name, the process or the machine, or from what \
     kernels leave in variables";

/// The first digest of a value, and the first node that has reported another.
#[derive(Clone, Default)]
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

/// What all nodes have said of one variable.
#[derive(Clone, Default)]
struct Evidence {
    merged: Variable,
    /// Who gave which digest, at each time.
    digests: BTreeMap<u64, Digests>,
    changed_on: Option<NodeId>,
}

impl Evidence {
    fn judge(&self, what: &str) -> Result<(), String> {
        let Variable { digests, changed_from, readers, cleared } = &self.merged;
        let unchanged_until = changed_from.unwrap_or(u64::MAX);
        for (reader, &last_read) in readers.iter().filter(|(reader, _)| !cleared.contains(*reader)) {
            if let Some(node) = self.changed_on.filter(|_| last_read >= unchanged_until) {
                return Err(format!(
                    "{reader} reads {what}, which tasks change on node {node}. Each node would see only its own tasks' \
                     changes. Pass the value in a tile"
                ));
            }
            let what = format!("{what}, which {reader} reads,");
            self.digests.range(..=unchanged_until).try_for_each(|(_, digests)| digests.check(&what))?;
            if digests.range(..=unchanged_until).any(|(_, digest)| digest.is_none()) {
                return Err(format!(
                    "{what} differs between nodes or starts of the run, and the saves hold work that was done with \
                     another value. Start the run afresh. {ADVICE}"
                ));
            }
        }
        Ok(())
    }
}

/// What nodes have said so far, and how much of that a save's check of the inputs has covered.
#[derive(Default)]
pub(crate) struct Comparisons {
    pub now: Comparison,
    announced: Comparison,
    saved: Comparison,
}

impl Comparisons {
    pub fn save_announced(&mut self) {
        self.announced = self.now.clone();
    }

    pub fn save_committed(&mut self) {
        self.saved = self.announced.clone();
    }

    pub fn forget_unsaved(&mut self) {
        (self.now, self.announced) = (self.saved.clone(), self.saved.clone());
    }
}

#[derive(Clone, Default)]
pub(crate) struct Comparison {
    fixed: BTreeMap<String, Digests>,
    /// The first node to name its report's fields, and those.
    fields: Option<(NodeId, BTreeSet<String>)>,
    variables: BTreeMap<String, Evidence>,
}

impl Comparison {
    pub fn add(&mut self, node: NodeId, values: Values) -> Result<(), String> {
        for (what, reported) in values.variables {
            let evidence = self.variables.entry(what).or_default();
            evidence.merged.merge(&reported);
            evidence.changed_on = evidence.changed_on.or(reported.changed_from.map(|_| node));
            for (time, digest) in reported.digests.into_iter().filter_map(|(time, digest)| Some((time, digest?))) {
                evidence.digests.entry(time).or_default().add(node, digest);
            }
        }
        if let Some(fields) = values.fields {
            let (first, named) = self.fields.get_or_insert_with(|| (node, fields.clone()));
            if let Some(key) = named.symmetric_difference(&fields).next() {
                let (has, lacks) = if fields.contains(key) { (node, *first) } else { (*first, node) };
                return Err(format!(
                    "node {has} gives the report's field `{key}`, and node {lacks} does not. {ADVICE}"
                ));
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
        self.variables.iter().try_for_each(|(what, evidence)| evidence.judge(what))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A variable that `step` reads until time 5, with its digests at times 1 and 9.
    fn seen(first: u64, last: u64, changed_from: Option<u64>) -> Variable {
        let (digests, readers) = ([(1, Some(first)), (9, Some(last))].into(), [("step".into(), 5)].into());
        Variable { digests, changed_from, readers, ..Variable::default() }
    }

    fn verdict(nodes: impl IntoIterator<Item = Variable>) -> Result<(), String> {
        let mut comparison = Comparison::default();
        for (node, variable) in (0..).zip(nodes) {
            comparison.add(node, Values { variables: [("`work`".into(), variable)].into(), ..Values::default() })?;
        }
        comparison.judge()
    }

    #[test]
    fn a_variable_may_differ_if_it_is_work_space_or_no_task_reads_it() {
        let work_space = Variable { cleared: ["step".into()].into(), ..seen(2, 2, Some(3)) };
        assert_eq!(verdict([seen(1, 1, None), work_space]), Ok(()));
        let unread = |digest| Variable { readers: BTreeMap::new(), ..seen(digest, digest, None) };
        assert_eq!(verdict([unread(1), unread(2)]), Ok(()));
        let differs = verdict([seen(1, 1, None), seen(1, 2, None)]).unwrap_err();
        assert!(differs.starts_with("`work`, which step reads, differs between nodes 0 and 1"), "{differs}");
        let handed = verdict([seen(1, 1, None), seen(1, 1, Some(5))]).unwrap_err();
        assert!(handed.starts_with("step reads `work`, which tasks change on node 1"), "{handed}");
    }

    #[test]
    fn a_change_after_the_last_read_is_harmless_and_hides_no_earlier_difference() {
        assert_eq!(verdict([seen(1, 1, None), seen(1, 2, Some(6))]), Ok(()));
        assert!(
            verdict([seen(1, 1, None), seen(2, 2, Some(6))]).unwrap_err().contains("differs between nodes 0 and 1")
        );
    }

    #[test]
    fn a_difference_from_an_earlier_start_stays_when_the_value_is_put_back() {
        let mut restored = seen(1, 1, None);
        [seen(2, 2, None), seen(1, 1, None)].iter().for_each(|start| restored.merge(start));
        assert!(verdict([restored]).unwrap_err().contains("differs between nodes or starts"));
    }
}
