//! Whether a command goes on from saves. It may only if it has their identity, and a user's program must be told to.

use std::ffi::OsStr;
use std::path::Path;
use std::{env, io};

use anyhow::Result;
use ledgerline_core::Edition;
use ledgerline_files::resolved;
use ledgerline_host::undeclared::{Changes, Named, Surroundings};
use ledgerline_host::{Exec, is_python};
use ledgerline_local::{Identity, Saves, State};
use ledgerline_results::{EARLIER_FOLDER, PARTIAL_FOLDER, REPORT_FILE, TILES_FILE, path_in};

use super::Args;
use super::admit::Checked;
use crate::environment::describes_the_session;
use crate::exit::bad_input;
use crate::job::Job;

use crate::inputs::Hashed;

/// Settles whether the run goes on from saves, starts anew, or is refused so as to keep saves that it may not use.
pub(super) fn choose_saves(args: &Args, state: &State, checked: &Checked) -> Result<(Saves, Identity)> {
    let place = args.state.as_ref().unwrap_or(&args.out).display();
    let variables = args.env.iter().map(|name| (name.clone(), env::var_os(name)));
    let mut identity = checked.job.identity(checked.options.nodes, &args.words, &checked.hashed, variables);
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
        None if saves.exist() && checked.job.built_in.is_some() => {}
        None if saves.exist() && args.resume => refuse_changes(&saves, &surroundings(args, &checked.job)?)?,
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
    Ok((saves, identity))
}

/// Where a user's program may find what it doesn't declare: in the working folder, beside itself and beside its arguments.
pub(super) fn surroundings(args: &Args, job: &Job) -> io::Result<Surroundings> {
    let is_installed =
        !Path::new(&args.words[0]).is_file() || job.program.parent().is_some_and(|it| it.ends_with("bin"));
    let named =
        job.args.iter().filter_map(|arg| Some(path_in(arg)?.1)).filter(|it| job.inputs.iter().any(|input| input == it));
    let files = named.chain((!is_installed).then_some(&*job.program)).filter(|file| file.is_file());
    let folders = files.filter_map(|file| Some(resolved(std::path::absolute(file).ok()?.parent()?)));
    // All the machine's programs keep files there.
    let shared = [env::temp_dir(), "/tmp".into(), "/".into()].map(|folder| resolved(&folder));
    let vouched = args.no_env.clone();
    let out = resolved(&args.out);
    let ours = [REPORT_FILE, TILES_FILE, EARLIER_FOLDER, PARTIAL_FOLDER].map(|name| out.join(name));
    let declared = args.declared.output.iter().map(|path| resolved(path));
    let outputs = job.outputs.iter().filter(|it| **it != out).cloned().chain(declared).chain(ours).collect();
    let working_folder = env::current_dir()?;
    Ok(Surroundings {
        named: Named::by(&Vec::from_iter([&job.program].into_iter().chain(&job.inputs).cloned()), &working_folder),
        working_folder,
        folders: folders.filter(|folder| !shared.contains(folder)).collect(),
        inputs: job.inputs.iter().chain([&job.program]).map(|path| resolved(path)).collect(),
        outputs,
        out,
        is_a_setting: Box::new(move |name| !describes_the_session(name) && !vouched.iter().any(|it| it == name)),
    })
}

fn refuse_changes(saves: &Saves, around: &Surroundings) -> Result<()> {
    const NAMED_MAX: usize = 10;
    let Changes { files, variables, working_folder } = Changes::since(&saves.undeclared(), around).map_err(|error| {
        bad_input(format!(
            "{error}. It lists what the saved work has read. Delete it if all of that is unchanged, or give --fresh to start anew"
        ))
    })?;
    let files = files.iter().map(|file| ("--output", file.display().to_string()));
    let all = Vec::from_iter(variables.into_iter().map(|name| ("--no-env", name)).chain(files));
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
