//! Switches for the protocol's safety rules, so that the simulator can show that each one is needed.
//!
//! Real nodes always run with [`Rules::ALL`]. The rules are numbered as in the crate's README.

/// One rule of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The window counts only unfinished tasks, and overwritten versions that a reader has yet to pass.
    WindowCountsOnlyOpenWork = 1,
    /// A write-only task's previous version keeps its stamp, also in saves.
    KeepOverwrittenStamp = 2,
    /// A `flow.read` is owed like any input.
    ReadsAreOwed = 3,
    /// A reader repeats its progress after a broken link, even with no open wants.
    RepeatProgress = 4,
    /// Reservations leave room for the largest task, and an oversized task is admitted only as the earliest.
    LeaveRoom = 5,
    /// A finished node is restarted if lost, until the run ends.
    FinishedNodesServe = 6,
    /// A node takes its cut before it applies progress that names the save.
    CutBeforeProgress = 7,
    /// A cut includes the tasks that are running.
    CutStartedTasks = 8,
    /// A restarted node's cut includes the cut that it started from.
    CutIncludesRestored = 9,
    /// Each disk is sent what it lacks, and accepts a manifest only if it holds all that the manifest names.
    DiskHoldsAll = 10,
    /// A save commits only if nobody had heard more from a reader than that reader's cut.
    CommitTest = 11,
    /// When the registry's save is gone, the disks decide which save to restart from.
    DisksAreTheTruth = 12,
    /// Messages from a node's older incarnations are refused.
    Fencing = 13,
    /// A task that overwrites another node's version waits for that node's handover, even if it has the bytes.
    AskForHandover = 14,
    /// A node takes its cut before it uses a handover that names the save.
    CutBeforeHandover = 15,
    /// After a restart, no save commits until the node has written again what others had taken over from it.
    RedoWhatWasHandedOver = 16,
    /// An owner keeps a version for the task that overwrites it elsewhere, as for any reader.
    OverwritesAreOwed = 17,
    /// A node that overwrites another's version reports its progress to that node.
    ProgressAfterHandover = 18,
    /// A reshard takes the longest of the old parts' logs of reads.
    LongestLog = 19,
    /// A save is started from only in the layout that made it, whether a record names it or the disks do.
    SavesKeepTheirLayout = 20,
    /// Shares shift only beyond the cut that a node has restarted from, even while its walk is behind that.
    ShiftBeyondSavedCuts = 21,
    /// A cut includes the versions that are kept for a reader which is replaying.
    CutIncludesKept = 22,
    /// An understudy only takes from other nodes: it tells them nothing, and fences nobody off.
    UnderstudiesOnlyTake = 23,
}

/// The rules in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rules {
    off: Option<Rule>,
}

impl Rules {
    /// Every rule.
    pub const ALL: Rules = Rules { off: None };

    /// Every rule but one.
    pub fn without(rule: Rule) -> Self {
        Self { off: Some(rule) }
    }

    /// Whether `rule` is in force.
    #[inline]
    pub fn on(self, rule: Rule) -> bool {
        self.off != Some(rule)
    }
}
