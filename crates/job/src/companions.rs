//! The files that a format keeps beside its own. A library opens them unasked, and may give other values without them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use ledgerline_files::{has_contents, resolved};

/// What follows any file's name, or its name without the ending: placings, headers, masks, overviews, indices and journals.
const OF_ANY: &str = ".aux .aux.xml .blw .clr .cpg .csvt .gfs .hdr .imd .msk .ovr .prj .rpb .rrd .stx .wld _rpc.txt -wal \
                      -journal .bai .crai .csi .fai .gzi .tbi";
/// Endings, each with the others that make up its format.
const OF_ENDINGS: [(&str, &str); 12] = [
    ("shp", ".dbf .qix .qpj .sbn .sbx .shx .shp.xml"),
    ("tab", ".dat .id .ind .map"),
    ("mif", ".mid"),
    ("gml", ".xsd"),
    ("grd", ".gri"),
    ("gri", ".grd"),
    ("rst", ".rdc .ref .smp"),
    ("sdat", ".mgrd .sgrd"),
    ("sgrd", ".mgrd .sdat"),
    ("hdr", ".bil .bip .bsq .dat .flt .img"),
    ("mhd", ".raw .zraw"),
    ("tif", ".tab"),
];

/// The companions of the files among `named`, other than those files themselves and the `outputs`.
pub(super) fn companions<'a>(named: impl Iterator<Item = &'a Path>, outputs: &[PathBuf]) -> BTreeSet<PathBuf> {
    let (named, outputs) = (Vec::from_iter(named), HashSet::<_>::from_iter(outputs.iter().map(|it| resolved(it))));
    let (mut folders, mut found) = (HashMap::new(), BTreeSet::new());
    let files = named.iter().filter(|file| file.is_file() && !outputs.contains(&resolved(file)));
    // GDAL looks beside a link, and SQLite beside its target.
    for file in files.flat_map(|file| [file.to_path_buf()].into_iter().chain(file.is_symlink().then(|| resolved(file))))
    {
        let folder = file.parent().unwrap_or(&file);
        let names = folders.entry(folder.to_owned()).or_insert_with(|| names_in(folder));
        let beside = names_beside(&file.file_name().unwrap_or_default().to_string_lossy().to_lowercase());
        found.extend(beside.iter().filter_map(|name| names.get(name)).flatten().cloned());
    }
    let named = HashSet::<_>::from_iter(named.into_iter().map(resolved));
    found.retain(|file| {
        file.is_file() && has_contents(file) && !named.contains(&resolved(file)) && !outputs.contains(&resolved(file))
    });
    found
}

/// A folder's entries by their names in small letters.
fn names_in(folder: &Path) -> HashMap<String, Vec<PathBuf>> {
    let mut names = HashMap::<_, Vec<_>>::new();
    for name in fs::read_dir(Path::new(".").join(folder)).into_iter().flatten().flatten().map(|it| it.file_name()) {
        names.entry(name.to_string_lossy().to_lowercase()).or_default().push(folder.join(name));
    }
    names
}

fn names_beside(name: &str) -> Vec<String> {
    let (stem, ending) = name.rsplit_once('.').unwrap_or((name, ""));
    let own = OF_ENDINGS.iter().filter(|(main, _)| *main == ending).flat_map(|(_, others)| others.split(' '));
    let mut names = Vec::from_iter(OF_ANY.split(' ').chain(own).map(|end| format!("{stem}{end}")));
    names.extend(OF_ANY.split(' ').map(|end| format!("{name}{end}")));
    // A world file, such as `.tifw` or `.tfw`.
    if let Some((first, last)) = ending.chars().next().zip(ending.chars().nth(2).and(ending.chars().last())) {
        names.extend([format!("{name}w"), format!("{stem}.{first}{last}w")]);
    }
    names
}
