//! Whether a command goes on from saves. It may only if it has their identity, and a user's program must be told to.

use std::collections::BTreeMap;
use std::env;
use std::ffi::OsStr;
use std::path::Path;

use anyhow::Result;
use ledgerline_core::Edition;
use ledgerline_files::resolved;
use ledgerline_host::watch::{Changes, Surroundings, Watch, check_system};
use ledgerline_host::{Exec, is_python};
use ledgerline_local::{Identity, Saves, State};
use ledgerline_results::{EARLIER_FOLDER, PARTIAL_FOLDER, REPORT_FILE, TILES_FILE, path_in};

use super::Args;
use super::admit::Checked;
use crate::environment::describes_the_session;
use crate::exit::bad_input;
use crate::inputs::Hashed;
use crate::job::Job;

/// A run's saves, the identity that they go by, and what watches a user's program.
#[derive(Clone)]
pub(super) struct Chosen {
    pub saves: Saves,
    pub identity: Identity,
    pub watch: Option<Watch>,
}

/// Settles whether the run goes on from saves, starts anew, or is refused so as to keep saves that it may not use.
pub(super) fn choose_saves(args: &Args, state: &State, checked: &Checked) -> Result<Chosen> {
    let place = args.state.as_ref().unwrap_or(&args.out).display();
    let variables = args.env.iter().map(|name| (name.clone(), env::var_os(name)));
    // The watch holds a resume to the companions that the program has read.
    let named = Vec::from_iter(checked.hashed.iter().filter(|it| !checked.job.companions.contains(&it.path)).cloned());
    let mut identity = checked.job.identity(checked.options.nodes, &args.words, &named, variables);
    if let Some(old) = OldSaves::find(args, state, checked) {
        match old.doubt {
            _ if args.fresh => state.saves(&old.identity).forget(),
            None => identity = old.identity,
            Some(doubt) => {
                let release = old.release;
                return Err(bad_input(format!(
                    "{place} holds saves of release {release}, {doubt}. \
                     Finish that run with {release}, or give --fresh to delete them and start anew"
                )));
            }
        }
    }
    let saves = state.saves(&identity);
    match saves.conflict(&identity) {
        _ if args.fresh => saves.forget(),
        Some(what) if saves.exist() || args.state.is_some() && saves.has_disks() => {
            let option = if args.state.is_some() { "--state" } else { "--out" };
            let or = format!("or choose another {option}, or give --fresh to delete it and start anew");
            return Err(bad_input(format!("{place} holds {what}, {or}")));
        }
        None if saves.exist() && (args.resume || checked.job.built_in.is_some()) => {}
        None if saves.exist() => {
            return Err(bad_input(format!(
                "{place} holds this command's saves. Its program, arguments and inputs are the same, but Ledgerline \
                 can't know all else that the program reads. Give --resume to go on if all of that is unchanged, \
                 or --fresh to start anew"
            )));
        }
        // With no save the run starts from the top, and must not inherit an earlier try's early exports.
        _ => saves.forget(),
    }
    let watch = checked.job.built_in.is_none().then(|| watch(args, state, &checked.job, &saves)).transpose()?;
    Ok(Chosen { saves, identity, watch })
}

/// The watch of a user's program, unless something has changed that its saves may have come from.
fn watch(args: &Args, state: &State, job: &Job, saves: &Saves) -> Result<Watch> {
    let out = resolved(&args.out);
    let ours = [REPORT_FILE, TILES_FILE, EARLIER_FOLDER, PARTIAL_FOLDER].map(|name| out.join(name));
    // The user may keep other things in these, and the program may read those.
    let shared = [Some(out), args.state.as_deref().map(resolved)];
    let written = job.outputs.iter().filter(|it| !shared.iter().flatten().any(|folder| folder == *it)).cloned();
    let declared = args.declared.output.iter().map(|path| resolved(path));
    let around = Surroundings {
        working_folder: env::current_dir()?,
        program: resolved(&job.program),
        inputs: job
            .inputs
            .iter()
            .filter(|input| !job.companions.contains(*input))
            .chain([&job.program])
            .map(|path| resolved(path))
            .chain([state.dir().into()])
            .collect(),
        outputs: written.chain(declared).chain(ours).collect(),
        counts_packages: true,
    };
    let variables = BTreeMap::from_iter(env::vars_os().chain(Exec::of(&job.command()).env));
    let refusal = check_system().err().filter(|_| !args.unwatched).inspect(|why| {
        eprintln!(
            "this system can't show which files a program opens ({why}), so --resume is your word alone for those"
        )
    });
    let listens = !args.unwatched && refusal.is_none();
    let (watch, mut changes) = Watch::resume(around, &variables, listens, saves.undeclared()).map_err(|error| {
        bad_input(format!(
            "{error}. It lists what the saved work has read. If all of that is unchanged, delete it and add --unwatched. \
             Or give --fresh to start anew"
        ))
    })?;
    changes.variables.retain(|name| !describes_the_session(name) && !args.no_env.iter().any(|it| **it == **name));
    changes.doubt.take_if(|_| !listens);
    if saves.exist() { refuse(changes).map(|()| watch) } else { Ok(watch) }
}

fn refuse(Changes { files, variables, working_folder, doubt }: Changes) -> Result<()> {
    const NAMED_MAX: usize = 10;
    if let Some(doubt) = doubt {
        return Err(bad_input(format!(
            "the run can't go on, since it {doubt}. If every file and variable that it reads is unchanged, add --unwatched. \
             Otherwise give --fresh in place of --resume to start anew"
        )));
    }
    let files = files.iter().map(|file| ("--output", file.display().to_string()));
    let all = Vec::from_iter(variables.iter().map(|name| ("--no-env", name.display().to_string())).chain(files));
    if all.is_empty() {
        return Ok(());
    }
    let (named, rest) = all.split_at(all.len().min(NAMED_MAX));
    let more = (!rest.is_empty()).then(|| format!("{} more", rest.len()));
    let names = Vec::from_iter(named.iter().map(|(_, name)| name.clone()).chain(more)).join(", ");
    let options = Vec::from_iter(named.iter().map(|(option, name)| format!("{option} {name}"))).join(" ");
    let moved = working_folder.map(|it| format!("\nnote: the run's working folder was {}", it.display()));
    Err(bad_input(format!(
        "the run can't go on, since it could mix two versions of what has changed after it was read: {names}. \
         Undo the change, or give --fresh in place of --resume to start anew. \
         If it makes no difference to the saved work, add {options}{}",
        moved.unwrap_or_default()
    )))
}

fn by_contents(checked: &Checked, program: [u8; 32], inputs: &[Hashed]) -> Identity {
    let inputs = Vec::from_iter(inputs.iter().map(|input| (input.path.clone(), input.hash)));
    Identity::by_contents(checked.options.nodes, &Exec::of(&checked.job.command()), program, &inputs)
}

/// Saves of a user's program from a release up to 0.5, whose identity covered less.
struct OldSaves {
    release: String,
    identity: Identity,
    /// Why this command can't go on from them.
    doubt: Option<String>,
}

impl OldSaves {
    fn find(args: &Args, state: &State, checked: &Checked) -> Option<Self> {
        let (program, inputs) = checked.hashed.split_last().filter(|_| checked.job.built_in.is_none())?;
        let named = checked.job.args.iter().filter_map(|arg| path_in(arg));
        let is_an_option = |(before, path): &(&OsStr, &Path)| {
            !before.is_empty() && inputs.iter().any(|input| input.path == *path && input.tree.is_none())
        };
        let files = Vec::from_iter(inputs.iter().filter(|input| input.tree.is_none()).cloned());
        // The files that follow a `=` are last.
        let (recorded, options) = files.split_at(files.len().saturating_sub(named.filter(is_an_option).count()));
        let identity = by_contents(checked, program.hash, recorded);
        let saves = state.saves(&identity);
        let release = saves.other_release().filter(|it| Edition::of_release(it) == Edition::UP_TO_0_5);
        let release = release.filter(|_| saves.exist() && saves.conflict(&identity).is_none())?;
        let inputs = inputs.iter().filter(|input| input.tree.is_some()).chain(options);
        let inputs = inputs.map(|input| format!("the contents of {}", input.path.display()));
        let unrecorded = inputs.chain(args.env.iter().map(|name| format!("the value of {name}"))).next();
        let has_python = checked.hashed.iter().any(|file| is_python(&file.path));
        let doubt = match unrecorded {
            _ if has_python => Some("whose Python module can give other values".into()),
            what => what.map(|what| format!("which don't record {what}, so they may be another run's")),
        };
        Some(Self { release, identity, doubt })
    }
}
