//! Any text as the answers of Slurm's commands. What is taken from it must stand in it.
#![no_main]

#[path = "../../crates/cli/src/cluster/slurm/answers.rs"]
mod answers;

libfuzzer_sys::fuzz_target!(|text: &str| {
    for (machines, mebibytes) in answers::memory(text, "7") {
        assert!(text.contains("JobId=7 ") && text.contains(&format!("Nodes={machines} ")) && mebibytes > 0);
    }
    for (name, host) in answers::hosts(text) {
        assert!(!name.is_empty() && !host.is_empty() && text.contains(&format!("{name} {host}")));
    }
    if let Some((topology, pattern)) = text.split_once(' ')
        && let Some(switch) = answers::switch(topology, pattern)
    {
        assert!(!switch.is_empty() && topology.split('.').any(|part| part == switch));
    }
    if let Some((name, port)) = answers::port(text) {
        assert!(text.contains(name) && text.trim_end().ends_with(&port.to_string()));
    }
});
