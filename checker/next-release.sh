#!/usr/bin/env bash
# Writes the sources of a made-up next release to a new FOLDER, to try an upgrade between two separate builds:
#
#   checker/next-release.sh /tmp/next && cargo build --release --manifest-path /tmp/next/Cargo.toml
#
# It is HEAD with another number, a solver with another gravity, and a newer protocol. That adds a message, and fields on the
# way from agent to node and back, in the registry, and between command and leader. The edits follow crates/wire/README.md.
set -euo pipefail
mkdir "$1"
git -C "$(dirname "$0")/.." archive HEAD | tar -x -C "$1"
cd "$1"

# Takes a file, a pattern that must occur in it, and its replacement.
edit() {
  grep -qE "$2" "$1" || { echo "$1 no longer has $2" >&2; exit 1; }
  sed -i -E "0,/$2/s//$3/" "$1"
}
# Takes a struct's name, the file that defines it, and the file and the start of the line that make one.
add_field() {
  local mark="#[serde(default, with = \"ledgerline_core::protocol::NewField::<$next>\")]"
  edit "crates/$2" "^pub struct $1 \{" "&\n    \/\/\/ New.\n    $mark\n    pub added: u64,"
  edit "crates/$3" "^ *${4:-}$1 \{" "& added: 7,"
}

old=$(sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
new=$(awk -F. '{ print $1 "." $2 + 1 ".0" }' <<<"$old")
next=$(($(sed -n 's/.*newest: Protocol(\([0-9]*\)).*/\1/p' crates/core/src/protocol.rs) + 1))
for file in Cargo.toml pyproject.toml; do edit $file '^version = .*' "version = \"$new\""; done
edit crates/core/src/protocol.rs 'newest: Protocol\([0-9]+\)' "newest: Protocol($next)"
edit crates/flood/src/lib.rs 'const GRAVITY: f64 = .*' 'const GRAVITY: f64 = 9.7;'
edit crates/flood/src/lib.rs 'pub const SCHEME: u32 = [0-9]+' '& + 1'
edit crates/core/src/edition.rs 'pub const CURRENT: Self = Self::(\w+)' 'pub const CURRENT: Self = Self(Self::\1.0 + 1)'
edit crates/core/src/edition.rs 'Changed::FloodSolver => .*' 'Changed::FloodSolver => Self::CURRENT,'
edit crates/core/src/lib.rs '^pub mod buffer;' 'extern crate self as ledgerline_core;\n&'
add_field Launch core/src/control.rs host/src/node.rs
add_field Status core/src/control.rs core/src/engine/mod.rs
add_field Profile registry/src/lib.rs agent/src/lib.rs 'profile: '
add_field Package api/src/package.rs job/src/pack.rs 'let package = '
add_field MachineView api/src/views.rs leader/src/machines.rs
sed -i -E "/^pub enum Up \{/,/^\}/s/^\}/    \/\/\/ New.\n    Added(#[serde(with = \"ledgerline_core::protocol::NewVariant::<$next>\")] u64),\n}/" \
  crates/registry/src/session.rs
edit crates/agent/src/uplink.rs '^ *let mut has_list = false;' "&\n        if protocol.0 >= $next { let _ = up.send(Up::Added(7)); }"
edit crates/leader/src/sessions.rs '^ *Up::Room\(' '                    Up::Added(_) => log("an agent has sent the new message"),\n&'
echo "$1 has release $new, which speaks protocol $next too"
