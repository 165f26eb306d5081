//! The memory that this process's control groups allow, as Slurm, systemd and containers set it.

use std::fs;
use std::path::Path;

/// The lowest limit on this process's groups or any above them, if there is one.
pub(crate) fn memory_limit() -> Option<u64> {
    lowest_limit(Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").unwrap_or("0::/".into()))
}

/// `groups` has a line `NUMBER:CONTROLLERS:PATH` for each hierarchy under `root`. That of version 2 names no controller.
fn lowest_limit(root: &Path, groups: &str) -> Option<u64> {
    let mut files = Vec::new();
    for (controllers, group) in groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':')) {
        let names: &[_] = match controllers {
            "" => &["memory.max", "memory.high"],
            _ if controllers.split(',').any(|it| it == "memory") => &["memory.limit_in_bytes"],
            _ => &[],
        };
        // A container may see its own group at the top, and none of the folders that the path names.
        for folder in Path::new(group.trim_start_matches('/')).ancestors() {
            files.extend(names.iter().map(|name| root.join(controllers).join(folder).join(name)));
        }
    }
    files.into_iter().filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_from_the_own_group_up_counts_in_both_versions() {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in [
            ("memory.max", "9000"),
            ("job/memory.max", "5000"),
            ("job/step/memory.max", "max"),
            ("service/memory.high", "3000"),
            ("memory/job/memory.limit_in_bytes", "2000"),
        ] {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, format!("{text}\n"))).unwrap();
        }
        let groups = ["0::/job/step", "0::/service", "0::/docker/unseen", "5:cpu:/\n4:memory:/job/step", "4:memory:/"];
        assert_eq!(
            groups.map(|it| lowest_limit(root.path(), it)),
            [Some(5000), Some(3000), Some(9000), Some(2000), None]
        );
    }
}
