//! Reads what Slurm's commands print.

/// From `scontrol show job --details`: lists of machines in Slurm's notation, and the MiB that `job` has on each of them.
pub fn memory<'a>(shown: &'a str, job: &str) -> impl Iterator<Item = (&'a str, u64)> + use<'a> {
    // One member's number shows all of an array's members.
    let own = shown.split("\n\n").find(|record| record.starts_with(&format!("JobId={job} "))).unwrap_or_default();
    own.lines().filter_map(|line| {
        let mut words = line.trim_start().strip_prefix("Nodes=")?.split(' ');
        let (machines, mebibytes) = (words.next()?, words.find_map(|word| word.strip_prefix("Mem=")?.parse().ok())?);
        (mebibytes > 0).then_some((machines, mebibytes))
    })
}

/// From `sinfo --format='%N %o'`: each machine's name, and the host at which Slurm reaches it.
pub fn hosts(listed: &str) -> impl Iterator<Item = (&str, &str)> {
    listed.lines().filter_map(|line| line.trim().split_once(' '))
}

/// From a task's topology, such as `spine.rack3.n7` and its `pattern`, `switch.switch.node`: what is nearest to the machine.
pub fn switch<'a>(topology: &'a str, pattern: &str) -> Option<&'a str> {
    topology.split('.').nth(pattern.split('.').count().checked_sub(2)?).filter(|name| !name.is_empty())
}

/// From a line of `srun --label`: a task's machine and port. A site's prolog may print other lines.
pub fn port(line: &str) -> Option<(&str, u16)> {
    let [_label, name, port] = line.split_whitespace().collect::<Vec<_>>()[..] else { return None };
    Some((name, port.parse().ok()?))
}
